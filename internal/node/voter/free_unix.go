//go:build linux || darwin

package voter

import (
	"math"
	"syscall"
)

// freeBytes treats a disk that cannot be measured as roomy.
func freeBytes(dir string) int64 {
	var fs syscall.Statfs_t
	if syscall.Statfs(dir, &fs) != nil {
		return math.MaxInt64
	}
	return int64(fs.Bavail) * int64(fs.Bsize)
}
