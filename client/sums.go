package client

// Exact sums give more away than averages do: the same numbers are summed again and again, and a bank
// cannot clip one that is too large.

import (
	"cmp"
	"context"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// RosterDigest names a set of banks, for [Options.Among].
func RosterDigest(banks []string) string { return api.RosterDigest(banks) }

// checkRoster refuses round n unless its sum can only be that of the banks in [Options.Among].
// A round's roster is fixed when it opens, so this asks only once it has.
func (b *Bank) checkRoster(ctx context.Context, n round.Number, begin api.Begin) error {
	if b.among == "" {
		return nil
	}
	if _, err := b.cluster.Begin(ctx, n, begin); err != nil {
		return err
	}
	err := b.cluster.OnTwoNodes(ctx, func(conn *api.Conn) error {
		status, err := conn.Status(ctx)
		switch {
		case err != nil:
			return err
		case status.NewestRound > n:
			return refusal.New(refusal.NotHeld, "round %d is over", n)
		case status.NewestRound < n || status.Banks == 0:
			return refusal.New(refusal.Unavailable, "a node has not heard of round %d yet", n)
		case status.RosterDigest != b.among:
			return refusal.New(refusal.Terms, "round %d is not among just the banks that this update is for, with "+
				"a quorum of them all; have an operator set the roster and the quorum so, and abandon the round", n)
		}
		return nil
	})
	if refusal.Is(err, refusal.NotHeld) {
		_, why := b.cluster.Begin(ctx, n, begin)
		return cmp.Or[error](why, refusal.New(refusal.Unavailable, "the nodes disagree on whether round %d is over", n))
	}
	return err
}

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
