//go:build !amd64 || purego

package narrow

func fastestKernel() kernel { return portable }
