package client

// This file is a bank's part in undoing a bad round: it can decline a base, and it follows the operators' revert.

import (
	"context"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Decline tells the cluster that this bank will not train from a published round. It gives no reason, and binds the
// bank to nothing. Operators see how many banks have declined, and can then revert the model. It is safe to repeat.
func (b *Bank) Decline(ctx context.Context, number uint64) error {
	_, err := call(ctx, b, func(ctx context.Context) (any, error) {
		return nil, b.cluster.Complain(ctx, round.Number(number), record.Declined)
	})
	return err
}

// FetchBase is [Bank.Fetch] for the round to train from. That is the latest, unless the operators have reverted the
// model since: it is then the earlier round that their signed order names.
func (b *Bank) FetchBase(ctx context.Context, wait time.Duration) (*Aggregate, error) {
	s, err := b.Status(ctx)
	if err != nil {
		return nil, err
	}
	if s.IsReverted() || s.isBaseNamed {
		return b.Fetch(ctx, s.BaseRound, wait)
	}
	return b.Fetch(ctx, Latest, wait)
}

// checkRevert is for a round that a node says to follow a revert. It returns nil if the update is from the right base,
// and the operators have signed that.
func (b *Bank) checkRevert(ctx context.Context, info *api.RoundInfo, base round.Number) error {
	if info.RevertedTo == 0 {
		return nil
	}
	if err := record.CheckReverted(info.Round, base, info.RevertedTo); err != nil {
		return err
	}
	orders, err := b.cluster.Orders(ctx)
	if err == nil && policy.RevertsIn(orders).LastBetween(info.Previous, info.Round).To != info.RevertedTo {
		return refusal.New(refusal.Unavailable, "a node says that the model was reverted to round %d, and no operator "+
			"has signed that; try again, and tell the operator if this goes on", info.RevertedTo)
	}
	return err
}
