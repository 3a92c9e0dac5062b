//go:build !unix

package daemon

import "math"

func openFilesLimit() uint64 { return math.MaxUint64 }
