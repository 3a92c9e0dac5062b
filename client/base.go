package client

// In a model of differences a round has only a step. Its result is that step, taken from the base that most of its
// banks signed. A bank that lacks that base makes it: from its own older one and the rounds since, or from the
// nodes' snapshot. So joining, catching up and repair are all the same path, which this file is.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/base"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/receive"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// catchUp is one attempt to make a state.
type catchUp struct {
	*Bank
	downloaded int64
	kept       []*remote.KeptBase
	silent     int // nodes that did not say what they keep
	hasAsked   bool
	// isChecked says that the state being made will be compared with the tag that an accepted round has pinned.
	isChecked bool
	// wasHanded says that a way has ended at a base that the bank was handed.
	wasHanded bool
}

// errNoBase means that no way leads to a state, at least until another bank has given the nodes a snapshot.
var errNoBase = errors.New("neither this bank nor the nodes have a base that leads to it")

// mostRepairs is how many damaged states one call makes again. A bank has no more.
const mostRepairs = 4

// fetchBase is download for a model of differences.
func (b *Bank) fetchBase(ctx context.Context, p *remote.Publication, key *ckks.Key) (*Aggregate, error) {
	m, c := p.Manifest, &catchUp{Bank: b}
	s, err := c.persist(ctx, m.Round, func() (*base.State, error) {
		s := b.ownState(m.Round, key)
		// If the round has no result, its state is only what the bank has been given since.
		if _, isPinned := m.Pinned(); s != nil && (isPinned || !s.IsSpoiled) {
			defer b.giveSnapshotMeanwhile(ctx, m)()
			return s, s.Verify()
		}
		_ = s.Close()
		return c.resultOf(ctx, p, key)
	})
	if err == nil && s.IsSpoiled {
		err = refusal.New(refusal.VerificationFailed, "the sum of round %d does not decrypt, so all banks leave the base "+
			"as it was: train on, name round %[1]d as the base, and tell the operator", m.Round)
	}
	if err == nil {
		err = b.bases().Hold(base.Given, m.Round)
	}
	if err != nil {
		_ = s.Close()
		return nil, err
	}
	b.bases().Prune()
	a := &Aggregate{Manifest: manifestOf(m, p.Encoded), Bytes: c.downloaded, Source: s, vector: s}
	if b.isStreamed {
		return a, nil
	}
	defer s.Close()
	values := model.Slice[float32](model.NewVector[float32](key.Plan().Parameters))
	a.Values, a.Source, a.vector = values, values, values
	return a, model.Scan(s, len(values), model.BlockValues, values.WriteValues, nil)
}

// persist repeats an attempt at round n's state after damage, and while the other banks may be giving a snapshot.
func (c *catchUp) persist(
	ctx context.Context, n round.Number, attempt func() (*base.State, error),
) (*base.State, error) {
	for repairs, began := 0, time.Now(); ; c.hasAsked = false {
		s, err := attempt()
		if err == nil {
			return s, nil
		}
		_ = s.Close()
		switch {
		case errors.Is(err, base.ErrDamaged) && repairs < mostRepairs:
			repairs++
		case !errors.Is(err, errNoBase):
			return nil, err
		case n == 0 && c.silent < round.ActiveReplicas: // An operator gives them to at least so many.
			return nil, refusal.New(refusal.BadUpdate, "this bank does not have the initial weights, from which its move "+
				"is measured: give them with 'sealedsum base', or Bank.give_base in Python")
		case n > 0 && len(c.kept) > 0 && c.kept[0].Pin.Round > n:
			return nil, refusal.New(refusal.Expired, "round %d is too old: %v; fetch the latest round", n, err)
		case time.Since(began) > c.cluster.Patience || !clock.Sleep(ctx, timing.SlowRetry):
			if n == 0 {
				return nil, refusal.New(refusal.Unavailable, "no node that answers has the initial weights, and %d do not "+
					"answer; try again, or give the weights with 'sealedsum base'", c.silent)
			}
			if c.wasHanded {
				return nil, refusal.New(refusal.Unavailable, "round %d has only a step, and %v; try again once an older "+
					"bank has fetched it, or have that bank hand it over for 'sealedsum base'", n, err)
			}
			return nil, refusal.New(refusal.Unavailable, "round %d has only a step, and %v; try again "+
				"once other banks have fetched a round, since they then give the nodes a snapshot", n, err)
		}
	}
}

