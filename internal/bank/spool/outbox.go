package spool

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/bank/notes"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Outbox is the folder of a bank's spools.
type Outbox string

// In returns the outbox of a state folder.
func In(stateDir string) Outbox { return Outbox(filepath.Join(stateDir, "outbox")) }

func (o Outbox) path(name string) string { return filepath.Join(string(o), name) }

// ParamsOf returns the parameters of a key, or nil if the bank does not have it.
type ParamsOf func(round.KeyID) *residue.Params

// Rounds returns the rounds of which the outbox has anything, in order.
func (o Outbox) Rounds() []round.Number {
	files, _ := notes.List(string(o), "")
	return slices.Compact(slices.Sorted(maps.Values(files)))
}

// Envelope returns the key shares of one encryption, or nil.
func (o Outbox) Envelope(n round.Number, nonce round.Nonce) []byte {
	l, _ := notes.Read[Label](o.path(Label{Round: n, Nonce: nonce}.name() + ".json"))
	if l == nil {
		return nil
	}
	return l.Envelope
}

// CheckWritable makes a file in the same way as a note is kept.
func (o Outbox) CheckWritable() error {
	probe := o.path("check")
	defer os.Remove(probe)
	err := notes.MakeFolderFor(probe)
	if err == nil {
		err = durable.Create(probe, nil, 0o600)
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// Sealed opens the whole spools that earlier runs left for round n. It passes
// over one whose label is damaged or whose ciphertext is gone.
func (o Outbox) Sealed(n round.Number, params ParamsOf) (spools []*Spool, err error) {
	labels, err := notes.List(string(o), ".json")
	for name, number := range labels {
		if number != n {
			continue
		}
		s, err := o.open(name, params)
		if err != nil && !errors.Is(err, notes.ErrDamaged) && !errors.Is(err, fs.ErrNotExist) {
			CloseAll(spools)
			return nil, err
		}
		if s != nil {
			spools = append(spools, s)
		}
	}
	return spools, err
}

func (o Outbox) open(labelName string, params ParamsOf) (*Spool, error) {
	l, err := notes.Read[Label](o.path(labelName))
	if l == nil || params(l.Key) == nil {
		return nil, err
	}
	file, err := os.Open(o.path(l.name() + ".bin"))
	if err != nil {
		return nil, err
	}
	return &Spool{Label: *l, outbox: o, params: params(l.Key), file: file}, nil
}

// HasUnsealed reports whether an encryption for round n was left without its label.
func (o Outbox) HasUnsealed(n round.Number) bool {
	return slices.Contains(slices.Collect(maps.Values(o.unsealed())), n)
}

// unsealed returns the files of ciphertext that have no label, with their rounds.
func (o Outbox) unsealed() map[string]round.Number {
	files, _ := notes.List(string(o), ".bin")
	maps.DeleteFunc(files, func(name string, _ round.Number) bool { return o.mayBeSealed(name) })
	return files
}

func (o Outbox) mayBeSealed(name string) bool {
	return durable.MayExist(o.path(strings.TrimSuffix(name, ".bin") + ".json"))
}

// EmptyUnsealed frees the room of each encryption whose process was killed. An empty file stays, as in Close.
func (o Outbox) EmptyUnsealed() {
	for name := range o.unsealed() {
		file, err := os.OpenFile(o.path(name), os.O_RDWR, 0)
		if err != nil {
			continue
		}
		// A new file is claimed before it is written to, and sealed before the claim ends.
		info, err := file.Stat()
		if err == nil && info.Size() > 0 && durable.Claim(file) && !o.mayBeSealed(name) {
			_ = file.Truncate(0) // A failure costs only disk space.
		}
		file.Close()
	}
}

// CloseAll closes each spool.
func CloseAll(spools []*Spool) {
	for _, s := range spools {
		s.Close()
	}
}

// Drop deletes the ciphertext of one round. A failure costs only disk space, and a later call tries again.
func (o Outbox) Drop(n round.Number) {
	files, _ := notes.List(string(o), "")
	for name, number := range files {
		if number == n {
			durable.Discard(o.path(name))
		}
	}
}
