//go:build !amd64 || purego

package residue

func vectorKernels() []kernel { return nil }
