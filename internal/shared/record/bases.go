package record

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// AsHanded returns what a bank signs for a base that another has handed it, and that it cannot verify.
// A tag of zero then names no base.
func AsHanded(tag round.Hash) round.Hash {
	copy(tag[:], "handed")
	return tag
}

// SignedBase is one [Entry.Base], and the banks of a round that signed it, as it is or as handed.
type SignedBase struct {
	// Tag is as handed only if all of them signed it so.
	Tag   round.Hash
	Banks []round.Bank

	verified int // counts the others
}

// Is reports whether it is the base that has a tag. It goes only by the 26 bytes that every one of the banks signed.
func (b SignedBase) Is(tag round.Hash) bool {
	return b.Banks != nil && AsHanded(b.Tag) == AsHanded(tag)
}

// Bases returns the tags that the banks signed, the commonest first. Banks that were handed theirs only break ties.
func (m *Manifest) Bases() (bases []SignedBase) {
	places, whole := map[round.Hash]int{}, map[round.Hash]round.Hash{}
	for _, e := range m.Banks {
		if e.Base != AsHanded(e.Base) {
			whole[AsHanded(e.Base)] = e.Base
		}
	}
	for _, e := range m.Banks {
		if e.Base == (round.Hash{}) || e.Base == AsHanded(round.Hash{}) {
			continue
		}
		tag := cmp.Or(whole[e.Base], e.Base)
		place, isKnown := places[tag]
		if !isKnown {
			place, places[tag] = len(bases), len(bases)
			bases = append(bases, SignedBase{Tag: tag})
		}
		bases[place].Banks = append(bases[place].Banks, e.Bank)
		if e.Base != AsHanded(e.Base) {
			bases[place].verified++
		}
	}
	slices.SortStableFunc(bases, func(a, b SignedBase) int {
		return cmp.Or(b.verified-a.verified, len(b.Banks)-len(a.Banks))
	})
	return bases
}

// leading returns the first of the bases, and how many more of the banks that verified theirs are for it than against.
func (m *Manifest) leading() (first SignedBase, lead int) {
	for i, base := range m.Bases() {
		if i == 0 {
			first, lead = base, base.verified
		} else {
			lead -= base.verified
		}
	}
	return first, lead
}

// isOfMost reports whether more than half of the banks signed a base.
func (m *Manifest) isOfMost(b SignedBase) bool { return 2*len(b.Banks) > len(m.Banks) }

// Pinned returns the tag that more than half of the banks signed, if one of them verified it, and unless most of those
// that verified theirs did not. Half will do, if at least two of them verified theirs, and the other half were all
// handed theirs.
func (m *Manifest) Pinned() (round.Hash, bool) {
	first, lead := m.leading()
	winsTie := 2*len(first.Banks) == len(m.Banks) && lead == first.verified && lead > 1 &&
		!slices.ContainsFunc(m.Banks, func(e Entry) bool { return e.Base == round.Hash{} })
	if lead < 0 || first.verified == 0 || !m.isOfMost(first) && !winsTie {
		return round.Hash{}, false
	}
	return first.Tag, true
}

// Attested returns the pinned base, or else the one that most of the banks which verified theirs signed. If none did,
// it is the one that most were handed. Neither binds a bank that can work out the result of the round before.
func (m *Manifest) Attested() (SignedBase, bool) {
	first, lead := m.leading()
	if lead < 0 || lead == 0 && !m.isOfMost(first) {
		return SignedBase{}, false
	}
	return first, true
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
