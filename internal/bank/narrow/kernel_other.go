//go:build !amd64 || purego

package narrow

func vectorKernels() []kernel { return nil }
