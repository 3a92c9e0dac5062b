package base

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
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
func (st Store) List() (names []Name, _ error) {
	entries, err := os.ReadDir(string(st))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, &ReadError{Err: err}
	}
	for _, entry := range entries {
		kind := filepath.Ext(entry.Name())
		number, key, _ := strings.Cut(strings.TrimSuffix(entry.Name(), kind), "-")
		n, err := strconv.ParseUint(number, 10, 64)
		name := Name{Round: round.Number(n), IsHanded: kind == handedSuffix}
		if err == nil && name.Key.UnmarshalText([]byte(key)) == nil && name.String() == entry.Name() {
			names = append(names, name)
		}
	}
	slices.SortStableFunc(names, func(a, b Name) int { return cmp.Compare(b.Round, a.Round) })
	return names, nil
}

// Open returns nil if the state is not there, or its index is damaged. Any error is a [ReadError].
func (st Store) Open(name Name) (*State, error) {
	file, err := os.Open(st.path(name.String()))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, &ReadError{name, err}
	}
	x, tag, err := readIndex(file)
	if x != nil && name == (Name{x.Round, x.Key, name.IsHanded}) {
		return &State{Index: *x, Tag: tag, IsHanded: name.IsHanded, file: file, path: file.Name()}, nil
	}
	file.Close()
	if err != nil {
		return nil, &ReadError{name, err}
	}
	return nil, nil
}

// readIndex returns neither an index nor an error if what it has read is damaged.
func readIndex(file *os.File) (x *snapshot.Index, tag round.Hash, err error) {
	trailer := make([]byte, len(tag)+4)
	end, err := file.Seek(0, io.SeekEnd)
	end -= int64(len(trailer))
	if err == nil && end >= 0 {
		_, err = file.ReadAt(trailer, end)
	}
	tag, size := round.Hash(trailer), int64(binary.BigEndian.Uint32(trailer[len(tag):]))
	if err != nil || size > min(end, 1<<10+end>>10) {
		return nil, tag, err
	}
	index := make([]byte, size)
	if _, err := file.ReadAt(index, end-size); err != nil || round.HashOf(index) != tag {
		return nil, tag, err
	}
	x, _ = snapshot.ParseIndex(index) // It gives nil for one that is malformed.
	return x, tag, nil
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
	if held, isHeld, _ := st.Held(use); isHeld && held == n { // A note that cannot be read is written again.
		return nil
	}
	return durable.WriteFile(st.path(string(use)), fmt.Append(nil, n), 0o600)
}

// Held returns what Hold has noted. After an error, that is not known.
func (st Store) Held(use Use) (_ round.Number, isHeld bool, _ error) {
	text, err := os.ReadFile(st.path(string(use)))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, false, nil
	} else if err != nil {
		return 0, false, err
	}
	n, err := strconv.ParseUint(string(text), 10, 64)
	return round.Number(n), err == nil, err
}

// Prune deletes the states but those that are held, those of some rounds, and those of so many of the newest rounds.
// It deletes nothing if it cannot read which are held.
func (st Store) Prune(newest int, keep ...round.Number) {
	for _, use := range []Use{Given, TrainedFrom} {
		n, isHeld, err := st.Held(use)
		if err != nil {
			return
		}
		if isHeld {
			keep = append(keep, n)
		}
	}
	var seen []round.Number
	var unwanted []string
	names, _ := st.List() // The next call tries again.
	for _, name := range names {
		seen = slices.Compact(append(seen, name.Round))
		path := st.path(name.String())
		mayTear := len(seen) < newest // in a power cut, since the one before it stays
		if len(seen) > newest && !slices.Contains(keep, name.Round) {
			unwanted = append(unwanted, path)
		} else if !mayTear && durable.Sync(path) != nil {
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
