package policy

import (
	"math/rand/v2"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// couldWait tries every quorum, and every bank in it at its cap.
func couldWait(roster residue.Roster, terms round.Terms) bool {
	for set := range 1 << len(roster) {
		for heavy := range roster {
			var w round.Weights
			for i, bank := range roster {
				if i == heavy {
					w.Add(bank.Cap)
				} else if set>>i&1 == 1 {
					w.Add(max(bank.Least, 1))
				}
			}
			if w.Banks >= terms.Quorum && !terms.MetBy(w) {
				return true
			}
		}
	}
	return false
}

func TestJustThoseRostersAreRefusedThatCouldHoldARoundOpen(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		roster, terms := make(residue.Roster, 6), round.Terms{Quorum: 3 + dice.IntN(4), LargestPortion: 33}
		for i := range roster {
			least := 2 + dice.Uint64N(6)
			roster[i] = residue.WeightRange{Least: least, Cap: least + dice.Uint64N(3)}
		}
		if err := CheckNoWait(roster, terms); (err != nil) != couldWait(roster, terms) {
			t.Fatalf("%v with %v: %v", roster, terms, err)
		}
	}
}
