package main

import (
	"bytes"
	"os"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestTheBallastTakesNoMemoryThoughTheHeapWasUsedBefore(t *testing.T) {
	runtime.KeepAlive(bytes.Repeat([]byte{1}, 16<<20))
	runtime.GC()
	resident := 0
	for _, part := range newBallast() {
		pages := make([]byte, len(part)/os.Getpagesize())
		_, _, failure := unix.Syscall(unix.SYS_MINCORE,
			uintptr(unsafe.Pointer(&part[0])), uintptr(len(part)), uintptr(unsafe.Pointer(&pages[0])))
		if failure != 0 {
			t.Fatal(failure)
		}
		resident += bytes.Count(pages, []byte{1}) * os.Getpagesize()
	}
	if resident > ballastBytes/2 {
		t.Errorf("%d MiB of it are resident", resident>>20)
	}
}
