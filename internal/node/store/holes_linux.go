package store

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// punchHole frees some whole blocks of a file, which then read as zeros.
func punchHole(f *os.File, start, end int64) error {
	for {
		err := unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, start, end-start)
		if !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// skipHole returns the first block from offset on that may have data in it.
func skipHole(f *os.File, offset, size int64) int64 {
	data, err := f.Seek(offset, unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		return size
	} else if err != nil {
		return offset
	}
	return max(offset, data/blockBytes*blockBytes)
}
