package round

import (
	"fmt"
	"maps"
	"slices"
)

// Consents are the banks' own signatures of their entries in one manifest. An audit
// needs them to tell that every update in a round was really sent.
type Consents map[Bank]Consent

// ConsentsOf returns the consents in some receipts.
func ConsentsOf(receipts []*Receipt) Consents {
	all := Consents{}
	for _, receipt := range receipts {
		all[receipt.Bank] = receipt.Consent
	}
	return all
}

// Bytes encodes the consents.
func (all Consents) Bytes() (b []byte) {
	for _, bank := range slices.Sorted(maps.Keys(all)) {
		b = all[bank].appendTo(appendSection(b, []byte(bank)))
	}
	return b
}

// Add takes from encoded consents those that are right for a full manifest. It passes
// over any other, since they come from a node that may lie.
func (all Consents) Add(v Verifier, m *Manifest, encoded []byte) {
	published := signedFor{m.Federation, m.Key.ID, m.Round, m.Previous, m.Terms()}
	for d := (&decoder{rest: encoded}); len(d.rest) > 0; {
		bank, consent := Bank(d.section()), d.consent()
		_, known := all[bank]
		if entry, listed := m.Entry(bank); listed && !known {
			if _, err := consent.verify(v, published, entry); err == nil {
				all[bank] = consent
			}
		}
	}
}

// Lacking returns the banks of a manifest that have no consent here.
func (all Consents) Lacking(m *Manifest) (banks []Bank) {
	for _, e := range m.Banks {
		if _, known := all[e.Bank]; !known {
			banks = append(banks, e.Bank)
		}
	}
	return banks
}

// ConsentsOfGroup picks one group's consents out of some that are encoded, and encodes
// them again. It fails unless each of the group's banks in the manifest has a right one.
func (s *State) ConsentsOfGroup(r *Round, id GroupID, m *Manifest, encoded []byte) ([]byte, error) {
	found, picked := Consents{}, Consents{}
	found.Add(s.verifier, m, encoded)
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
