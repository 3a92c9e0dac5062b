//go:build !linux

package floor

import "os"

// bypassCache does nothing: only Linux has direct writes.
func bypassCache(*os.File) {}

func syncData(f *os.File) error { return f.Sync() }
