package durable

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"slices"
)

// mirror is what a process last read from a note, or wrote to it. While it runs, it can mend the note from that.
type mirror struct {
	// turn is held while the note is read or written. A mutex across I/O would hang the simulation.
	turn chan struct{}
	note Note[any]
	data []byte // nil if unknown
}

// mirror waits for the note's turn. One whose loss costs only time gets a mirror that is not kept.
func (n Note[T]) mirror() (m *mirror, release func()) {
	if n.onDamage == Forget {
		return new(mirror), func() {}
	}
	d := n.shelf.Damage
	d.mu.Lock()
	m = d.mirrors[n.label()]
	if m == nil {
		m = &mirror{turn: make(chan struct{}, 1), note: Note[any](n)}
		d.mirrors[n.label()] = m
	}
	d.mu.Unlock()
	m.turn <- struct{}{}
	return m, func() { <-m.turn }
}

func (n Note[T]) overwrite(offset int, data []byte) error {
	m, release := n.mirror()
	defer release()
	err := Overwrite(n.shelf.Files, n.name, offset, data)
	if err == nil && offset+len(data) <= len(m.data) {
		copy(m.data[offset:], data)
	} else {
		m.data = nil
	}
	return err
}

// Reread reads again each note on which a promise rests. It reports those that have changed, and writes them again.
func (d *Damage) Reread() {
	d.mu.Lock()
	mirrors := maps.Clone(d.mirrors)
	d.mu.Unlock()
	for _, label := range slices.Sorted(maps.Keys(mirrors)) {
		if err := mirrors[label].note.reread(); err != nil {
			d.log.Error("a damaged note could not be written again", "note", label, "error", err)
		}
	}
}

func (n Note[T]) reread() error {
	m, release := n.mirror()
	defer release()
	if m.data == nil {
		return nil
	}
	data, err := n.get()
	if errors.Is(err, fs.ErrNotExist) || err == nil && bytes.Equal(data, m.data) { // Its user may have deleted it.
		return nil
	}
	n.shelf.Damage.add(n.label(), Forget, cmp.Or(err, errors.New("it is not what was written")))
	return n.replace(m.data)
}
