package client

// This file has the calls that only a model of differences needs.

import (
	"cmp"
	"context"
	"errors"

	"github.com/sealedsum/sealedsum/internal/bank/base"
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
//   - the result of a round from before the bank's first key, which another bank has handed over.
//
// All banks must give the same values. One that does not is named in [Manifest.Bases], and then takes the others'.
// A second call replaces what the first gave, or is refused if the bank has sent a move from that.
func (b *Bank) GiveBase(ctx context.Context, u Update) error {
	if err := b.PrepareFor(ctx, u.Round); err != nil && !errors.Is(err, ErrRoundNotOpen) {
		return err
	}
	_, err := call(ctx, b, func(ctx context.Context) (any, error) {
		s, err := b.giveBase(ctx, round.Number(u.Round), round.Number(u.Base), u)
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
	case !key.Plan().Differences:
		return nil, refusal.New(refusal.BadRequest, "this model is sent as whole weights, and needs no base: just submit")
	case after >= n || u.Source == nil:
		return nil, refusal.New(refusal.BadRequest, "give the weights of a round before round %d, or the initial ones", n)
	}
	to := shapedKey{key, b.layoutIn(n)}
	if err := to.layout.CheckVector(u.Parameters, false); err != nil {
		return nil, badUpdate(err)
	}
	c := b.newCatchUp()
	for {
		give := c.goOnFrom
		if after == 0 {
			give = c.beginFrom
		}
		s, err := give(ctx, gift{n, after, to, u.Source})
		if !c.mayRepair(err) {
			return s, err
		}
		_ = s.Close()
	}
}

// gift is the weights that the bank will train from for a round, as the result of an earlier one.
type gift struct {
	round, after round.Number
	key          shapedKey
	weights      Source
}

// goOnFrom makes the state that follows a round, with whatever the bank can have only from the gift.
func (c *catchUp) goOnFrom(ctx context.Context, g gift) (*base.State, error) {
	var last error
	stateAfter := func(n round.Number) (*base.State, error) {
		return c.persist(ctx, n, func() (s *base.State, _ error) {
			s, last = c.stateAfter(ctx, n, g.key, g.weights)
			return s, last
		})
	}
	if s := c.handedState(g.after, g.key.Key); s != nil {
		return c.replace(ctx, g, s, g.weights)
	}
	s, err := stateAfter(g.after)
	if err == nil && s.IsSpoiled { // An earlier gift may have made it.
		again, why := c.replay(ctx, g.after)
		_ = again.Close()
		if lacking, isLacking := errors.AsType[*noCommonBase](why); isLacking {
			return c.replace(ctx, g, s, c.withAddedSince(lacking.since, s, g))
		}
	}
	if lacking, isLacking := errors.AsType[*noCommonBase](err); isLacking {
		weights, momentum := g.weights, Source(nil)
		if lacking.since > 0 {
			before, err := stateAfter(lacking.since)
			if err != nil {
				return nil, err
			}
			defer before.Close()
			weights, momentum = c.withAddedSince(lacking.since, before, g), before.Momentum()
		}
		header := headerOf(g.after, g.key.Key)
		header.IsSpoiled = true
		return c.commitState(ctx, header, g.key.Key, func(d *base.Draft) error { return d.Fill(weights, momentum) })
	}
	switch {
	case refusal.Is(err, refusal.WrongKey) || refusal.Is(err, refusal.Unavailable) && errors.Is(last, errNoBase):
		return c.commitState(ctx, headerOf(g.after, g.key.Key), g.key.Key, func(d *base.Draft) error {
			d.IsHanded = true
			return d.Fill(interruptible{g.weights, ctx, c.lifetime}, nil)
		})
	case err != nil:
		return nil, err
	case !g.key.layout.Equal(c.layoutIn(g.after)):
		return c.replace(ctx, g, s, c.withAddedSince(g.after, s, g))
	}
	if isSame, err := base.Matches(s, g.weights, int(s.Parameters)); !isSame {
		return s, cmp.Or[error](err, refusal.New(refusal.BadUpdate, "these weights are not the result of round %d, and "+
			"round %d has the same shape: fetch that result, and train from it", g.after, g.round))
	}
	return s, nil
}

// withAddedSince returns a state's weights, with the gift's values for each tensor that round n's result lacks.
func (c *catchUp) withAddedSince(n round.Number, s *base.State, g gift) Source {
	if n == 0 {
		return g.weights
	}
	return base.Replace(s, g.key.layout, g.key.layout.AddedSince(c.layoutIn(n)), g.weights)
}

// replace gives a state other weights, unless it has those already, or the bank may have sent a move from it.
func (c *catchUp) replace(ctx context.Context, g gift, s *base.State, weights Source) (*base.State, error) {
	if isSame, err := base.Matches(s, weights, int(s.Parameters)); isSame || err != nil {
		return s, err
	}
	signed, err := c.state.SignedTerms(g.round)
	result, errOfResult := c.state.Result(g.round)
	if err := cmp.Or(err, errOfResult); err != nil {
		return s, err
	}
	// A handed base is in no tag, so once its round has published, nothing rests on it.
	if signed != nil && (!s.IsHanded || result == nil) {
		return s, refusal.New(refusal.BadUpdate, "this bank has already sent round %d a move from other weights: keep "+
			"to those, or if that round was abandoned, name the open one with --round", g.round)
	}
	defer s.Close()
	return c.commitState(ctx, s.Header, g.key.Key, func(d *base.Draft) error {
		defer s.Close() // Windows replaces no file that is open.
		d.IsHanded = s.IsHanded
		return d.Fill(interruptible{weights, ctx, c.lifetime}, s.Momentum())
	})
}

func (c *catchUp) beginFrom(ctx context.Context, g gift) (*base.State, error) {
	to, weights := g.key, g.weights
	digest, err := to.layout.InitialDigest(weights)
	if errors.Is(err, model.ErrNaN) {
		return nil, badUpdate(err)
	} else if err != nil {
		return nil, err
	}
	if pinned := c.InitialDigestIn(uint64(g.round)); pinned != "" && pinned != round.Hash(digest).String() {
		return nil, refusal.New(refusal.BadUpdate, "the initial weights have the digest %x, and the model must start "+
			"from %s: give the federation's file", digest, pinned)
	}
	if _, hasSubmitted, err := c.bases().Held(base.TrainedFrom); !hasSubmitted && err == nil {
		return c.writeState(ctx, 0, to.Key, weights, nil)
	}
	s := c.ownState(0, to.Key)
	if s == nil && c.unread != nil && c.InitialDigestIn(uint64(g.round)) == "" {
		return nil, c.unread
	} else if s == nil {
		return c.writeState(ctx, 0, to.Key, weights, nil)
	}
	earlier, err := to.layout.InitialDigest(s)
	if err == nil && earlier != digest {
		err = refusal.New(refusal.BadUpdate, "this bank has already sent a move from other initial weights, with the "+
			"digest %x: start from those again, with one file or seed for all banks", earlier)
	}
	return s, err
}
