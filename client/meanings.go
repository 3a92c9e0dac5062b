package client

// A model that was founded from a bare file has no labels or settings to compare a bank's with. An update of whole
// weights then signs short keyed hashes of its own, and a fetch compares the banks with each other.

import (
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// The hashes take the place of the end of a start's tag. Each has two bytes, which are zero if the bank states nothing.
const meaningsStart, meaningBytes = 20, 2

// These end such a tag, for the founder's start or none, and for a foreign one.
const withMeanings, foreignWithMeanings = "mean", "AWAY"

// addMeanings returns the tag of an update's start, with what the update states and the founder has not.
func addMeanings(tag round.Hash, key *ckks.Key, digests [len(model.Comparable)]string) round.Hash {
	if digests == [len(digests)]string{} {
		return tag
	}
	end := withMeanings
	if isForeign(tag) {
		end = foreignWithMeanings
	}
	clear(tag[meaningsStart:])
	copy(tag[valuesEnd:], end)
	for i, digest := range digests {
		if slot := meaningIn(&tag, i); digest != "" {
			copy(slot, keyedHash(key, "meaning "+digest))
			slot[0] |= 1
		}
	}
	return tag
}

func meaningIn(tag *round.Hash, i int) []byte {
	return tag[meaningsStart+i*meaningBytes:][:meaningBytes]
}

func hasMeanings(tag round.Hash) bool {
	return string(tag[valuesEnd:]) == withMeanings || string(tag[valuesEnd:]) == foreignWithMeanings
}

func isForeign(tag round.Hash) bool {
	return string(tag[valuesEnd:]) == foreign || string(tag[valuesEnd:]) == foreignWithMeanings
}

func hasStart(tag round.Hash) bool { return [meaningsStart]byte(tag[:]) != [meaningsStart]byte{} }

// checkOneMeaning refuses an average of whole weights whose banks signed different labels or settings.
func checkOneMeaning(m *record.Manifest) error {
	for i, name := range model.Comparable {
		var first *record.Entry
		for _, e := range m.Banks {
			own := meaningIn(&e.Base, i)
			switch {
			case !hasMeanings(e.Base) || own[0] == 0:
			case first == nil:
				first = &e
			case string(own) != string(meaningIn(&first.Base, i)):
				return refusal.New(refusal.BadUpdate, "in round %d, %s and %s differ in %s, so the average mixes values "+
					"that mean different things. Have an operator give the agreed model, as a folder or with a statement, "+
					"to 'sealedsum model reshape', so that such an update is refused. To have this average all the same, "+
					"write it to a file with 'sealedsum fetch --round %[1]d --one-start=false'", m.Round, first.Bank, e.Bank, name)
			}
		}
	}
	return nil
}
