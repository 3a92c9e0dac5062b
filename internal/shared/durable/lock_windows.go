package durable

import (
	"errors"
	"io/fs"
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
