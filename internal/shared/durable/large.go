package durable

// This file is for files as large as a model.

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
)

// syncAheadBytes is far more than any note has, and a moment's work for a disk.
const syncAheadBytes = 16 << 20

// EagerFile is a file that will be synced at the end. The disk works on it meanwhile, and no writer waits for that.
type EagerFile struct {
	file    *os.File
	written atomic.Int64
	turns   Turns
	isBusy  atomic.Bool
}

// Eager wraps a file, which the caller still syncs and closes.
func Eager(f *os.File) *EagerFile { return &EagerFile{file: f} }

// Write implements io.Writer.
func (f *EagerFile) Write(data []byte) (int, error) { return f.wrote(f.file.Write(data)) }

// WriteAt implements io.WriterAt.
func (f *EagerFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.wrote(f.turns.WriteAt(f.file, data, offset))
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

// Turns has the writers of one file sleep while they wait for each other. In the kernel they would spin.
type Turns struct{ mu sync.Mutex }

// WriteAt is the file's.
func (t *Turns) WriteAt(f *os.File, data []byte, offset int64) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return f.WriteAt(data, offset)
}

// Discard deletes a file if it can. It does not wait for the space to be freed, which may take a second for each GB.
func Discard(path string) {
	if runtime.GOOS != "windows" { // That deletes no file that is open.
		if f, err := os.Open(path); err == nil {
			defer func() { go f.Close() }()
		}
	}
	_ = os.Remove(path)
}
