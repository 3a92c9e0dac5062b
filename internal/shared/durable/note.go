package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// OnDamage is what follows if a note cannot be read. It has no default, so each note's user must choose.
type OnDamage int

const (
	// Forget is for a note whose loss can only cost time.
	Forget OnDamage = iota + 1
	// Relearn is for a note on which a promise rests. It is in doubt until its user calls Relearnt. Meanwhile it
	// cannot be written, so a restart finds it damaged again.
	Relearn
)

// DamagedSuffix ends the name of the copy that is kept of a damaged note.
const DamagedSuffix = ".damaged"

// ErrInDoubt comes from Write.
var ErrInDoubt = errors.New("the note was damaged, and has yet to be learnt again")

// Files keeps small files durably. Get may use buf.
type Files interface {
	Get(name string, buf []byte) ([]byte, error)
	Put(name string, data []byte) error
}

// Dir is the Files of a folder.
type Dir string

func (d Dir) Get(name string, _ []byte) ([]byte, error) {
	return os.ReadFile(filepath.Join(string(d), name))
}

func (d Dir) Put(name string, data []byte) error {
	return WriteFile(filepath.Join(string(d), name), data, 0o600)
}

// Shelf is a place for notes.
type Shelf struct {
	Files
	// Label goes before a note's name in Damage. Two shelves with one label are the same shelf.
	Label  string
	Damage *Damage
}

// Note is a small file that holds one record. A damaged one is reported, and is copied before it is written again.
type Note[T any] struct {
	shelf    Shelf
	name     string
	onDamage OnDamage
}

// NewNote names a note, and does not touch the disk.
func NewNote[T any](shelf Shelf, name string, onDamage OnDamage) Note[T] {
	return Note[T]{shelf, name, onDamage}
}

func (n Note[T]) label() string { return path.Join(n.shelf.Label, n.name) }

// shortagePause is how long a read waits before it tries again.
const shortagePause = 100 * time.Millisecond

// get waits out a shortage of open files or memory. A note that is given up is written over, or must be learnt again.
func (n Note[T]) get() ([]byte, error) {
	for tries := 0; ; tries++ {
		data, err := n.shelf.Get(n.name, nil)
		if !IsShortage(err) {
			return data, err
		}
		if tries == 0 {
			n.shelf.Damage.log.Warn("waiting to read a note; raise the node's limits", "note", n.label(), "error", err)
		}
		time.Sleep(shortagePause)
	}
}

// Read returns the zero value if there is no such note, and also reports false if it is damaged or unreadable.
func (n Note[T]) Read() (value T, isSound bool) {
	if !n.read(func(data []byte) bool { return DecodeRecord(data, &value) }) {
		return *new(T), false
	}
	return value, true
}

func (n Note[T]) read(decode func([]byte) bool) (isSound bool) {
	m, release := n.mirror()
	defer release()
	data, err := n.get()
	m.data = nil
	if errors.Is(err, fs.ErrNotExist) || err == nil && decode(data) {
		m.data = slices.Clone(data)
		return true
	}
	if err == nil {
		err = errors.New("its checksum is wrong")
	}
	n.shelf.Damage.add(n.label(), n.onDamage, err)
	return false
}

// Write replaces the note in one step.
func (n Note[T]) Write(value T) error {
	data, err := EncodeRecord(value)
	if err != nil {
		return err
	}
	return n.put(data)
}

func (n Note[T]) put(data []byte) error {
	m, release := n.mirror()
	defer release()
	m.data = nil // A write that fails may still have taken effect.
	err := n.replace(data)
	if err == nil {
		m.data = slices.Clone(data)
	}
	return err
}

func (n Note[T]) replace(data []byte) error {
	found := n.shelf.Damage.of(n.label())
	if found.isInDoubt {
		return fmt.Errorf("%s: %w", n.label(), ErrInDoubt)
	}
	if found.needsCopy {
		if err := n.KeepDamaged(); err != nil {
			return err
		}
	}
	return n.shelf.Put(n.name, data)
}

// KeepDamaged makes the copy now, for a note that is not written through Write.
func (n Note[T]) KeepDamaged() error {
	if damaged, err := n.get(); err == nil { // What cannot be read cannot be kept.
		if err := n.shelf.Put(n.name+DamagedSuffix, damaged); err != nil {
			return err
		}
	}
	n.shelf.Damage.change(n.label(), func(f *finding) { f.needsCopy = false })
	return nil
}

// IsInDoubt reports whether Read has found the note damaged, and it has yet to be learnt again.
func (n Note[T]) IsInDoubt() bool { return n.shelf.Damage.of(n.label()).isInDoubt }

// Relearnt lets the note be written again.
func (n Note[T]) Relearnt() {
	if n.IsInDoubt() {
		n.shelf.Damage.change(n.label(), func(f *finding) { f.isInDoubt, f.since = false, time.Now() })
		n.shelf.Damage.log.Info("has made up for a damaged note", "note", n.label())
	}
}

// reportedFor is how long a note stays in the report once the process has done without it or learnt it again.
// That often takes less than a second, and an operator should still hear that the disk corrupts files.
const reportedFor = time.Hour

// Damage has the notes that a process has found damaged.
type Damage struct {
	log   *slog.Logger
	mu    sync.Mutex
	found map[string]finding
	// mirrors has those of the notes on which a promise rests, by their labels.
	mirrors map[string]*mirror
}

type finding struct {
	isInDoubt, needsCopy bool
	since                time.Time
}

// NewDamage returns one that has none.
func NewDamage(log *slog.Logger) *Damage {
	return &Damage{log: log, found: map[string]finding{}, mirrors: map[string]*mirror{}}
}

func (d *Damage) add(label string, onDamage OnDamage, why error) {
	if d.of(label).needsCopy {
		return // it has been read before
	}
	d.change(label, func(f *finding) { *f = finding{onDamage != Forget, true, time.Now()} })
	d.log.Error("a note on the disk is damaged", "note", label, "must_relearn", onDamage != Forget, "error", why)
}

func (d *Damage) of(label string) finding {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.found[label]
}

func (d *Damage) change(label string, change func(*finding)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f := d.found[label]
	change(&f)
	d.found[label] = f
}

// Report names the notes that are in doubt, and the others that were damaged lately.
func (d *Damage) Report() (inDoubt, recovered []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, label := range slices.Sorted(maps.Keys(d.found)) {
		if f := d.found[label]; f.isInDoubt {
			inDoubt = append(inDoubt, label)
		} else if time.Since(f.since) < reportedFor {
			recovered = append(recovered, label)
		}
	}
	return inDoubt, recovered
}
