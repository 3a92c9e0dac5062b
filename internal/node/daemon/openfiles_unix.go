//go:build unix

package daemon

import (
	"math"
	"syscall"
)

func openFilesLimit() uint64 {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return math.MaxUint64
	}
	return uint64(limit.Cur) // Go has raised it to the hard limit. Some systems give it a signed type.
}
