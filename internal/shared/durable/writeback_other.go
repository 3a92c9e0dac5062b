//go:build !linux

package durable

import "os"

func startSync(*os.File) {}
