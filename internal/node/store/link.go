package store

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
)

// Link is Put for the bytes of a file that is durable already, which it does not write again.
// It fails on a file system that has no hard links.
func (s *Store) Link(name, existing string) error {
	path, badName := s.path(name)
	source, badSource := s.path(existing)
	if err := errors.Join(badName, badSource); err != nil {
		return err
	}
	dir := filepath.Dir(path)
	if err := s.makeFolder(dir); err != nil {
		return err
	}
	temporary := filepath.Join(dir, temporaryPrefix+rand.Text())
	if err := os.Link(source, temporary); err != nil {
		return err
	}
	defer os.Remove(temporary) // a rename leaves it if both names are of one file
	if err := os.Rename(temporary, path); err != nil {
		return err
	}
	return durable.Sync(dir)
}
