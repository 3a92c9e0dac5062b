//go:build !linux

package durable

import "os"

// StartSync does something only on Linux.
func StartSync(*os.File) {}
