package client

// In a model of differences the caller still gives weights. This file turns them into the move that is encrypted.

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/sealedsum/sealedsum/internal/bank/base"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/history"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// moves is the plaintext of a model of differences.
type moves struct {
	*floats
	// The weights were trained from start, and their move is for current. The two differ only if the update is late.
	start, current *base.State
	measure        *base.Moves
	rows           *ckks.Rows
	room           sync.Pool
	// isAgreed says that the weights are the model on which banks have agreed after a restore.
	isAgreed bool
}

// movesOf checks weights against the base that they were trained from. The caller closes the result.
func (b *Bank) movesOf(
	ctx context.Context, n round.Number, key *ckks.Key, from history.Origin, weight uint64, weights *floats,
) (*moves, error) {
	to, begin := shapedKey{key, b.layoutIn(n)}, api.Begin{Key: key.ID(), Weight: weight}
	isAgreed := from.Base == history.NoBase
	if isAgreed {
		restored, err := b.baseOfAgreedModel(ctx, n, key, begin)
		if err != nil {
			return nil, err
		}
		from = history.Origin{Base: restored}
	}
	for repairs := 0; ; repairs++ {
		v := &moves{floats: weights, rows: ckks.NewRows(to.layout), isAgreed: isAgreed}
		err := (&catchUp{Bank: b}).openStates(ctx, v, n, to, from, begin)
		if err == nil && isAgreed && key.Plan().OuterRate > 0 {
			err = v.checkUnmoved()
		}
		if err == nil {
			err = v.checkMoves(to)
		}
		if err == nil {
			err = b.bases().Hold(base.TrainedFrom, v.start.Round)
		}
		if err == nil {
			return v, nil
		}
		v.close()
		if !errors.Is(err, base.ErrDamaged) || repairs == mostRepairs {
			return nil, err
		}
	}
}

// baseOfAgreedModel is for weights that name no base. Only one round takes those: with key holders, the first after
// a restore, to which banks with different histories all send one model. Its move is from the restored round.
// It names a history of its own, so that the key holders let no other update into the same sum.
func (b *Bank) baseOfAgreedModel(
	ctx context.Context, n round.Number, key *ckks.Key, begin api.Begin,
) (round.Number, error) {
	unnamed := refusal.New(refusal.BadUpdate, "this model is sent as differences, so name the round that training "+
		"started from: give --after (after= in Python), with 0 for the initial weights")
	if key.Holders() == nil {
		return 0, unnamed
	}
	info, err := b.cluster.Begin(ctx, n, begin)
	if err != nil {
		return 0, err
	}
	restores, err := b.restoresBefore(ctx, n)
	if err == nil && !(policy.Notices{All: restores}).IsLost(info.Previous+1) {
		return 0, unnamed
	}
	return info.Previous, err
}

func (v *moves) checkUnmoved() error {
	isSame, err := v.start.RoundsTo(v.source)
	if err == nil && !isSame {
		return refusal.New(refusal.BadUpdate, "the outer optimizer would take the steps of this model again: "+
			"have all banks fetch round %d with --restored, and send that", v.start.Round)
	}
	return err
}

func (v *moves) close() { _, _ = v.start.Close(), v.current.Close() }

// signedTag marks a base that was handed over, which must outvote nobody. No file has the outer momentum, so with that
// such a base has no say at all.
func (v *moves) signedTag() round.Hash {
	switch {
	case !v.current.IsHanded:
		return v.current.Tag
	case v.current.HasMomentum:
		return record.AsHanded(round.Hash{})
	}
	return record.AsHanded(v.current.Tag)
}

// origin is what the claim signs: the round that the move is really measured from, and just so much lag that it
// can follow no later round than current's. A node that lies about the latest round can then only keep it out.
func (v *moves) origin(named history.Origin) history.Origin {
	named.Base, named.Lag = v.start.Round, uint64(v.current.Round-v.start.Round)
	return named
}

