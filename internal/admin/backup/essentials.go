package backup

import (
	"cmp"
	"encoding/json"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

// Whole is a backup with all its models, the first one first.
type Whole []*Export

// OpenWhole reads the indexes of a backup, and checks nothing else.
func OpenWhole(dir string, k *kit.Kit) (Whole, error) {
	first, err := OpenModel(dir, k, policy.FirstModel)
	if err != nil {
		return nil, err
	}
	var w Whole
	add := func(e *Export) error {
		if e.Ledger == nil || !e.matchesLedger() {
			return e.CheckBackup() // for its explanation
		}
		w = append(w, e)
		return nil
	}
	if err := add(first); err != nil {
		return nil, err
	}
	err = first.eachModel(k, add)
	return w, err
}

// Ledger is the first model's.
func (w Whole) Ledger() *policy.Snapshot { return w[0].Ledger }

// Hash names the backup by its ledgers, which name all the rest.
func (w Whole) Hash() round.Hash {
	var ledgers []*policy.Snapshot
	for _, e := range w {
		ledgers = append(ledgers, e.Ledger)
	}
	text, _ := json.Marshal(ledgers) // They were decoded, so they encode.
	return round.HashOf(text)
}

// CopyEssentials hands put the files of a smaller backup, which lacks only the ciphertext of expired rounds.
// Their names have slashes.
func (w Whole) CopyEssentials(put func(name string, data []byte) error) error {
	for _, e := range w {
		under := "."
		if e.Model != "" {
			under = modelFolder(under, e.Model)
		}
		if err := e.copyEssentials(sink{under, put}); err != nil {
			return err
		}
	}
	return nil
}

func (e *Export) copyEssentials(to sink) error {
	const here folder = "."
	index := *e.Index
	index.Models = nil // Their indexes change too, and the copy has only one of each.
	index.WithSums = slices.DeleteFunc(slices.Clone(e.WithSums), func(n round.Number) bool {
		return !slices.ContainsFunc(e.Ledger.Rounds, func(r *round.Round) bool { return r.Number == n })
	})
	for _, r := range e.Ledger.Rounds {
		consents, err := e.Consents(r.Number)
		if err == nil {
			err = to.Put(here.consentsPath(r.Number), consents.Bytes())
		}
		for shard := 0; err == nil && shard < len(r.Results); shard++ {
			var aggregate, sum []byte
			aggregate, sum, err = e.Shard(r.Number, shard)
			if err == nil && sum != nil {
				err = cmp.Or(to.Put(here.shardPath(r.Number, shard, api.Aggregate), aggregate),
					to.Put(here.shardPath(r.Number, shard, api.Sum), sum))
			}
		}
		if err != nil {
			return err
		}
	}
	err := e.Manifests(func(n round.Number, manifest []byte) error { return to.Put(here.manifestPath(n), manifest) })
	if err == nil {
		err = e.eachChunk(snapshot.Folder{Files: to}.PutChunk)
	}
	if err != nil {
		return err
	}
	encoded, err := index.encode()
	if err != nil {
		return err
	}
	return to.Put(here.indexPath(), encoded)
}

// sink is the durable.Files of a folder that can only be written.
type sink struct {
	under string
	put   func(name string, data []byte) error
}

func (s sink) Get(string, []byte) ([]byte, error) { return nil, fs.ErrNotExist }

func (s sink) Put(name string, data []byte) error {
	return s.put(filepath.ToSlash(filepath.Join(s.under, name)), data)
}
