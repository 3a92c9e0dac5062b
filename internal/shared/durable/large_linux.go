package durable

import (
	"os"

	"golang.org/x/sys/unix"
)

// StartSync has the disk begin on what has been written. It waits for none of it, and so takes no error from the sync.
func StartSync(f *os.File) {
	if conn, err := f.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) { _ = unix.SyncFileRange(int(fd), 0, 0, unix.SYNC_FILE_RANGE_WRITE) })
	}
}
