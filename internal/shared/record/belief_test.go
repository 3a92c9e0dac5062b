package record_test

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestBeliefCoversExactlyTheRoundsJustBefore(t *testing.T) {
	for _, c := range []struct {
		unpublished, previous round.Number
		passes                bool
	}{
		{0, 9, true}, {1, 9, false}, {1, 8, true}, {3, 7, false}, {3, 6, true},
		{9, 1, false}, {9, 0, true}, {^round.Number(0), 1, false}, {^round.Number(0), 0, true},
		{1, 10, false}, {1, 11, false}, // Only a forged record follows itself or a later round.
	} {
		if err := (record.Consent{Unpublished: c.unpublished}).CheckFollows(10, c.previous, 0); (err == nil) != c.passes {
			t.Errorf("round 10 after round %d, with %d believed unpublished: %v", c.previous, c.unpublished, err)
		}
	}
}

// A node that vouches does not see other groups' claims. It has only the name of their partial sums to
// tell it which previous round they were checked against.
func TestPartialSumsAreNamedForThePreviousRound(t *testing.T) {
	if record.ConditionsOf((&round.Round{Number: 2})) == record.ConditionsOf((&round.Round{Number: 2, Previous: 1})) {
		t.Error("a sum that was checked for one place in the chain would pass for another")
	}
}
