package record

import (
	"encoding/binary"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// SignedBase is one [Entry.Base], and the banks of a round that signed it.
type SignedBase struct {
	Tag   round.Hash
	Banks []round.Bank
}

// Bases returns the tags that the banks signed, the commonest first.
func (m *Manifest) Bases() (bases []SignedBase) {
	places := map[round.Hash]int{}
	for _, e := range m.Banks {
		if e.Base == (round.Hash{}) {
			continue
		}
		place, isKnown := places[e.Base]
		if !isKnown {
			place, places[e.Base] = len(bases), len(bases)
			bases = append(bases, SignedBase{Tag: e.Base})
		}
		bases[place].Banks = append(bases[place].Banks, e.Bank)
	}
	slices.SortStableFunc(bases, func(a, b SignedBase) int { return len(b.Banks) - len(a.Banks) })
	return bases
}

// Pinned returns the tag that more than half of the banks signed, if there is one.
func (m *Manifest) Pinned() (round.Hash, bool) {
	bases := m.Bases()
	if len(bases) == 0 || 2*len(bases[0].Banks) <= len(m.Banks) {
		return round.Hash{}, false
	}
	return bases[0].Tag, true
}

// hasOtherBase marks a name in a manifest's list if the bank's base is not that of the bank before.
// So a round in which all agree has one tag, however many they are, and a round with no tags has nothing.
const hasOtherBase = 128

// appendBases writes each tag as its place among the different ones so far, of which zero is the first.
// A new one follows its place.
func appendBases(b []byte, tags []round.Hash) []byte {
	places := map[round.Hash]int{{}: 0}
	for _, tag := range tags {
		place, isKnown := places[tag]
		if isKnown {
			b = binary.AppendUvarint(b, uint64(place))
			continue
		}
		b = append(binary.AppendUvarint(b, uint64(len(places))), tag[:]...)
		places[tag] = len(places)
	}
	return b
}

// bases gives each bank its base. It reads one for each bank that starts a run of the same.
func (d *decoder) bases(banks []Entry, startsRun []bool) {
	known, place := []round.Hash{{}}, uint64(0)
	for i := range banks {
		if startsRun[i] {
			before := known[place]
			place = d.uvarint()
			if place == uint64(len(known)) {
				known = append(known, d.hash())
			}
			if place >= uint64(len(known)) || known[place] == before {
				d.rest, d.short = nil, true
				return
			}
		}
		banks[i].Base = known[place]
	}
}
