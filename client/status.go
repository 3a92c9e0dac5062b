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
	// BaseRound is the round to train from. It is LatestPublished, except between a revert and the next publication.
	// Discarded has the rounds from which it does not descend, if they are recent. Signed orders bear both out.
	BaseRound uint64
	Discarded []Rounds
	// Declined counts the banks that have said that they will not train from BaseRound.
	Declined int
	// Receipts and Quorum are those of the newest round.
	Receipts, Quorum int
	// Why says in plain words what the newest round is waiting for.
	Why string

	// isBaseNamed is set if a revert has named BaseRound. After a restore that may be the bank's own latest round.
	isBaseNamed bool
}

// Rounds is a run of round numbers, with both ends.
type Rounds struct{ First, Last uint64 }

// IsReverted reports whether BaseRound is an earlier round than the latest.
func (s *Status) IsReverted() bool { return s.BaseRound != s.LatestPublished }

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
		public := &Status{
			OpenRound: uint64(s.OpenRound), LatestPublished: uint64(max(s.LatestPublished, seen)),
			Declined: s.Declined, Receipts: s.Receipts, Quorum: s.Quorum, Why: s.Why,
		}
		public.BaseRound = public.LatestPublished
		if s.BaseRound != s.LatestPublished {
			public.BaseRound, public.isBaseNamed = uint64(s.BaseRound), s.BaseRound != 0
		}
		for _, r := range s.Discarded {
			public.Discarded = append(public.Discarded, Rounds{uint64(r.First), uint64(r.Last)})
		}
		return public, nil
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
