package durable

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
)

// A log is a note with room for additions. Its first line is a record of the value, and of how many slots follow.
// Each slot is one sector of the disk, and is either blank or holds the record of one addition.
//
// A disk writes a sector whole or not at all, and the file never changes its length. So a power cut leaves each
// slot blank or whole, and anything else is damage. At the end of a file that grew, the two could look the same.

const (
	slotBytes = 512
	// A log has a slot for every so many bytes of its value, so the work of rewriting it stays in proportion.
	bytesPerSlot, leastSlots, mostSlots = 128, 31, 4096
)

// Overwriter is Files that can change a part of a file.
type Overwriter interface {
	// Overwrite durably replaces some bytes of a file that has them.
	Overwrite(name string, offset int, data []byte) error
}

// Overwrite replaces some bytes of a file. Unless files is an Overwriter, it puts the whole file again.
func Overwrite(files Files, name string, offset int, data []byte) error {
	if o, ok := files.(Overwriter); ok {
		return o.Overwrite(name, offset, data)
	}
	whole, err := files.Get(name, nil)
	if err != nil {
		return err
	}
	if len(whole) < offset+len(data) {
		return fmt.Errorf("%s has been cut short", name)
	}
	return files.Put(name, slices.Concat(whole[:offset], data, whole[offset+len(data):]))
}

// Log is a note of a T, to which things of type A can be added cheaply. Its writes must not overlap.
type Log[T, A any] struct {
	note Note[T]
	// next is the offset of the first of the free slots. There are none until this process has written the file.
	next, free int
}

type logHead[T any] struct {
	Slots int `json:"slots"`
	Value T   `json:"log"`
}

// NewLog names a log, and does not touch the disk.
func NewLog[T, A any](shelf Shelf, name string, onDamage OnDamage) *Log[T, A] {
	return &Log[T, A]{note: NewNote[T](shelf, name, onDamage)}
}

// IsInDoubt is as for a Note.
func (l *Log[T, A]) IsInDoubt() bool { return l.note.IsInDoubt() }

// Relearnt is as for a Note.
func (l *Log[T, A]) Relearnt() { l.note.Relearnt() }

// Read is as for a Note. It also reads a file that a Note wrote.
func (l *Log[T, A]) Read() (value T, additions []A, isSound bool) {
	isSound = l.note.read(func(data []byte) (ok bool) {
		value, additions, ok = decodeLog[T, A](data)
		return ok
	})
	if !isSound {
		return *new(T), nil, false
	}
	return value, additions, true
}

func decodeLog[T, A any](data []byte) (value T, additions []A, isSound bool) {
	var head logHead[T]
	line, _, _ := bytes.Cut(data, []byte("\n"))
	if !DecodeRecord(line, &head) || head.Slots == 0 {
		isSound = DecodeRecord(data, &value)
		return value, nil, isSound
	}
	slots, isPadded := bytes.CutPrefix(data, padded(append(slices.Clip(line), '\n')))
	if !isPadded || len(slots) != head.Slots*slotBytes {
		return value, nil, false
	}
	for slot := range slices.Chunk(slots, slotBytes) {
		record := bytes.TrimRight(slot, " ")
		if len(record) == 0 {
			continue
		}
		var addition A
		if !bytes.HasSuffix(record, []byte("\n")) || !DecodeRecord(record, &addition) {
			return value, nil, false
		}
		additions = append(additions, addition)
	}
	return head.Value, additions, true
}

// blank is not zeros, which a damaged disk often returns.
func blank(n int) []byte { return bytes.Repeat([]byte(" "), n) }

func padded(data []byte) []byte {
	return append(data, blank((slotBytes-len(data)%slotBytes)%slotBytes)...)
}

// Write replaces the value and all additions in one step.
func (l *Log[T, A]) Write(value T) error {
	l.free = 0
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	slots := min(max(len(text)/bytesPerSlot, leastSlots), mostSlots)
	head, err := EncodeRecord(logHead[json.RawMessage]{slots, text})
	if err != nil {
		return err
	}
	head = padded(head)
	if err := l.note.put(append(head, blank(slots*slotBytes)...)); err != nil {
		return err
	}
	l.next, l.free = len(head), slots
	return nil
}

// Room is how many things can be added before the next Write.
func (l *Log[T, A]) Room() int { return l.free }

// Add makes some additions durable. A crash meanwhile may leave any of them. After a failure there is no room.
func (l *Log[T, A]) Add(additions ...A) error {
	left := l.free - len(additions)
	l.free = 0
	var data []byte
	for _, addition := range additions {
		record, err := EncodeRecord(addition)
		if err != nil {
			return err
		}
		data = padded(append(data, record...))
	}
	if left < 0 || len(data) != len(additions)*slotBytes {
		return fmt.Errorf("%s has no room for %d more bytes", l.note.label(), len(data))
	}
	if err := l.note.overwrite(l.next, data); err != nil {
		return err
	}
	l.next, l.free = l.next+len(data), left
	return nil
}
