package store

import (
	"errors"
	"os"
	"reflect"
	"syscall"
)

const (
	blockBytes = 4096
	// minDirectBytes is where saving a copy outweighs a second trip to the disk.
	minDirectBytes = 128 << 10
)

// transfer reads or writes all of data, and for a large file goes around the
// page cache. Most pieces are never read again, so caching them costs a copy
// and evicts what matters; and a read that the cache answers says nothing about
// the disk. Go aligns large allocations as direct transfers need.
func transfer(f *os.File, data []byte, at func([]byte, int64) (int, error)) error {
	done := 0
	if len(data) >= minDirectBytes && misalignment(data) == 0 && setDirect(f, true) == nil {
		n, err := at(data[:len(data)/blockBytes*blockBytes], 0)
		// EINVAL is a file system that wants larger blocks, and gets the plain way.
		if err != nil && !errors.Is(err, syscall.EINVAL) {
			return err
		}
		if err := setDirect(f, false); err != nil {
			return err
		}
		done = n
	}
	_, err := at(data[done:], int64(done))
	return err
}

func misalignment(data []byte) int { return int(reflect.ValueOf(data).Pointer() % blockBytes) }
