package rules_test

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// The settings have no holders at all here, as if a new key had replaced them.
func TestARoundNeedsTheHoldersOfItsOwnKeyUntilItHasTheirSums(t *testing.T) {
	holder := func(name string) round.Revocation { return round.Revocation{Role: "holder", Name: name} }
	panel := &round.Holders{Threshold: 3, Seats: []round.Seat{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}}}
	for _, phase := range []round.Phase{round.Open, round.Closed} {
		s, r := new(rules.State), &round.Round{Number: 1, Phase: phase, Key: round.Key{Holders: panel}}
		s.Newest, s.Rounds = 1, map[round.Number]*round.Round{1: r}
		if s.Needs(holder("c"), nil) {
			t.Errorf("a round that is %s needs one of four holders", phase)
		}
		s.Revoked = round.Revocations{holder("d"): {}}
		if !s.Needs(holder("c"), nil) || s.Needs(holder("d"), nil) || s.Needs(holder("e"), nil) {
			t.Errorf("a round that is %s should need just the three holders that are left", phase)
		}
		if r.KeySums = make([]round.KeySum, 1); s.Needs(holder("c"), nil) {
			t.Error("a round that has the holders' sums still needs them")
		}
	}
}
