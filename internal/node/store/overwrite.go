package store

import (
	"errors"
	"os"
	"syscall"
)

// Overwrite durably replaces some bytes of a file that has them. It is for a node's own notes, and
// costs much less than Put, since the file keeps its name and its blocks.
func (s *Store) Overwrite(name string, offset int, data []byte) error {
	path, err := s.path(name)
	if err != nil {
		return err
	}
	return s.withRoom(name, 0, func() error {
		f, err := os.OpenFile(path, os.O_WRONLY|syscall.O_DSYNC, 0)
		if err != nil {
			return err
		}
		info, err := f.Stat()
		if err == nil && info.Size() < int64(offset+len(data)) {
			err = errors.New("it has been cut short")
		}
		if err == nil {
			_, err = f.WriteAt(data, int64(offset))
			s.fsyncs.Add(1)
		}
		return errors.Join(err, f.Close())
	})
}
