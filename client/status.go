package client

import (
	"context"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Status is where the federation stands, as one node sees it. It is not signed.
type Status struct {
	// OpenRound is the round that takes updates, or 0.
	OpenRound uint64
	// LatestPublished is 0 until a round has published. It is the word of two nodes, and is never below a round
	// that this bank has fetched.
	LatestPublished uint64
	// Receipts and Quorum are those of the newest round.
	Receipts, Quorum int
	// Why says in plain words what the newest round is waiting for.
	Why string
}

// Status asks the cluster which round is open, and what it is waiting for.
func (b *Bank) Status(ctx context.Context) (*Status, error) {
	return call(ctx, b, func(ctx context.Context) (*Status, error) {
		s, err := b.status(ctx)
		if err == nil {
			err = b.cluster.ConfirmLatest(ctx, s)
		}
		if err != nil {
			return nil, err
		}
		seen, err := b.state.LastFetched()
		if err != nil {
			return nil, err
		}
		return &Status{uint64(s.OpenRound), uint64(max(s.LatestPublished, seen)), s.Receipts, s.Quorum, s.Why}, nil
	})
}

// OpenRound returns the round to submit to. It waits until one is open for which the
// bank has no receipt yet, or until ctx ends.
func (b *Bank) OpenRound(ctx context.Context) (uint64, error) {
	return call(ctx, b, func(ctx context.Context) (uint64, error) {
		for ; ; clock.Sleep(ctx, timing.SlowRetry) {
			s, err := b.status(ctx)
			if err != nil {
				return 0, err
			}
			if past, err := b.state.IsPast(s.OpenRound); err != nil {
				return 0, err
			} else if s.OpenRound != 0 && !past {
				return uint64(s.OpenRound), nil
			}
		}
	})
}

// status also learns of a new shape, so that the layout is right for the open round.
func (b *Bank) status(ctx context.Context) (*api.Status, error) {
	b.renewIfDue(ctx) // OpenRound may wait for longer than the certificate has left.
	s, err := b.cluster.Status(ctx)
	if err != nil {
		return nil, err
	}
	return s, b.refreshUnlessKnown(ctx, s.ShapeOrder)
}
