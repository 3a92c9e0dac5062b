package blobs

import (
	"errors"
	"io/fs"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A disk may take every write, and fail or garble every read. So a file that could not be read counts again only once
// it has been written and read back. If that fails too, the disk is unreadable: the node is unfit, and reads back
// whatever it writes, until that file can be read or is gone.

// unreadable describes a file that could not be read back.
type unreadable struct {
	try func() error
	err error
	at  time.Time
}

// readBack reads some files that have just been written, if there is reason to doubt that it can.
func (s *Store) readBack(files []File) error {
	for _, f := range files {
		if !s.inventory.get(f).readFailed && s.ReadError() == nil {
			continue
		}
		if err := s.mustRead(func() error { return s.disk.tryRead(f) }); err != nil {
			return err
		}
	}
	return nil
}

// mustRead takes the disk for unreadable if a read fails through its fault.
func (s *Store) mustRead(try func() error) error {
	err := try()
	if err == nil || durable.IsShortage(err) {
		return err
	}
	if s.disk.unreadable.Swap(&unreadable{try, err, time.Now()}) == nil {
		s.log.Error("cannot read what it has written", "error", err)
	}
	return err
}

// WatchedDisk is for files that another part of the node keeps and mends. Its reads count towards the disk's health,
// and it reads back whatever it writes.
func (s *Store) WatchedDisk() Disk { return watchedDisk{s.disk, s} }

type watchedDisk struct {
	Disk
	store *Store
}

func (d watchedDisk) Put(name string, data []byte) error {
	if err := d.Disk.Put(name, data); err != nil {
		return err
	}
	hash := round.HashOf(data)
	return d.store.mustRead(func() error {
		stored, err := d.Get(name, nil)
		if isAbsent(err) {
			return nil
		} else if err == nil && round.HashOf(stored) != hash {
			return errChecksum
		}
		return err
	})
}

// tryRead fails only for what the disk is to blame for.
// Drafts are written under the name of a file that does not exist.
func (d *disk) tryRead(f File) error {
	stored, err := d.Get(f.name(), nil)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err == nil && f.hasChecksum():
		_, err = stripChecksum(stored)
	case err == nil && len(stored) != recipeBytes && round.HashOf(stored) != f.hash:
		err = errChecksum
	}
	return err
}

// ReadError says why the disk is unreadable, or returns nil.
func (s *Store) ReadError() error {
	if u := s.disk.unreadable.Load(); u != nil {
		return u.err
	}
	return s.disk.reading.hang()
}

// FailedReads counts the reads of existing files that have failed since the start, in every model.
func (s *Store) FailedReads() int64 { return s.disk.failedReads.Load() }

// probeReads also forgets wrong bytes after a while. They may be on the disk for good, in a file that nobody needs now.
func (h *DiskHealth) probeReads() {
	if u := h.unreadable.Load(); u != nil {
		if err := u.try(); err == nil || err == errChecksum && time.Since(u.at) > timing.Idle {
			h.unreadable.CompareAndSwap(u, nil)
		}
	}
}
