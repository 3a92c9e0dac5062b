package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/sealedsum/sealedsum/internal/durable"
	"github.com/sealedsum/sealedsum/internal/round"
)

// stateDir is what a bank remembers between runs:
//
//	outbox/ROUND-UPLOAD.bin, .json   ciphertext, until its round is over
//	receipts/ROUND.json              every receipt
//	latest.json                      the highest round that it has seen published
type stateDir string

const (
	outbox           = "outbox"
	ciphertextSuffix = ".bin"
	labelSuffix      = ".json"
	latestFile       = "latest.json"
)

func (l label) name() string { return fmt.Sprintf("%s/%d-%s", outbox, l.Round, l.Upload) }

func receiptName(n round.Number) string { return fmt.Sprintf("receipts/%d.json", n) }

func (d stateDir) path(name string) string { return filepath.Join(string(d), filepath.FromSlash(name)) }

func (d stateDir) makeFolderFor(name string) error {
	if err := os.MkdirAll(filepath.Dir(d.path(name)), 0o700); err != nil {
		return fmt.Errorf("%w; name a state folder that can be written", err)
	}
	return nil
}

func (d stateDir) create(name string) (*os.File, error) {
	if err := d.makeFolderFor(name); err != nil {
		return nil, err
	}
	return os.OpenFile(d.path(name), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
}

// write replaces a file durably and in one step.
func (d stateDir) write(name string, v any) error {
	if err := d.makeFolderFor(name); err != nil {
		return err
	}
	return durable.Replace(d.path(name), 0o600, func(w io.Writer) error { return json.NewEncoder(w).Encode(v) })
}

// read leaves v alone if the file does not exist.
func (d stateDir) read(name string, v any) error {
	data, err := os.ReadFile(d.path(name))
	if err == nil {
		err = json.Unmarshal(data, v)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w", d.path(name), err)
	}
	return nil
}

func (d stateDir) saveReceipt(r *Receipt) error {
	if err := d.write(receiptName(r.Round), r); err != nil {
		return fmt.Errorf("the update is saved, but its receipt could not be kept: %w", err)
	}
	return nil
}

// outboxFiles calls f with the name and round of each file in the outbox.
func (d stateDir) outboxFiles(f func(name string, n round.Number)) {
	entries, _ := os.ReadDir(d.path(outbox)) // no folder, no files
	for _, entry := range entries {
		digits, _, _ := strings.Cut(entry.Name(), "-")
		if n, err := strconv.ParseUint(digits, 10, 64); err == nil {
			f(outbox+"/"+entry.Name(), round.Number(n))
		}
	}
}

// sealedSpools returns a round's whole spools, not yet opened.
func (d stateDir) sealedSpools(number round.Number) []*spool {
	var spools []*spool
	d.outboxFiles(func(name string, n round.Number) {
		if s := (&spool{dir: d}); n == number && strings.HasSuffix(name, labelSuffix) && d.read(name, &s.label) == nil {
			spools = append(spools, s)
		}
	})
	return spools
}

// dropSpools deletes the ciphertext of rounds that are over.
func (d stateDir) dropSpools(upTo round.Number) {
	d.outboxFiles(func(name string, n round.Number) {
		if n <= upTo {
			os.Remove(d.path(name))
		}
	})
}
