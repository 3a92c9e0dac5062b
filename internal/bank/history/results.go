package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/bank/notes"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Fetched returns the rounds whose results the bank has accepted, in order.
func (d Dir) Fetched() ([]round.Number, error) {
	files, err := d.files(resultsDir, ".json")
	return slices.Sorted(maps.Values(files)), err
}

// LastFetched returns the highest of them, or 0.
func (d Dir) LastFetched() (round.Number, error) { return d.highestRound(resultsDir) }

// Result returns the hash of the manifest that the bank has accepted for round n, or nil.
func (d Dir) Result(n round.Number) (*round.Hash, error) {
	return notes.Read[round.Hash](d.recordPath(resultsDir, n))
}

// CheckResult refuses a manifest hash that is not the one accepted for round n.
func (d Dir) CheckResult(n round.Number, manifest round.Hash) error {
	first, err := d.Result(n)
	if first != nil && *first != manifest {
		return refusal.New(refusal.VerificationFailed,
			"the cluster's result for round %d is not the one that this bank fetched before; tell the operator", n)
	}
	return err
}

// keepResult stores the hash of round n's manifest, and refuses a second one.
func (d Dir) keepResult(n round.Number, manifest round.Hash) error {
	if _, err := notes.WriteOnce(d.recordPath(resultsDir, n), &manifest); err != nil {
		return err
	}
	return d.CheckResult(n, manifest)
}

// NewestResultIn returns the zero value unless the bank has fetched a round after one, and up to another.
func (d Dir) NewestResultIn(after, upTo round.Number) (holders.Result, error) {
	results, err := d.files(resultsDir, ".json")
	fetched := after
	for _, n := range results {
		if n <= upTo {
			fetched = max(fetched, n)
		}
	}
	if err != nil || fetched == after {
		return holders.Result{}, err
	}
	hash, err := d.Result(fetched)
	if hash == nil {
		return holders.Result{}, err
	}
	return holders.Result{Round: fetched, Manifest: *hash}, nil
}

// Manifest returns nil if the manifest of round n is no longer kept.
func (d Dir) Manifest(n round.Number) (*record.Manifest, error) {
	encoded, err := notes.Read[[]byte](d.recordPath(manifestsDir, n))
	if encoded == nil {
		return nil, err
	}
	return record.ParseManifest(*encoded)
}

// KeepManifest records a manifest that has passed every check, and refuses a second for its round.
func (d Dir) KeepManifest(m *record.Manifest) error {
	if err := d.keepResult(m.Round, m.Hash()); err != nil {
		return err
	}
	kept := m.Bytes() // with its list of banks, in case the nodes lose theirs
	if _, err := notes.WriteOnce(d.recordPath(manifestsDir, m.Round), &kept); err != nil {
		return err
	}
	return errors.Join(d.keepNewest(manifestsDir, keptManifests), d.keepNewest(resultsDir, keptRounds))
}

// NewestManifest returns nil if the bank has none that it can read.
func (d Dir) NewestManifest() *record.Manifest {
	n, _ := d.highestRound(manifestsDir)
	m, _ := d.Manifest(n)
	return m
}

// KeepFork stores the proof that a manifest contradicts an earlier one, and returns its path.
func (d Dir) KeepFork(later *record.Manifest, fork record.Fork) (path string, err error) {
	path = d.path(forksDir, fmt.Sprintf("%d-%.16s.json", later.Round, later.Hash()))
	text, _ := json.Marshal(fork) // bytes always encode
	if err := notes.MakeFolderFor(path); err != nil {
		return path, err
	}
	return path, durable.WriteFile(path, text, 0o600)
}

// Notices returns every notice that this bank has ever accepted.
func (d Dir) Notices() (all []policy.Notice, err error) {
	files, err := d.files(noticesDir, ".json")
	for name := range files {
		notice, err := notes.Read[policy.Notice](d.path(noticesDir, name))
		if err != nil {
			return nil, err
		}
		if notice != nil {
			all = append(all, *notice)
		}
	}
	return all, err
}

// KeepNotices stores those of all that are not kept yet.
func (d Dir) KeepNotices(all, kept []policy.Notice) error {
	for _, notice := range all {
		if slices.ContainsFunc(kept, func(n policy.Notice) bool { return n.Hash == notice.Hash }) {
			continue
		}
		_, err := notes.WriteOnce(d.recordPath(noticesDir, fmt.Sprint(notice.At.Latest, "-", notice.Hash)), &notice)
		if err != nil {
			return err
		}
	}
	return nil
}
