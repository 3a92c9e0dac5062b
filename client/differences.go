package client

// This file has the calls that only a model of differences needs.

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"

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
	if after == 0 {
		return b.beginFrom(ctx, n, to, u.Source)
	}
	c := &catchUp{Bank: b}
	s, err := c.persist(ctx, after, func() (*base.State, error) { return c.stateAfter(ctx, after, to, u.Source) })
	if refusal.Is(err, refusal.WrongKey) {
		return b.writeState(ctx, after, key, u.Source, nil)
	}
	if err != nil || to.layout.AddedSince(b.layoutIn(after)) == nil {
		return s, err
	}
	return b.replaceAdded(ctx, s, to, u.Source)
}

// replaceAdded gives a state the caller's values for the tensors that a new shape has added, if it has others.
func (b *Bank) replaceAdded(ctx context.Context, s *base.State, to shapedKey, given Source) (*base.State, error) {
	from := b.layoutIn(s.Round)
	wanted := base.Carry(base.Carry(s, to.layout, from, nil), from, to.layout, given)
	var differs atomic.Bool
	err := model.Scan(wanted, to.layout.Parameters(), model.BlockValues, func(values []float32, first int) error {
		held := make([]float32, len(values))
		err := s.ReadValues(held, first)
		differs.CompareAndSwap(false, !bytes.Equal(model.Memory(held), model.Memory(values)))
		return err
	}, nil)
	if err != nil || !differs.Load() {
		return s, err
	}
	if trainedFrom, isHeld := b.bases().Held(base.TrainedFrom); isHeld && trainedFrom == s.Round {
		return s, refusal.New(refusal.BadUpdate, "this bank has already sent a move from other first values of %s: "+
			"train from those again", model.Some(wanted.Fresh))
	}
	defer s.Close()
	return b.writeState(ctx, s.Round, to.Key, wanted, s.Momentum())
}

func (b *Bank) beginFrom(ctx context.Context, n round.Number, to shapedKey, weights Source) (*base.State, error) {
	digest, err := to.layout.InitialDigest(weights)
	if errors.Is(err, model.ErrNaN) {
		return nil, badUpdate(err)
	} else if err != nil {
		return nil, err
	}
	if pinned := b.InitialDigestIn(uint64(n)); pinned != "" && pinned != round.Hash(digest).String() {
		return nil, refusal.New(refusal.BadUpdate, "the initial weights have the digest %x, and the model must start "+
			"from %s: give the federation's file", digest, pinned)
	}
	if _, hasSubmitted := b.bases().Held(base.TrainedFrom); !hasSubmitted {
		return b.writeState(ctx, 0, to.Key, weights, nil)
	}
	s := b.ownState(0, to.Key)
	if s == nil {
		return b.writeState(ctx, 0, to.Key, weights, nil)
	}
	earlier, err := to.layout.InitialDigest(s)
	if err == nil && earlier != digest {
		err = refusal.New(refusal.BadUpdate, "this bank has already sent a move from other initial weights, with the "+
			"digest %x: start from those again, with one file or seed for all banks", earlier)
	}
	return s, err
}
