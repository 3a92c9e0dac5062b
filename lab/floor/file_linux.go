package floor

import (
	"os"

	"golang.org/x/sys/unix"
)

// bypassCache turns on direct writes, where the file system has them.
func bypassCache(f *os.File) { unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT) }

func syncData(f *os.File) error { return unix.Fdatasync(int(f.Fd())) }