// stateAfter returns round n's state under a key. fresh, which may be nil, has any tensors that are new in its shape.
func (c *catchUp) stateAfter(ctx context.Context, n round.Number, to shapedKey, fresh Source) (*base.State, error) {
	s, err := c.ownStateAs(ctx, n, to, fresh)
	if s != nil || err != nil {
		return s, err
	}
	return c.remake(ctx, n, to, fresh)
}

// remake is stateAfter that does not rely on the bank's own state of round n.
func (c *catchUp) remake(ctx context.Context, n round.Number, to shapedKey, fresh Source) (*base.State, error) {
	if n == 0 {
		return c.downloadFirst(ctx, to, fresh)
	}
	s, err := c.replay(ctx, n)
	if err != nil || s.Key == to.ID() {
		return s, err
	}
	defer s.Close()
	return c.carryOver(ctx, s, c.layoutIn(n), to, fresh)
}

// replay fetches a round that the caller has not asked for, with all the same checks.
func (c *catchUp) replay(ctx context.Context, n round.Number) (*base.State, error) {
	_, err := c.cluster.Round(ctx, n)
	if refusal.Is(err, refusal.Expired) {
		return nil, errNoBase
	}
	p, err := c.await(ctx, n, 0)
	if err != nil {
		return nil, err
	}
	key, err := c.accept(ctx, p.Manifest)
	// A round under weaker terms is only a way to a base that a round under the bank's own has pinned.
	if c.isChecked && refusal.Is(err, refusal.Terms) {
		key, err = c.keyOfRound(ctx, p.Manifest)
	}
	if err != nil {
		return nil, c.complain(ctx, n, record.Forged, err)
	}
	s, err := c.resultOf(ctx, p, key)
	if err == nil {
		_, hasOwnUpdate := p.Manifest.Entry(c.cluster.Bank())
		c.state.DropBeliefs(n, hasOwnUpdate)
	}
	return s, err
}

// resultOf makes the state after a round that the bank has accepted.
func (c *catchUp) resultOf(ctx context.Context, p *remote.Publication, key *ckks.Key) (*base.State, error) {
	m := p.Manifest
	if !key.Plan().Differences {
		return nil, refusal.New(refusal.Terms,
			"round %d has whole weights, and a model cannot change its kind; tell the other banks", m.Round)
	}
	start, err := c.startOf(ctx, m, shapedKey{key, c.layoutIn(m.Round)})
	if errors.Is(err, errNoBase) {
		isResult := func(k *remote.KeptBase) bool { return k.Index.Round == m.Round && k.Index.Key == key.ID() }
		return c.downloadState(ctx, key, isResult)
	}
	if err != nil {
		return nil, err
	}
	defer start.Close()
	c.makeRoomAfter(start.Round)
	defer c.bases().Prune(m.Round, start.Round)
	defer c.giveSnapshotMeanwhile(ctx, m)()
	s, err := c.step(ctx, p, key, start)
	if errors.Is(err, sharing.ErrFalseSum) {
		err = fmt.Errorf("%w. If no holder can, have all banks give the last result that they have to "+
			"'sealedsum base --after %d', and train on from that", err, m.Round)
	}
	return s, err
}

// makeRoomAfter lets a bank that has missed rounds catch up in the room that it needs for one.
func (b *Bank) makeRoomAfter(start round.Number) {
	fetched, isHeld := b.bases().Held(base.Given)
	if !isHeld || fetched >= start {
		return
	}
	receipt, _ := b.state.Receipt(fetched)
	// That round has the bank's move, so no other can come from an earlier base.
	if from, isHeld := b.bases().Held(base.TrainedFrom); isHeld && from < fetched && receipt != nil {
		_ = b.bases().Hold(base.TrainedFrom, fetched) // A failure costs only room.
	}
	b.bases().MakeRoom(start)
}

