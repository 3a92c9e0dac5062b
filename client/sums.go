package client

// Exact sums give more away than averages do: the same numbers are summed again and again, and a bank
// cannot clip one that is too large.

import (
	"cmp"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// RosterDigest names a set of banks, for [Options.Among].
func RosterDigest(banks []string) string { return round.Among(banks).String() }

// boundFor returns the bound that the bank's values for round n must keep. In a summed model that is not
// the round's, which one operator could move until it saw the bank drop out.
func (b *Bank) boundFor(n round.Number, key *ckks.Key) (float64, error) {
	if !key.Plan().Summed {
		return key.Plan().Bound, nil
	}
	first := b.keys()[0].Plan().Bound
	if b.shapes.first != nil {
		first = b.shapes.first[0].Plan.Bound
	}
	own := cmp.Or(b.sumBound, first)
	if key.Plan().Bound < own {
		return 0, refusal.New(refusal.Terms, "round %d takes numbers within ±%.0f, and this bank has agreed to ±%.0f; "+
			"if no number that it could ever have is beyond the new bound, name that with --bound, or with bound= "+
			"in Python", n, key.Plan().Bound, own)
	}
	return own, nil
}
