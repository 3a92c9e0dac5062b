package model

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// preferHugePages saves a page fault for every 4 kB of a large model. It is only advice, so it may fail.
func preferHugePages(memory []byte) {
	const hugePage = 2 << 20
	if len(memory) < 2*hugePage {
		return
	}
	toNextPage := -uintptr(unsafe.Pointer(&memory[0])) % uintptr(unix.Getpagesize())
	_ = unix.Madvise(memory[toNextPage:], unix.MADV_HUGEPAGE)
}
