package client

// This file has the calls that only a model of differences needs.

import (
	"context"
	"errors"

	"github.com/sealedsum/sealedsum/internal/bank/base"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func (b *Bank) planIn(n round.Number) plan.Plan {
	if shape := b.shapes.in(n); shape != nil {
		return shape.Plan
	}
	return b.keys().forUpload(n).Plan()
}

// DifferencesIn reports whether banks encrypt their moves from a common base in a round. The caller still gives and
// gets weights, but must name their base, and [Bank.BoundIn] is the most that one may move.
// It also reports whether an outer optimizer takes the round's step.
func (b *Bank) DifferencesIn(number uint64) (areSent, hasOuterOptimizer bool) {
	p := b.planIn(round.Number(number))
	return p.Differences, p.OuterRate > 0
}

// GiveBase tells a bank in a model of differences the weights that it will train from for u.Round: those of round
// u.Base, or the initial ones if that is 0. The bank takes only what it cannot get from the cluster, which may be
//
//   - the initial weights, except in a trial cluster;
//   - the tensors that a new shape has added;
//   - the result of a round from before the bank's first key, which another bank has handed over;
//   - all the weights, after a round that has no result since its banks gave different ones.
//
// All banks must give the same values. One that does not is named in [Manifest.Bases], and then takes the others'.
// A second call replaces what the first gave, or is refused if the bank has sent a move from that.
//
// In a model of whole weights that pins its initial weights, it compares those with the digest, and notes that.
func (b *Bank) GiveBase(ctx context.Context, u Update) error {
	if err := b.PrepareFor(ctx, u.Round); err != nil && !errors.Is(err, ErrRoundNotOpen) {
		return err
	}
	_, err := call(ctx, b, func(ctx context.Context) (any, error) {
		if n := round.Number(u.Round); !b.planIn(n).Differences {
			return nil, b.showStart(n, round.Number(u.Base), u)
		}
		s, err := b.giveBase(ctx, round.Number(u.Round), round.Number(u.Base), u)
		if err == nil && !u.KeepsGiven {
			err = b.bases().NoteChosen(s)
		}
		_ = s.Close()
		return nil, err
	})
	return err
}

func (b *Bank) giveBase(ctx context.Context, n, after round.Number, u Update) (*base.State, error) {
	key, err := b.uploadKey(n)
	switch {
	case err != nil:
		return nil, err
	case after >= n || u.Source == nil:
		return nil, refusal.New(refusal.BadRequest, "give the weights of a round before round %d, or the initial ones", n)
	}
	to := shapedKey{key, b.layoutIn(n)}
	if err := to.layout.CheckVector(u.Parameters, false); err != nil {
		return nil, badUpdate(err)
	}
	c := &giving{&catchUp{Bank: b}, u.KeepsGiven}
	if after == 0 {
		return c.beginFrom(ctx, n, to, u.Source)
	}
	return c.goOnFrom(ctx, after, to, interruptible{u.Source, ctx, b.lifetime})
}

// giving is one call of GiveBase.
type giving struct {
	*catchUp
	keepsGiven bool
}

// checkMayReplace allows for a model that has the chosen weights in a type of 16 bits, or statistics of its own.
func (c *giving) checkMayReplace(s *base.State, l model.Layout, weights Source) error {
	if s == nil || !c.keepsGiven {
		return nil
	}
	if wasChosen, err := c.bases().WasChosen(s); !wasChosen || err != nil {
		return err
	}
	if isSame, err := s.RoundsTo(base.WithStatistics(weights, s, l)); isSame || err != nil {
		return err
	}
	return refusal.New(refusal.BadRequest, "this program starts from other values than those that 'sealedsum base' gave "+
		"after round %d, and nothing was sent: load that file into the model, and start again", s.Round)
}

// goOnFrom makes the state after round n, with whatever the bank can have only from the given weights.
func (c *giving) goOnFrom(ctx context.Context, n round.Number, to shapedKey, given Source) (*base.State, error) {
	if s := c.handedState(n, to.Key); s != nil {
		return c.replace(ctx, s, to, given)
	}
	s, err := c.persist(ctx, n, func() (*base.State, error) {
		s, err := c.stateAfter(ctx, n, to, given)
		isHanded := refusal.Is(err, refusal.WrongKey) || c.wasHanded && errors.Is(err, errNoBase)
		if !isHanded && !c.mayStandIn(err) {
			return s, err
		}
		header := headerOf(n, to.Key)
		header.IsSpoiled = !isHanded
		return c.commitState(ctx, header, to.Key, func(d *base.Draft) error {
			d.IsHanded = isHanded
			return d.Fill(given, nil)
		})
	})
	if err != nil || s.IsHanded {
		return s, err
	}
	if s.IsSpoiled { // If the round has no result, an earlier call has given all the weights.
		again, err := c.replay(ctx, n)
		_ = again.Close()
		if c.mayStandIn(err) {
			return c.replace(ctx, s, to, given)
		} else if err != nil && !isDeadEnd(err) {
			return s, err
		}
	}
	from, err := c.layoutOfResult(n)
	if err != nil || to.layout.AddedSince(from) == nil {
		return s, err
	}
	return c.replace(ctx, s, to, base.Carry(base.Carry(s, to.layout, from, nil), from, to.layout, given))
}

// mayStandIn reports whether the given weights are to take the place of a round that failed so. A holder that returns
// can still mend a false sum, so only a bank's own choice gives that round up, and no training loop does.
func (c *giving) mayStandIn(err error) bool {
	return isNoResult(err) || !c.keepsGiven && errors.Is(err, sharing.ErrFalseSum)
}

// replace gives a state other weights, unless it has those already, or the bank may have sent a move from it.
func (c *giving) replace(ctx context.Context, s *base.State, to shapedKey, weights Source) (*base.State, error) {
	if isSame, err := s.HasWeights(weights); isSame || err != nil {
		return s, err
	}
	if wasSent, err := c.bases().WasSentFrom(s); err != nil {
		return s, err
	} else if wasSent {
		return s, refusal.New(refusal.BadUpdate, "this bank has already sent a move from other weights that it gave "+
			"after round %d: train from those again", s.Round)
	}
	if err := c.checkMayReplace(s, to.layout, weights); err != nil {
		return s, err
	}
	defer s.Close()
	return c.commitState(ctx, s.Header, to.Key, func(d *base.Draft) error {
		defer s.Close() // Windows replaces no file that is open.
		d.IsHanded = s.IsHanded
		return d.Fill(weights, s.Momentum())
	})
}

func (c *giving) beginFrom(ctx context.Context, n round.Number, to shapedKey, weights Source) (*base.State, error) {
	digest, err := to.layout.InitialDigest(weights)
	if errors.Is(err, model.ErrNaN) {
		return nil, badUpdate(err)
	} else if err != nil {
		return nil, err
	}
	if err := c.checkPinned(n, to.layout, weights); err != nil {
		return nil, err
	}
	s := c.ownState(0, to.Key)
	if _, hasSubmitted := c.bases().Held(base.TrainedFrom); !hasSubmitted || s == nil {
		if c.pinnedIn(n) == "" || to.layout.AddedSince(c.kit.Federation.Model) != nil { // Otherwise both are the federation's.
			err = c.checkMayReplace(s, to.layout, weights)
		}
		_ = s.Close()
		if err != nil {
			return nil, err
		}
		return c.writeState(ctx, 0, to.Key, weights, nil)
	}
	earlier, err := to.layout.InitialDigest(s)
	if err == nil && earlier != digest {
		err = refusal.New(refusal.BadUpdate, "this bank has already sent a move from other initial weights, with the "+
			"digest %x: start from those again, with one file or seed for all banks", earlier)
	}
	return s, err
}
