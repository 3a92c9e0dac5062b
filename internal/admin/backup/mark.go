package backup

// A job that encrypts its backups cannot read the last one. So it makes each in a folder of its own, and goes by marks.

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Mark says how far one model's backup goes, and how good it is. It has nothing that a bank may not see.
type Mark struct {
	Genesis      round.Hash   `json:"genesis"`
	Last         round.Number `json:"last"`
	LastManifest round.Hash   `json:"last_manifest"`
	Orders       uint64       `json:"orders"`
	LastOrder    round.Hash   `json:"last_order"`
	PassedAudit  bool         `json:"passed_audit"`
	// HasModel says that a bank with nothing but its key could get the last round's result from it.
	HasModel bool `json:"has_model"`
}

// Marks has one for each model, by its name. That of the first is "".
type Marks map[string]Mark

// Stage is Backup into a folder that is only a cache, and that the caller has to itself. It keeps no earlier backup.
func (s Source) Stage(ctx context.Context, dir string) (*Export, error) {
	added, _ := fs.Glob(os.DirFS(dir), "models/*/"+indexFile)
	for _, name := range append(added, indexFile) {
		if err := os.Remove(filepath.Join(dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	if _, err := s.Backup(ctx, dir); err != nil {
		return nil, err
	}
	if err := Prune(dir, s.cluster.Kit(), 0); err != nil {
		return nil, err
	}
	return Open(dir, s.cluster.Kit())
}

// MarksAfter audits a backup that is to follow another at some place. It refuses one that
// cannot be restored, or that lacks any of the other's rounds or orders.
func (e *Export) MarksAfter(k *kit.Kit, earlier Marks, place string) (Marks, error) {
	marks := Marks{}
	return marks, e.everyModel(k, func(m *Export) error {
		found, err := m.checkBackup()
		if err != nil {
			return err
		}
		if old, isKnown := earlier[m.Model]; isKnown && !m.continues(old) {
			return lessThan(place)
		}
		marks[m.Model] = Mark{
			Genesis: m.policy.genesis, Last: m.Last, LastManifest: m.LastManifest,
			Orders: m.Ledger.Orders.Count, LastOrder: m.Ledger.Orders.Hash,
			PassedAudit: found.CheckWhole(place) == nil, HasModel: m.hasModel(),
		}
		return nil
	})
}

// continues is for a backup that has been checked.
func (e *Export) continues(old Mark) bool {
	if old.Genesis != e.policy.genesis || old.Orders > uint64(len(e.Orders)) {
		return false
	}
	if old.Orders > 0 && e.Orders[old.Orders-1].Hash() != old.LastOrder {
		return false
	}
	named := map[round.Number]round.Hash{0: {}, e.Last: e.LastManifest}
	for _, hole := range e.Holes {
		named[hole.Before] = hole.BeforeManifest
	}
	err := e.walk(old.Last+1, func(m *record.Manifest) error {
		named[m.Previous] = m.PreviousManifest
		return nil
	})
	hash, isInChain := named[old.Last]
	isUnknown := hash == round.Hash{} // It is lost, and so is the manifest that named it.
	return err == nil && isInChain && (hash == old.LastManifest || isUnknown)
}

func (e *Export) passesAudit() bool {
	found, err := e.checkBackup()
	return err == nil && found.CheckWhole(string(e.folder)) == nil
}

func (index *Index) hasModel() bool {
	if index.Ledger == nil || index.lacksModel() {
		return false
	}
	return index.Last == 0 || slices.Contains(index.WithSums, index.Last)
}

// IsIn reports whether a folder may have a plain export or backup.
func IsIn(dir string) bool { return durable.MayExist(folder(dir).indexPath()) }