func (c *catchUp) openStates(
	ctx context.Context, v *moves, n round.Number, key shapedKey, from history.Origin, begin api.Begin,
) error {
	v.start = c.handedState(from.Base, key.Key)
	if v.start == nil {
		v.start = c.ownState(from.Base, key.Key)
	}
	v.current = v.start
	if v.start != nil && from.Base+1 == n {
		return nil
	}
	// If the round takes no update, the caller needs to hear that first.
	info, err := c.cluster.Begin(ctx, n, begin)
	if err != nil {
		return err
	}
	if from.Base >= n {
		return refusal.New(refusal.BadUpdate, "an update for round %d cannot have been trained from round %d; "+
			"name the round that training started from", n, from.Base)
	}
	latest := cmp.Or(info.RevertedTo, info.Previous)
	if info.RevertedTo != 0 && from.Base != latest {
		return record.CheckReverted(n, from.Base, latest)
	}
	if err := c.checkMayBeLate(ctx, key.Key, from, latest); err != nil {
		return err
	}
	stateAfter := func(n round.Number, fresh Source) (*base.State, error) {
		return c.persist(ctx, n, func() (*base.State, error) { return c.stateAfter(ctx, n, key, fresh) })
	}
	if v.start == nil {
		v.start, err = stateAfter(from.Base, nil)
	}
	// A move from any other base would have the lost rounds in it, and those may be in the other banks' base already.
	if refusal.Is(err, refusal.Abandoned) && from.Base > latest {
		refused := refusal.New(refusal.Stale, "the update was trained from round %d, which neither the cluster nor this "+
			"bank has any more; fetch round %d with --restored, and train from that", from.Base, latest)
		refused.LacksBase = true
		return refused
	}
	v.current = v.start
	if err == nil && latest > from.Base {
		v.current, err = stateAfter(latest, v.start)
	}
	return err
}

// checkMayBeLate goes by the signed manifests of the rounds since the base. A move that is in one must not count twice.
func (b *Bank) checkMayBeLate(ctx context.Context, key *ckks.Key, from history.Origin, latest round.Number) error {
	if latest > from.Base && (uint64(latest-from.Base) > from.Lag || key.Holders() != nil) {
		return refusal.New(refusal.Stale, "the update was trained from round %d, and round %d has published; "+
			"fetch the latest round, and train from that", from.Base, latest)
	}
	return b.checkIsInNoRoundSince(ctx, from.Base, latest)
}

func (v *moves) withRoom(count int, use func([]float32) error) error {
	room, _ := v.room.Get().(*[]float32)
	if room == nil || cap(*room) < count {
		room = new(make([]float32, count))
	}
	defer v.room.Put(room)
	return use((*room)[:count])
}

func (v *moves) checkMoves(key shapedKey) error {
	typeOf := func(string) string { return "" }
	if source, isWrapped := v.source.(interruptible); isWrapped {
		if typed, isTyped := source.Source.(Typed); isTyped {
			typeOf = typed.Dtype
		}
	}
	v.measure = base.NewMoves(v.start, key.layout, typeOf)
	v.measure.LargestMoved = key.Plan().LargestMoved()
	if v.clipsMoves {
		v.measure.ClipsTo = float32(key.Plan().Bound)
	}
	guesses := base.NewGuesses(key.layout)
	err := v.scan(key.Plan(), func(weights []float32, first int) error {
		guesses.Note(weights, first)
		return v.withRoom(len(weights), func(moved []float32) error {
			err := v.measure.Of(moved, weights, first)
			v.measure.Note(moved, weights, first)
			return err
		})
	})
	for _, equal := range guesses.Disputed() {
		if guesses.HasVariance(equal) {
			v.rows.Untie(equal...)
		} else {
			v.rows.Dispute(equal...)
		}
	}
	return cmp.Or(err, badUpdate(v.measure.Check(key.Plan().Bound)))
}

func (v *moves) encrypt(e *ckks.Encryptor, dst []byte, first, count int) error {
	return v.withRoom(2*v.each, func(room []float32) error {
		return v.reread(dst, first, count, func(dst []byte, index int, weights []float32) error {
			moved, current := room[:len(weights)], room[v.each:][:len(weights)]
			if err := v.current.ReadValues(current, index*v.each); err != nil {
				return err
			}
			if v.current == v.start {
				copy(moved, current)
				v.measure.From(moved, weights, index*v.each)
			} else if err := v.measure.Of(moved, weights, index*v.each); err != nil {
				return err
			}
			err := e.EncryptMoves(dst, index, v.rows, moved, current)
			if errors.Is(err, ckks.ErrMixedZeros) {
				return badUpdate(err)
			}
			return err
		})
	})
}
