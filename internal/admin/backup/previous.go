package backup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// previous returns the index that a new backup must continue, or nil. In place of one that is damaged or gone, that
// is the newest sound one of the earlier runs, brought forward to the last manifest that the folder has.
func (s Source) previous(f folder, trust voucherPolicy) (*Index, error) {
	if s.isStaging {
		return nil, nil
	}
	old, err := f.index()
	if !isDamaged(err) && !errors.Is(err, fs.ErrNotExist) {
		return old, err
	}
	old, err = f.newestSoundEarlier()
	if err != nil {
		return nil, err
	}
	last, err := f.lastManifest(trust)
	if last != nil && last.Round > old.Last {
		old.Last, old.LastManifest = last.Round, last.Hash()
	}
	return old, err
}

// newestSoundEarlier returns the index of a backup with no rounds if there is none.
func (f folder) newestSoundEarlier() (*Index, error) {
	earlier, err := f.earlier()
	for _, info := range earlier {
		if index, err := f.readIndex(filepath.Join(f.earlierPath(), info.Name())); !isDamaged(err) {
			return index, err
		}
	}
	return &Index{Ledger: new(policy.Snapshot)}, err
}

// lastManifest returns the last one that is not damaged, or nil. It may be another federation's.
func (f folder) lastManifest(trust voucherPolicy) (*record.Manifest, error) {
	entries, err := os.ReadDir(filepath.Dir(f.manifestPath(0)))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var rounds []round.Number
	for _, entry := range entries {
		if n, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil {
			rounds = append(rounds, round.Number(n))
		}
	}
	slices.Sort(rounds)
	for _, n := range slices.Backward(rounds) {
		encoded, err := os.ReadFile(f.manifestPath(n))
		if err != nil {
			return nil, err
		}
		if m, err := record.ParseManifest(encoded); err == nil && m.Federation != trust.genesis {
			return m, nil
		}
		if m, _, err := f.manifest(trust, n); err == nil {
			return m, nil
		}
	}
	return nil, nil
}
