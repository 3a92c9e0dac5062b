package record

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Contradicts says why two manifests cannot both be in one chain, or returns "" if
// they can be. A restore from a backup loses rounds too, and is for the caller to rule out.
func (m *Manifest) Contradicts(earlier round.Number, hash round.Hash) string {
	switch {
	case m.Round == earlier && m.Hash() != hash:
		return fmt.Sprintf("round %d has two different results", m.Round)
	case m.Round > earlier && m.Previous < earlier:
		return fmt.Sprintf("round %d leaves out round %d, which was published", m.Round, earlier)
	case slices.ContainsFunc(m.Links(), func(l round.Link) bool { return l.Round == earlier && l.Manifest != hash }):
		return fmt.Sprintf("round %d follows another result for round %d", m.Round, earlier)
	}
	return ""
}

// ContradictsManifest is Contradicts for a caller who has the earlier manifest itself. It also
// checks the shortcuts, so the banks that fetch every round vouch for them to those that were away.
func (m *Manifest) ContradictsManifest(earlier *Manifest) string {
	contradiction := m.Contradicts(earlier.Round, earlier.Hash())
	if contradiction == "" && m.Previous == earlier.Round &&
		!slices.Equal(m.Shortcuts, ShortcutsOf(m.Round, m.Previous, earlier.Links())) {
		return fmt.Sprintf("round %d follows round %d, but names other rounds before it", m.Round, earlier.Round)
	}
	return contradiction
}

// Fork is proof that nodes have vouched for two histories. Any kit can check it.
type Fork struct {
	// Earlier and Later are bare manifests, with their vouchers.
	Earlier []byte `json:"earlier"`
	Later   []byte `json:"later"`
}

// Verdict is what a Fork proves.
type Verdict struct {
	Contradiction string `json:"contradiction"`
	// Earlier and Later are the nodes that vouched for each manifest.
	Earlier []round.NodeName `json:"earlier_vouchers"`
	Later   []round.NodeName `json:"later_vouchers"`
	Both    []round.NodeName `json:"vouched_for_both"`
}

// Check returns what the proof shows, or an error if it shows nothing.
func (f Fork) Check(v round.Verifier, federation round.Hash) (Verdict, error) {
	var verdict Verdict
	open := func(encoded []byte, nodes *[]round.NodeName) (*Manifest, error) {
		m, err := ParseManifest(encoded)
		if err != nil {
			return nil, err
		}
		if m.Federation != federation {
			return nil, errors.New("the manifest is another federation's")
		}
		*nodes, err = m.CheckVouchers(v, nil, time.Time{})
		return m, err
	}
	earlier, earlierErr := open(f.Earlier, &verdict.Earlier)
	later, laterErr := open(f.Later, &verdict.Later)
	if err := errors.Join(earlierErr, laterErr); err != nil {
		return verdict, err
	}
	verdict.Contradiction = later.ContradictsManifest(earlier)
	if verdict.Contradiction == "" {
		return verdict, errors.New("the two manifests do not contradict each other")
	}
	verdict.Both = slices.DeleteFunc(slices.Clone(verdict.Earlier), func(n round.NodeName) bool {
		return !slices.Contains(verdict.Later, n)
	})
	return verdict, nil
}
