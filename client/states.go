package client

// This file opens and writes the bank's own states of the base, under the right keys and shapes.

import (
	"context"
	"slices"

	"github.com/sealedsum/sealedsum/internal/bank/base"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

// shapedKey is a round's key, and the layout that goes with it.
type shapedKey struct {
	*ckks.Key
	layout model.Layout
}

func (b *Bank) bases() base.Store { return base.StoreIn(string(b.state)) }

// ownState returns nil unless the bank has the state of round n under this very key.
func (b *Bank) ownState(n round.Number, key *ckks.Key) *base.State {
	return unlocked(b.bases().Open(base.Name{Round: n, Key: key.ID()}), key)
}

// handedState is ownState for the weights that another bank has handed over, until the bank has fetched that round.
func (b *Bank) handedState(n round.Number, key *ckks.Key) *base.State {
	if fetched, isHeld := b.bases().Held(base.Given); isHeld && fetched == n {
		return nil
	}
	return unlocked(b.bases().Open(base.Name{Round: n, Key: key.ID(), IsHanded: true}), key)
}

func unlocked(s *base.State, key *ckks.Key) *base.State {
	if s != nil {
		s.Unlock(key.BaseSecret())
	}
	return s
}

// ownStateAs is ownState that also carries one over from another key. fresh is as for stateAfter.
func (b *Bank) ownStateAs(ctx context.Context, n round.Number, to shapedKey, fresh Source) (*base.State, error) {
	if s := b.ownState(n, to.Key); s != nil {
		return s, nil
	}
	lost, err := b.lostKeysOf(n)
	// Only the round's own key will do. Another may be that of an abandoned round, whose shape lacked some tensors.
	var keys []shapedKey
	for _, key := range b.spoolKeys(n) {
		keys = append(keys, shapedKey{key.Key, b.layoutIn(n)})
	}
	for _, key := range slices.Concat(lost, keys) {
		if s := b.ownState(n, key.Key); s != nil {
			defer s.Close()
			return b.carryOver(ctx, s, key.layout, to, fresh)
		}
	}
	return nil, err
}

// lostKeysOf returns the keys that round n may have had before a restore. An order that is given again makes another.
func (b *Bank) lostKeysOf(n round.Number) (lost []shapedKey, _ error) {
	shapes, err := b.state.LostShapes()
	keys := b.keys()
	for _, shape := range shapes {
		if i := keys.index(shape.BaseKey); shape.From <= n && i >= 0 {
			key, err := keys[i].ForShape(shape.Order, shape.Plan)
			if err != nil {
				continue // The bank has had no state under a plan that it refuses.
			}
			lost = append(lost, shapedKey{key, shape.Layout})
		}
	}
	return lost, err
}

// layoutOfResult is layoutIn for a round that a restore may have lost, with its shape.
func (b *Bank) layoutOfResult(n round.Number) (model.Layout, error) {
	lost, err := b.lostKeysOf(n)
	for _, key := range lost {
		if s := b.ownState(n, key.Key); s != nil {
			return key.layout, s.Close()
		}
	}
	return b.layoutIn(n), err
}

// carryOver seals a state anew, for another key or shape.
func (b *Bank) carryOver(
	ctx context.Context, s *base.State, from model.Layout, to shapedKey, fresh Source,
) (*base.State, error) {
	weights, err := carried(s, from, to.layout, fresh)
	if err != nil {
		return nil, err
	}
	return b.writeState(ctx, s.Round, to.Key, weights, base.Carry(s.Momentum(), from, to.layout, nil))
}

func carried(old Source, from, to model.Layout, fresh Source) (Source, error) {
	weights := base.Carry(old, from, to, fresh)
	if fresh == nil && weights.Fresh != nil {
		return nil, refusal.New(refusal.BadUpdate, "the model's new shape has %s, and this bank does not know the values "+
			"that they start from: give them with 'sealedsum base', or Bank.give_base in Python", model.Some(weights.Fresh))
	}
	return weights, nil
}

// writeState takes a momentum of nil for zeros.
func (b *Bank) writeState(
	ctx context.Context, n round.Number, key *ckks.Key, weights, momentum Source,
) (*base.State, error) {
	weights = interruptible{weights, ctx, b.lifetime}
	return b.commitState(ctx, headerOf(n, key), key, func(d *base.Draft) error { return d.Fill(weights, momentum) })
}

func headerOf(n round.Number, key *ckks.Key) snapshot.Header {
	p := key.Plan()
	return snapshot.Header{
		Round: n, Key: key.ID(), Parameters: int64(p.Parameters), CellValues: int64(p.ValuesPerCiphertext),
		HasMomentum: p.OuterMomentum > 0,
	}
}

func (b *Bank) commitState(
	ctx context.Context, h snapshot.Header, key *ckks.Key, write func(*base.Draft) error,
) (*base.State, error) {
	draft, err := b.bases().Begin(ctx, h, key.BaseSecret())
	if err != nil {
		return nil, err
	}
	defer draft.Close()
	if err := write(draft); err != nil {
		return nil, err
	}
	return draft.Commit()
}
