package daemon

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// memoryFile can be read by its path, but is on no disk, and so can always be replaced.
type memoryFile struct{ file *os.File }

func newMemoryFile(content []byte) (*memoryFile, error) {
	fd, err := unix.MemfdCreate("certificate", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	m := &memoryFile{os.NewFile(uintptr(fd), "certificate")}
	if err := os.WriteFile(m.path(), content, 0o600); err != nil { // This fails where there is no /proc.
		return nil, errors.Join(err, m.file.Close())
	}
	return m, nil
}

func (m *memoryFile) path() string { return fmt.Sprint("/proc/self/fd/", m.file.Fd()) }

// replace takes one step, so a reader gets the old content or the new.
func (m *memoryFile) replace(content []byte) error {
	next, err := newMemoryFile(content)
	if err != nil {
		return err
	}
	defer next.file.Close()
	return unix.Dup3(int(next.file.Fd()), int(m.file.Fd()), unix.O_CLOEXEC)
}
