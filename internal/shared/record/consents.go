package record

import (
	"bytes"
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Consents are the banks' own signatures of their entries in one manifest. An audit
// needs them to tell that every update in a round was really sent.
type Consents map[round.Bank]Consent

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
func (all Consents) Add(v round.Verifier, m *Manifest, encoded []byte) {
	published := SignedFor{m.Federation, m.Key.ID, m.Round, m.Previous, m.RevertedTo, m.Terms()}
	var banks []round.Bank
	for _, e := range m.Banks {
		banks = append(banks, e.Bank)
	}
	allowed := []round.Hash{{}, round.Among(banks)}
	for d := (&decoder{rest: encoded}); len(d.rest) > 0; {
		bank, consent := round.Bank(d.section()), d.consent()
		_, known := all[bank]
		if entry, listed := m.Entry(bank); listed && !known && slices.Contains(allowed, consent.Among) {
			if _, err := consent.Verify(v, published, entry); err == nil {
				all[bank] = consent
			}
		}
	}
}

// Covers reports whether encoded has nothing but these consents. It may have one more than once.
func (all Consents) Covers(encoded []byte) bool {
	for len(encoded) > 0 {
		bank := round.Bank((&decoder{rest: encoded}).section())
		consent, known := all[bank]
		rest, isSame := bytes.CutPrefix(encoded, Consents{bank: consent}.Bytes())
		if !known || !isSame {
			return false
		}
		encoded = rest
	}
	return true
}

// CountConsents says how many consents are encoded, without checking them.
func CountConsents(encoded []byte) (count int) {
	for d := (&decoder{rest: encoded}); len(d.rest) > 0; count++ {
		d.section()
		d.consent()
	}
	return count
}

// Lacking returns the banks of a manifest that have no consent here.
func (all Consents) Lacking(m *Manifest) (banks []round.Bank) {
	for _, e := range m.Banks {
		if _, known := all[e.Bank]; !known {
			banks = append(banks, e.Bank)
		}
	}
	return banks
}
