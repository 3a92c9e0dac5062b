// Package salvage makes a backup of format 1 from the data folders that commit 3bbdef7 left, with no node running.
// Package migrate then checks every signature in it, and converts it.
package salvage

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// gatheredDir has the sound files of the nodes so far, under their names in the store, and the newest ledger.
const gatheredDir, ledgerFile = "gathered", "ledger"

// Progress says what a backup still needs.
type Progress struct {
	// Lacking is empty once the backup is whole.
	Lacking []string
	// Receipts counts those of rounds that had not published, which no backup holds.
	Receipts int
}

// Add adds a stopped node's data folder, which it does not change, to the backup in out.
// Unless givesUpReceipts, it leaves no backup that would lose a receipt.
func Add(dataDir, out string, givesUpReceipts bool) (Progress, error) {
	gathered := filepath.Join(out, gatheredDir)
	if !durable.MayExist(filepath.Join(dataDir, "format-1")) {
		return Progress{}, fmt.Errorf("%s is not in data format 1", dataDir)
	}
	if !durable.MayExist(gathered) && durable.MayExist(filepath.Join(out, indexFile)) {
		return Progress{}, fmt.Errorf("%s already holds a backup: name a new folder", out)
	}
	// This node may show that what seemed whole is not.
	if err := cmp.Or(durable.MkdirAll(gathered, 0o700), os.RemoveAll(filepath.Join(out, indexFile))); err != nil {
		return Progress{}, err
	}
	l, err := gatherLedger(filepath.Join(dataDir, "ledger"), filepath.Join(gathered, ledgerFile))
	if err == nil {
		err = gatherFiles(filepath.Join(dataDir, "store"), gathered)
	}
	if err != nil {
		return Progress{}, err
	}
	p, err := assemble(l, gathered, out)
	if err == nil && p.Lacking == nil && p.Receipts > 0 && !givesUpReceipts {
		err = cmp.Or(os.Remove(filepath.Join(out, indexFile)), fmt.Errorf("a backup cannot hold the %d receipts of "+
			"rounds that have not published. Add any node that is left, since it may have more. Otherwise start the old "+
			"programs until those rounds have published, or add --give-up-receipts", p.Receipts))
	}
	return p, err
}

// ledger is the newest database among the nodes'.
type ledger struct {
	At      recovery.Position
	Records map[string][]byte
	// LastOrder is the last entry with an order that any node had in its log, and not yet in its database.
	LastOrder recovery.Position
}

func gatherLedger(dir, path string) (l ledger, err error) {
	if text, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) && !durable.DecodeRecord(text, &l) {
		return l, errors.Join(fmt.Errorf("%s is damaged: begin again with a new folder", path), err)
	}
	c, err := etcdfiles.Folder(dir).Load()
	if err != nil {
		return l, err
	}
	for _, e := range c.Log.Entries {
		at := recovery.Position{Term: e.GetTerm(), Index: e.GetIndex()}
		if at.After(l.LastOrder) && bytes.Contains(e.Data, []byte("state/order/")) {
			l.LastOrder = at
		}
	}
	if c.Header.At.After(l.At) {
		l.At = c.Header.At
		l.Records, err = c.Records()
		for key, value := range l.Records { // Each ends in a second checksum, which is for an etcd that has none.
			l.Records[key] = value[:max(len(value)-len(" 01234567"), 0)]
		}
	}
	if err != nil {
		return l, err
	}
	text, _ := durable.EncodeRecord(l) // numbers and bytes always encode
	return l, write(path, text)
}

// under returns the values of the keys that have a prefix, in their order.
func (l ledger) under(prefix string) (values []json.RawMessage) {
	for _, key := range slices.Sorted(maps.Keys(l.Records)) {
		if strings.HasPrefix(key, prefix) {
			values = append(values, l.Records[key])
		}
	}
	return values
}

var (
	result      = regexp.MustCompile(`(^|/)rounds/\d+/results/\d+/[0-9a-f]{64}$`)
	checksummed = regexp.MustCompile(`(^|/)(manifests/\d+/\d+|rounds/\d+/consents-\d+)$`)
)

// gatherFiles passes over a file that is damaged, since another node has a copy.
func gatherFiles(store, gathered string) error {
	return fs.WalkDir(os.DirFS(store), ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !result.MatchString(name) && !checksummed.MatchString(name) {
			return err
		}
		data, err := os.ReadFile(filepath.Join(store, name))
		want := filepath.Base(name)
		if size := len(round.Hash{}); checksummed.MatchString(name) && len(data) >= size {
			want, data = round.Hash(data).String(), data[size:]
		}
		if err != nil || round.HashOf(data).String() != want {
			return err
		}
		return write(filepath.Join(gathered, name), data)
	})
}

func write(path string, data []byte) error {
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, data, 0o600)
}
