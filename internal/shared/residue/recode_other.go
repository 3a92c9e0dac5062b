//go:build !amd64 || purego

package residue

func fastestRecoder() recoder { return portableRecoder }
