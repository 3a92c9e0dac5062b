package backup

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// Verdict says what is missing from a backup that can be restored. Backups, audits, rehearsals and restores go by it.
type Verdict struct {
	// Lacks names each model, round and manifest that a restore would not bring back. With none, the backup is whole.
	Lacks []string
	// Audit is why it fails its audit, or nil. A whole backup can, for a signature that a restore does not need.
	Audit error
	// LacksResult says that more than manifests is missing. Those are never pruned, so only then is an older backup needed.
	LacksResult bool
}

// Examine reads all of a backup, in every model. It fails if no cluster can be restored from it.
func (e *Export) Examine(k *kit.Kit) (v Verdict, err error) {
	err = e.everyModel(k, func(m *Export) error {
		_, err := v.add(m)
		return err
	})
	return v, err
}

// add examines one model, and returns the verdict on that alone.
func (v *Verdict) add(m *Export) (Verdict, error) {
	found, err := m.checkBackup()
	if err != nil {
		return Verdict{}, err
	}
	own := Verdict{Lacks: m.lacks(), Audit: found.CheckWhole(string(m.folder))}
	v.LacksResult = v.LacksResult || len(own.Lacks) > len(m.lostManifests())
	v.Lacks, v.Audit = append(v.Lacks, own.Lacks...), cmp.Or(v.Audit, own.Audit)
	return own, nil
}

// CheckWhole refuses a backup that lacks something.
func (v Verdict) CheckWhole() error {
	if v.Lacks == nil {
		return nil
	}
	return refusal.New(refusal.VerificationFailed, "the backup is not whole: it lacks %s",
		strings.Join(v.Lacks, "; and "))
}

func (e *Export) lacks() (lacks []string) {
	name := cmp.Or(e.Model, policy.FirstModel)
	for _, n := range e.lostManifests() {
		lacks = append(lacks, fmt.Sprintf("the manifest of round %d of model %s", n, name))
	}
	lost := e.LostSums
	if e.Last != 0 && !slices.Contains(e.WithSums, e.Last) && !slices.Contains(lost, e.Last) {
		lost = append(slices.Clip(lost), e.Last)
	}
	for _, n := range lost {
		lacks = append(lacks, fmt.Sprintf("the result of round %d of model %s", n, name))
	}
	if err := e.checkLeadsToModel(); err != nil {
		lacks = append(lacks, fmt.Sprintf("the weights of model %s, since %v", name, err))
	}
	return lacks
}
