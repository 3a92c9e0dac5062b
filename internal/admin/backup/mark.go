package backup

// A job that encrypts its backups cannot read the last one. So it makes each in a folder of its own, and goes by marks.

import (
	"context"
	"os"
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
	// IsWhole says that it lacks no round and no manifest either.
	IsWhole bool `json:"is_whole,omitempty"`
}

// Marks has one for each model, by its name. That of the first is "".
type Marks map[string]Mark

// AreWhole reports whether a restore would bring back everything.
func (marks Marks) AreWhole() bool {
	for _, m := range marks {
		if !m.IsWhole && !(m.PassedAudit && m.HasModel) {
			return false
		}
	}
	return true
}

// Stage is Backup into a folder that is only a cache, and that the caller has to itself.
// It keeps the earlier backup only until the new one is there.
func (s Source) Stage(ctx context.Context, dir string, archived Archived) (*Export, error) {
	s.isStaging, s.archived = true, archived
	staged, err := s.Backup(ctx, dir)
	if err != nil {
		return nil, err
	}
	k := s.cluster.Kit()
	if err := staged.everyModel(k, func(m *Export) error { return os.RemoveAll(m.folder.earlierPath()) }); err != nil {
		return nil, err
	}
	return staged, Prune(dir, k, 0)
}

// MarksAfter is Examine for a backup that is to follow another at some place.
// It also refuses one that lacks any of the other's rounds or orders.
func (e *Export) MarksAfter(k *kit.Kit, earlier Marks, place string) (marks Marks, v Verdict, err error) {
	marks = Marks{}
	err = e.everyModel(k, func(m *Export) error {
		packed := *m
		packed.isPacked = true
		own, err := v.add(&packed)
		if err != nil {
			return err
		}
		if old, isKnown := earlier[m.Model]; isKnown && !m.continues(old) {
			return lessThan(place)
		}
		marks[m.Model] = Mark{
			Genesis: m.policy.genesis, Last: m.Last, LastManifest: m.LastManifest,
			Orders: m.Ledger.Orders.Count, LastOrder: m.Ledger.Orders.Hash,
			PassedAudit: own.Audit == nil, HasModel: m.hasModel(), IsWhole: own.Lacks == nil,
		}
		return nil
	})
	return marks, v, err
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

func (e *Export) hasModel() bool {
	if e.Ledger == nil || e.checkLeadsToModel() != nil {
		return false
	}
	return e.Last == 0 || slices.Contains(e.WithSums, e.Last)
}

// IsIn reports whether a folder may have a plain export or backup.
func IsIn(dir string) bool { return durable.MayExist(folder(dir).indexPath()) }
