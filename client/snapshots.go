package client

// This file takes the nodes' snapshot of the base, and keeps that new enough for the retained rounds to lead on from.

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/bank/base"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

func (c *catchUp) findKept(ctx context.Context, isWanted func(*remote.KeptBase) bool) (_ *remote.KeptBase, err error) {
	if !c.hasAsked {
		c.kept, c.silent, err = c.cluster.KeptBases(ctx)
		if err != nil {
			return nil, err
		}
		c.hasAsked = true
	}
	if i := slices.IndexFunc(c.kept, isWanted); i >= 0 {
		return c.kept[i], nil
	}
	return nil, errNoBase
}

func (c *catchUp) read(ctx context.Context, k *remote.KeptBase, take func(chunk int, data []byte) error) error {
	err := c.cluster.ReadBase(ctx, k, nil, take)
	if errors.Is(err, remote.ErrBaseGone) {
		return errNoBase
	}
	c.downloaded += k.Index.Bytes
	return err
}

// downloadState makes a snapshot the bank's own state.
func (c *catchUp) downloadState(
	ctx context.Context, key *ckks.Key, isWanted func(*remote.KeptBase) bool,
) (*base.State, error) {
	k, err := c.findKept(ctx, isWanted)
	if err != nil {
		return nil, err
	}
	header := headerOf(k.Index.Round, key)
	header.IsSpoiled, header.Bytes = k.Index.IsSpoiled, k.Index.Bytes
	if header != k.Index.Header {
		return nil, errNoBase
	}
	return c.commitState(ctx, header, key, func(d *base.Draft) error { return c.read(ctx, k, d.PutChunk) })
}

// downloadFirst takes the sealed initial weights that the nodes may have, if the model's digest names them.
func (c *catchUp) downloadFirst(ctx context.Context, to shapedKey, fresh Source) (*base.State, error) {
	first := c.kit.Federation.Model
	key, err := c.uploadKey(1)
	if err != nil || key.Plan().Parameters != first.Parameters() || c.kit.Federation.InitialDigest == (round.Hash{}) {
		return nil, errNoBase
	}
	header := headerOf(0, key)
	k, err := c.findKept(ctx, func(k *remote.KeptBase) bool { return k.Pin.Round == 0 && k.Index.Key == key.ID() })
	if err != nil {
		return nil, err
	}
	s, err := c.commitState(ctx, header, key, func(d *base.Draft) error {
		if k.Index.Header != d.Header {
			return errNoBase
		}
		if err := c.read(ctx, k, d.PutChunk); err != nil {
			return err
		}
		if err := d.Distrust(); err != nil { // The digest covers neither the momentum nor the nonces.
			return err
		}
		if digest, err := first.InitialDigest(d); err != nil || digest != c.kit.Federation.InitialDigest {
			return refusal.New(refusal.VerificationFailed, "the initial weights at the nodes do not have the model's "+
				"digest; tell the operator, or give the right ones with 'sealedsum base'")
		}
		return nil
	})
	if err != nil || s.Key == to.ID() {
		return s, err
	}
	defer s.Close()
	return c.carryOver(ctx, s, first, to, fresh)
}

// In each round so many banks ask whether a snapshot is needed. The first few share the work once it is due,
// and the others join in only once it is overdue.
const banksThatAsk, banksThatGive = 8, 4

// giveSnapshotMeanwhile uses the bank's uplink while it downloads.
func (b *Bank) giveSnapshotMeanwhile(ctx context.Context, m *record.Manifest) (wait func()) {
	var giving sync.WaitGroup
	giving.Go(func() { b.giveSnapshot(ctx, m) })
	return giving.Wait
}

// giveSnapshot gives one keeper the state that a round has pinned, if that wants it and it is this bank's turn.
// If that keeper had nothing to fall back on, a second is given it too, so that it is never on one disk only.
// A failure costs nothing yet, since other banks ask another keeper after the next round.
func (b *Bank) giveSnapshot(ctx context.Context, m *record.Manifest) {
	attested, isAttested := m.Attested()
	if !isAttested {
		return
	}
	place, lot := slices.Index(attested.Banks, b.cluster.Bank()), int(attested.Tag[0])<<8|int(attested.Tag[1])
	turn := (place + lot) % len(attested.Banks)
	_, isPinned := m.Pinned()
	if !isPinned { // Newcomers wait for it, and few banks have signed it, so any bank that has it gives it.
		place, turn = 0, 0
	}
	s := b.attestedState(m)
	defer s.Close()
	if place < 0 || turn >= banksThatAsk || s == nil {
		return
	}
	keepers, _ := b.cluster.BaseKeepers(ctx)
	given := 0
	for i := range keepers {
		keeper := keepers[(uint64(m.Round)+uint64(i))%uint64(len(keepers))]
		held, err := b.cluster.HeldBaseAt(ctx, keeper)
		if err != nil {
			continue
		}
		// No rounds lead to the state of a round that a restore has lost, and no bank takes unpinned initial weights.
		// Nor do they lead to weights that were given in place of a round with a false sum.
		isUseless := s.Round != m.Base() || s.IsSpoiled ||
			held.Round == 0 && b.kit.Federation.InitialDigest == round.Hash{}
		isDue := held.IsDue || !isPinned || b.hasPinnedNothing(held.Round)
		isWanted := isUseless || held.IsOverdue || isDue && turn < banksThatGive
		if !isWanted || held.Round >= m.Round && held.IsSound() {
			return
		}
		if b.cluster.GiveBase(ctx, keeper, &snapshot.Pin{Index: s.Encode(), Round: m.Round}, s.Chunk) != nil {
			continue
		}
		given++
		if !held.IsLost && !isUseless || given == round.ActiveReplicas {
			return
		}
	}
}

// hasPinnedNothing goes by the bank's own copy of round n's manifest, and is false without one.
func (b *Bank) hasPinnedNothing(n round.Number) bool {
	m, _ := b.state.Manifest(n)
	if m == nil {
		return false
	}
	_, isPinned := m.Pinned()
	return !isPinned
}

// giveSnapshotEarly is for the first round under a new key, whose newcomers can have the outer momentum from no file.
// If it fails, they wait until an older bank has fetched that round.
func (b *Bank) giveSnapshotEarly(ctx context.Context, n round.Number, s *base.State) {
	if !s.HasMomentum || s.IsHanded {
		return
	}
	before, _ := b.state.Manifest(s.Round)
	if before == nil || b.baseKeyID(s.Round, before.Key.ID) == b.baseKeyID(n, s.Key) {
		return
	}
	keepers, _ := b.cluster.BaseKeepers(ctx)
	pin := &snapshot.Pin{Index: s.Encode(), Round: n, IsEarly: true}
	for _, keeper := range keepers {
		_, err := b.cluster.HeldBaseAt(ctx, keeper) // This gives up sooner on one that is silent.
		if err == nil && b.cluster.GiveBase(ctx, keeper, pin, s.Chunk) == nil {
			return
		}
	}
}
