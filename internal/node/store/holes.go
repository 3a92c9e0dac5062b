package store

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"slices"
)

// RemoveAll removes one file after another.
func (s *Store) RemoveAll(names []string) (err error) {
	for _, name := range names {
		err = errors.Join(err, s.Remove(name))
	}
	return err
}

// RemoveAll deletes some files, if they exist. A record becomes a hole in its segment, so that its room
// is free although its neighbours stay. A power cut may bring it back, whole or damaged.
// Where the file system cannot make holes, records stay until their pack is removed.
func (p *Packed) RemoveAll(names []string) (err error) {
	segments := map[string][]doomed{}
	for _, name := range names {
		k, within, failure := p.find(name)
		if failure != nil {
			return failure
		}
		if k == nil {
			err = errors.Join(err, p.Remove(name))
			continue
		}
		for _, r := range k.allNamed(within) {
			segments[r.path] = append(segments[r.path], doomed{r, k, within})
		}
	}
	for path, records := range segments {
		err = errors.Join(err, removeRecords(path, records))
	}
	return err
}

// allNamed returns a name's record, and those that it hides.
func (k *pack) allNamed(name string) (records []record) {
	if r, err := k.lookUp(name); err == nil {
		records = append(records, r)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Concat(records, slices.DeleteFunc(slices.Clone(k.hidden[name]), func(r record) bool {
		return slices.Contains(records, r) // It has been replaced just now.
	}))
}

// doomed is a record that is to be removed.
type doomed struct {
	record
	pack *pack
	name string
}

// unindex leaves alone a later record of the same name.
func (d doomed) unindex() {
	d.pack.mu.Lock()
	defer d.pack.mu.Unlock()
	if d.pack.records[d.name] == d.record {
		delete(d.pack.records, d.name)
	}
	if hidden := d.pack.hidden[d.name]; hidden != nil {
		d.pack.hidden[d.name] = slices.DeleteFunc(hidden, func(r record) bool { return r == d.record })
	}
}

func (d doomed) reindex() {
	d.pack.mu.Lock()
	defer d.pack.mu.Unlock()
	d.pack.index(d.name, d.record)
}

// removeRecords makes one hole for each run of neighbours in a segment.
func removeRecords(path string, records []doomed) error {
	segment, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer segment.Close()
	slices.SortFunc(records, func(a, b doomed) int { return cmp.Compare(a.offset, b.offset) })
	for len(records) > 0 {
		count := 1
		for count < len(records) && records[count].offset == records[count-1].end() {
			count++
		}
		run := records[:count]
		for _, r := range run {
			r.unindex()
		}
		if err := punchHole(segment, run[0].offset, run[count-1].end()); err != nil {
			for _, r := range run {
				r.reindex()
			}
			if errors.Is(err, errors.ErrUnsupported) {
				return nil
			}
			return err
		}
		records = records[count:]
	}
	return nil
}
