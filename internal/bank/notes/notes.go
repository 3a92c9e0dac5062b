// Package notes reads and writes the small checked files in a bank's state folder. Most are written once and
// never replaced, so several processes can share the folder without a lock.
package notes

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// ErrDamaged says that a file does not hold what was written to it.
var ErrDamaged = errors.New("is damaged")

// MakeFolderFor makes the folder in which a file is to lie.
func MakeFolderFor(path string) error {
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return fmt.Errorf("%w; name a state folder that can be written", err)
	}
	return nil
}

// Read returns nil if there is no such file.
func Read[T any](path string) (*T, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	value := new(T)
	if !durable.DecodeRecord(data, value) {
		return nil, fmt.Errorf("%s %w; move it out of the state folder, and try again", path, ErrDamaged)
	}
	return value, nil
}

// WriteOnce stores value unless the file exists, and returns what the file holds.
func WriteOnce[T any](path string, value *T) (*T, error) {
	if first, err := Read[T](path); first != nil || err != nil {
		return first, err
	}
	text, err := durable.EncodeRecord(value)
	if err == nil {
		err = MakeFolderFor(path)
	}
	if err == nil {
		err = durable.Create(path, text, 0o600)
	}
	if errors.Is(err, fs.ErrExist) { // another process was quicker
		if first, err := Read[T](path); first != nil || err != nil {
			return first, err
		}
	}
	return value, err
}

// Replace stores value whether or not the file exists.
func Replace[T any](path string, value T) error {
	text, err := durable.EncodeRecord(value)
	if err = cmp.Or(err, MakeFolderFor(path)); err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o600)
}

// List returns the names of the files in a folder that end in suffix, each with
// the round that the name begins with.
func List(folder, suffix string) (map[string]round.Number, error) {
	var names []string
	dir, err := os.Open(folder)
	if err == nil {
		defer dir.Close()
		names, err = dir.Readdirnames(0) // os.ReadDir would sort them.
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	rounds := map[string]round.Number{}
	for _, name := range names {
		if !strings.HasSuffix(name, suffix) {
			continue
		}
		if n, err := strconv.ParseUint(name[:max(strings.IndexAny(name, "-."), 0)], 10, 64); err == nil {
			rounds[name] = round.Number(n)
		}
	}
	return rounds, nil
}
