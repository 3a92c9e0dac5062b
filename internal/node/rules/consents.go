package rules

import (
	"fmt"

	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// ConsentsOfGroup picks one group's consents out of some that are encoded, and encodes
// them again. It fails unless each of the group's banks in the manifest has a right one.
func (s *State) ConsentsOfGroup(r *round.Round, id round.GroupID, m *record.Manifest, encoded []byte) ([]byte, error) {
	found, picked := record.Consents{}, record.Consents{}
	found.Add(s.Verifier, m, encoded)
	for _, e := range m.Banks {
		if s.GroupOf(r, e.Bank) != id {
			continue
		}
		consent, known := found[e.Bank]
		if !known {
			return nil, fmt.Errorf("the signature of %s is lacking", e.Bank)
		}
		picked[e.Bank] = consent
	}
	return picked.Bytes(), nil
}
