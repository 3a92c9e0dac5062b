package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/windows"
)

// Lock waits until no other process has locked a folder. The lock ends with unlock, or with the process.
// Windows cannot lock a folder, so it is a file in there that nobody else may open.
func Lock(dir string) (unlock func() error, err error) {
	path, err := windows.UTF16PtrFromString(filepath.Join(dir, ".busy"))
	if err != nil {
		return nil, err
	}
	for ; ; time.Sleep(50 * time.Millisecond) {
		file, err := windows.CreateFile(path, windows.GENERIC_WRITE, 0, nil, windows.OPEN_ALWAYS,
			windows.FILE_FLAG_DELETE_ON_CLOSE, 0)
		if err == nil {
			return func() error { return windows.CloseHandle(file) }, nil
		}
		if !errors.Is(err, windows.ERROR_SHARING_VIOLATION) {
			return nil, &fs.PathError{Op: "lock", Path: dir, Err: err}
		}
	}
}

// Claim locks a file until it is closed or its process ends. It reports false if another has it, or locks do not work.
// Windows lets nobody else read a range that is locked, so it is one far beyond the end.
func Claim(f *os.File) bool {
	const flags = windows.LOCKFILE_EXCLUSIVE_LOCK | windows.LOCKFILE_FAIL_IMMEDIATELY
	return windows.LockFileEx(windows.Handle(f.Fd()), flags, 0, 1, 0, &windows.Overlapped{OffsetHigh: 1 << 30}) == nil
}
