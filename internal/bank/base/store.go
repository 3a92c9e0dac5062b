package base

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

// Store is the folder of one model's states.
type Store string

// StoreIn returns the one in a model's state folder.
func StoreIn(stateDir string) Store { return Store(filepath.Join(stateDir, "base")) }

const draftName, suffix, handedSuffix = "draft", ".base", ".handed"

func (st Store) path(name string) string { return filepath.Join(string(st), name) }

// Name is that of a state's file. After a new key or shape, one round has a state under each key.
type Name struct {
	Round    round.Number
	Key      round.KeyID
	IsHanded bool
}

func (n Name) String() string {
	if n.IsHanded {
		return fmt.Sprintf("%d-%s%s", n.Round, n.Key, handedSuffix)
	}
	return fmt.Sprintf("%d-%s%s", n.Round, n.Key, suffix)
}

// List returns the states, the newest first.
func (st Store) List() (names []Name) {
	entries, _ := os.ReadDir(string(st)) // What cannot be read is made again.
	for _, entry := range entries {
		rest, isHanded := strings.CutSuffix(entry.Name(), handedSuffix)
		number, key, _ := strings.Cut(strings.TrimSuffix(rest, suffix), "-")
		n, err := strconv.ParseUint(number, 10, 64)
		name := Name{Round: round.Number(n), IsHanded: isHanded}
		if err == nil && name.Key.UnmarshalText([]byte(key)) == nil {
			names = append(names, name)
		}
	}
	slices.SortStableFunc(names, func(a, b Name) int { return cmp.Compare(b.Round, a.Round) })
	return names
}

// Open returns nil unless the state is there, with a sound index.
func (st Store) Open(name Name) *State {
	file, err := os.Open(st.path(name.String()))
	if err != nil {
		return nil
	}
	x, tag, err := readIndex(file)
	if err != nil || name != (Name{x.Round, x.Key, name.IsHanded}) {
		file.Close()
		return nil
	}
	return &State{Index: *x, Tag: tag, IsHanded: name.IsHanded, file: file, path: file.Name()}
}

func readIndex(file *os.File) (x *snapshot.Index, tag round.Hash, err error) {
	trailer := make([]byte, len(tag)+4)
	end, err := file.Seek(-int64(len(trailer)), io.SeekEnd)
	if err == nil {
		_, err = file.ReadAt(trailer, end)
	}
	tag, size := round.Hash(trailer), int64(binary.BigEndian.Uint32(trailer[len(tag):]))
	if err != nil || size > min(end, 1<<10+end>>10) {
		return nil, tag, ErrDamaged
	}
	index := make([]byte, size)
	if _, err := file.ReadAt(index, end-size); err != nil || round.HashOf(index) != tag {
		return nil, tag, ErrDamaged
	}
	x, err = snapshot.ParseIndex(index)
	return x, tag, err
}

// WithTag returns a state that has such a tag, or nil. A handed one comes after any other of its round.
func (st Store) WithTag(isWanted func(round.Hash) bool) *State {
	for _, name := range st.List() {
		s := st.Open(name)
		if s != nil && isWanted(s.Tag) {
			return s
		}
		s.Close()
	}
	return nil
}

// Use is a reason to keep a round's state, however old it gets.
type Use string

// The caller may yet send an update that was trained from the round that it was last given, or that it last named.
const (
	Given       Use = "given"
	TrainedFrom Use = "trained-from"
)

// Hold notes a use of round n, in place of the last such use.
func (st Store) Hold(use Use, n round.Number) error {
	if held, isHeld := st.Held(use); isHeld && held == n {
		return nil
	}
	return durable.WriteFile(st.path(string(use)), fmt.Append(nil, n), 0o600)
}

// Held returns what Hold has noted.
func (st Store) Held(use Use) (round.Number, bool) {
	n, isHeld, _ := st.readHold(use)
	return n, isHeld
}

func (st Store) readHold(use Use) (_ round.Number, isHeld bool, _ error) {
	text, err := os.ReadFile(st.path(string(use)))
	if err != nil && !os.IsNotExist(err) {
		return 0, false, err
	}
	n, err := strconv.ParseUint(string(text), 10, 64)
	return round.Number(n), err == nil, nil
}

const sentName = "sent-from"

// NoteSentFrom must succeed before the bank signs for a move that rests on some states.
func (st Store) NoteSentFrom(start, current *State) error {
	return durable.WriteFile(st.path(sentName), fmt.Appendln(nil, start.Tag, current.Tag), 0o600)
}

// WasSentFrom reports whether a state is one of those that were last noted so.
func (st Store) WasSentFrom(s *State) (bool, error) {
	text, err := os.ReadFile(st.path(sentName))
	if os.IsNotExist(err) {
		return false, nil
	}
	return strings.Contains(string(text), s.Tag.String()), err
}

const chosenName = "chosen"

// NoteChosen says that somebody has picked the weights of a state, which a program's own must not replace.
func (st Store) NoteChosen(s *State) error {
	return durable.WriteFile(st.path(chosenName), []byte(filepath.Base(s.path)), 0o600)
}

// WasChosen reports whether a state has the place of the one that was last noted so.
func (st Store) WasChosen(s *State) (bool, error) {
	text, err := os.ReadFile(st.path(chosenName))
	if os.IsNotExist(err) {
		return false, nil
	}
	return string(text) == filepath.Base(s.path), err
}

// Prune deletes the states but those that are held, those of some rounds, and those of the two newest. The newest is
// pinned only by the next round, and if it then proves wrong, it is made again from the one before.
func (st Store) Prune(keep ...round.Number) { st.prune(2, keep) }

// MakeRoom is Prune that keeps only the newest one, for a bank that can make that again from one that is held.
func (st Store) MakeRoom(keep ...round.Number) { st.prune(1, keep) }

func (st Store) prune(newest int, keep []round.Number) {
	for _, use := range []Use{Given, TrainedFrom} {
		if n, isHeld, err := st.readHold(use); err != nil {
			return // Any state may be the one in use.
		} else if isHeld {
			keep = append(keep, n)
		}
	}
	var seen []round.Number
	var unwanted []string
	for _, name := range st.List() {
		seen = slices.Compact(append(seen, name.Round))
		path := st.path(name.String())
		if len(seen) > newest && !slices.Contains(keep, name.Round) {
			unwanted = append(unwanted, path)
		} else if len(seen) >= newest && durable.Sync(path) != nil { // A power cut may tear only the newer of two.
			return
		}
	}
	for _, path := range unwanted {
		durable.Discard(path) // If that fails, the next call tries again.
	}
}

func (st Store) lock(ctx context.Context) (unlock func() error, err error) {
	if err := durable.MkdirAll(string(st), 0o700); err != nil {
		return nil, err
	}
	type outcome struct {
		unlock func() error
		err    error
	}
	locked := make(chan outcome)
	go func() {
		unlock, err := durable.Lock(string(st))
		select {
		case locked <- outcome{unlock, err}:
		case <-ctx.Done():
			if err == nil {
				_ = unlock()
			}
		}
	}()
	select {
	case o := <-locked:
		return o.unlock, o.err
	case <-ctx.Done():
		return nil, errors.Join(errors.New("another call is still changing this bank's base"), ctx.Err())
	}
}
