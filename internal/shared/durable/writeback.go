package durable

import (
	"os"
	"sync/atomic"
)

// syncAheadBytes is far more than any note has, and a moment's work for a disk.
const syncAheadBytes = 16 << 20

// EagerFile is a file that will be synced at the end. The disk works on it meanwhile, and no writer waits for that.
type EagerFile struct {
	file    *os.File
	written atomic.Int64
	isBusy  atomic.Bool
}

// Eager wraps a file, which the caller still syncs and closes.
func Eager(f *os.File) *EagerFile { return &EagerFile{file: f} }

// Write implements io.Writer.
func (f *EagerFile) Write(data []byte) (int, error) { return f.wrote(f.file.Write(data)) }

// WriteAt implements io.WriterAt.
func (f *EagerFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.wrote(f.file.WriteAt(data, offset))
}

func (f *EagerFile) wrote(bytes int, err error) (int, error) {
	if f.written.Add(int64(bytes)) >= syncAheadBytes && !f.isBusy.Swap(true) {
		f.written.Store(0)
		go func() {
			StartSync(f.file)
			f.isBusy.Store(false)
		}()
	}
	return bytes, err
}
