//go:build !linux && !darwin

package voter

import "math"

// freeBytes treats a disk that cannot be measured as roomy.
func freeBytes(string) int64 { return math.MaxInt64 }