// startOf returns the state from which a round's step is taken.
func (c *catchUp) startOf(ctx context.Context, m *record.Manifest, key shapedKey) (*base.State, error) {
	if _, isPinned := m.Pinned(); !isPinned {
		return c.unpinnedStartOf(ctx, m, key)
	}
	pinned, _ := m.Attested()
	defer func(before bool) { c.isChecked = before }(c.isChecked)
	c.isChecked = true
	hasTag := func(k *remote.KeptBase) bool { return pinned.Is(k.Pin.Tag()) }
	for _, way := range []func() (*base.State, error){
		// After a restore, this may be the state of a lost round.
		func() (*base.State, error) { return c.bases().WithTag(pinned.Is), nil },
		func() (*base.State, error) { return c.ownStateAs(ctx, m.Base(), key, nil) },
		func() (*base.State, error) { return c.downloadState(ctx, key.Key, hasTag) },
		func() (*base.State, error) { return c.remake(ctx, m.Base(), key, nil) },
	} {
		s, err := way()
		if s != nil && pinned.Is(s.Tag) && s.Key == key.ID() {
			s.Unlock(key.BaseSecret())
			return s, nil
		}
		_ = s.Close()
		if err != nil && !isDeadEnd(err) {
			return nil, err
		}
	}
	return nil, errNoBase
}

// isDeadEnd is true if the bank lacks an earlier round, or its key, or a new shape's first values, or its consent.
func isDeadEnd(err error) bool {
	return errors.Is(err, errNoBase) || refusal.Is(err, refusal.WrongKey, refusal.BadUpdate, refusal.Terms, refusal.Expired)
}

// step downloads a round, and moves a state by it.
func (c *catchUp) step(
	ctx context.Context, p *remote.Publication, key *ckks.Key, start *base.State,
) (*base.State, error) {
	s, err := c.stepUnlessSpoiled(ctx, p, key, start)
	if !errors.Is(err, ckks.ErrWrongSum) {
		return s, err
	}
	// Every bank finds that of the same signed bytes. Without a step of zero, one bad upload would end the model.
	header := headerOf(p.Manifest.Round, key)
	header.IsSpoiled = true
	return c.commitState(ctx, header, key, func(d *base.Draft) error { return d.Fill(start, start.Momentum()) })
}

func (c *catchUp) stepUnlessSpoiled(
	ctx context.Context, p *remote.Publication, key *ckks.Key, start *base.State,
) (*base.State, error) {
	layout := c.layoutIn(p.Manifest.Round)
	return c.commitState(ctx, headerOf(p.Manifest.Round, key), key, func(draft *base.Draft) error {
		stepper, rows := base.NewStepper(start, draft, layout, key.Plan()), ckks.NewRows(layout)
		var ofDisk atomic.Pointer[error] // This is no reason to complain of the round.
		var isWrong atomic.Bool
		decrypt := func(d *ckks.Decryptor, steps []float32, index int, shrunk []byte) (ofSum error) {
			err := stepper.Step(index, func(before []float32) ([]float32, error) {
				ofSum = d.DecryptSteps(steps, index, rows, shrunk, before)
				return steps, ofSum
			})
			if errors.Is(ofSum, ckks.ErrWrongSum) {
				isWrong.Store(true)
			} else if err != nil && ofSum == nil {
				ofDisk.Store(&err)
			}
			return ofSum
		}
		got, err := c.receive(ctx, p, key, receive.Places{Decrypt: decrypt})
		c.downloaded += got
		if isWrong.Load() {
			return ckks.ErrWrongSum
		}
		if err := cmp.Or(err, *cmp.Or(ofDisk.Load(), new(error))); err != nil {
			return err
		}
		return stepper.Finish(rows.Signed(), rows.Disputed()...)
	})
}
