//go:build !amd64 || purego

package residue

// vectorKernels is empty on other CPUs, and with the build tag purego, which leaves this package's assembly out. No
// gain was measured for that tag. It is off because AVX2 is about four times as fast as the portable loops. Use it
// where assembly may not be built, or to rule the assembly out as the cause of a fault. See journal/fold-kernels.md.
func vectorKernels() []kernel { return nil }
