//go:build !amd64 || purego

package residue

func vectorRecoders() []recoder { return nil }
