package blobs

// A disk may take every write, and fail every read. So a file that could not be read counts again only once it has
// been written and read back. If that fails too, the disk is unreadable: the node is unfit, and reads back whatever
// it writes, until that file can be read or is gone.

// unreadable describes a file that could not be read back.
type unreadable struct {
	disk *disk // of the file's model
	name string
	err  error
}

// readBack reads some files that have just been written, if there is reason to doubt that it can.
func (s *Store) readBack(files []File) error {
	for _, f := range files {
		if !s.inventory.get(f).readFailed && s.ReadError() == nil {
			continue
		}
		// Drafts and notes are written under the name of a file that does not exist.
		if _, err := s.disk.Get(f.name(), nil); err != nil && !isAbsent(err) {
			if s.disk.unreadable.Swap(&unreadable{s.disk, f.name(), err}) == nil {
				s.log.Error("cannot read what it has written", "error", err)
			}
			return err
		}
	}
	return nil
}

// ReadError says why the disk is unreadable, or returns nil.
func (s *Store) ReadError() error {
	if u := s.disk.unreadable.Load(); u != nil {
		return u.err
	}
	return nil
}

// FailedReads counts the reads of existing files that have failed since the start, in every model.
func (s *Store) FailedReads() int64 { return s.disk.failedReads.Load() }

func (h *DiskHealth) probeReads() {
	if u := h.unreadable.Load(); u != nil {
		if _, err := u.disk.Get(u.name, nil); err == nil || isAbsent(err) {
			h.unreadable.CompareAndSwap(u, nil)
		}
	}
}
