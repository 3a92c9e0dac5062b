package keeper

// A step cannot be taken back, so a revert needs a snapshot from before its round. A keeper therefore keeps a few of
// the snapshots that newer ones have replaced, for as long as the rounds that lead on from them are retained.
// Those that a pinned round needs it also scrubs, and copies from other nodes.

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// readFormer reports whether the node knows which former snapshots its disk has.
func (k *Keeper) readFormer() bool {
	if k.hasReadFormer {
		return true
	}
	names, err := k.Disk.List(snapshot.FolderName)
	k.hasReadFormer = err == nil
	for _, name := range names {
		if name == snapshot.PinName || slices.ContainsFunc(k.former, func(a *kept) bool { return a.tag.String() == name }) {
			continue
		}
		p, x, err := k.folder().FormerPin(name)
		if err == nil {
			k.former = append(k.former, &kept{pin: p, index: x, tag: p.Tag()})
		} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, snapshot.ErrDamagedPin) {
			k.hasReadFormer = false
		}
	}
	return k.hasReadFormer
}

// retire keeps the snapshot that the node holds, which another is about to replace.
func (k *Keeper) retire(next *kept) error {
	if !k.held.isSound() || k.held.tag == next.tag {
		return nil
	}
	if err := k.folder().PutFormerPin(k.held.pin); err != nil {
		return err
	}
	k.former = append(slices.DeleteFunc(k.former, func(a *kept) bool { return a.tag == k.held.tag }), k.held)
	return nil
}

// thinFormer keeps the oldest and the newest that may still be of use, and those that a pin or a revert needs.
// It reports whether it has let any go.
func (k *Keeper) thinFormer(s *rules.State) bool {
	before := len(k.former)
	k.former = slices.DeleteFunc(k.former, func(a *kept) bool {
		first := max(a.pin.Round, 1)
		return first <= s.Latest && s.Rounds[first] == nil && !s.LacksRecord(first) && !policy.PinsNeed(s.Pins, a.tag)
	})
	slices.SortFunc(k.former, func(a, b *kept) int { return cmp.Compare(a.pin.Round, b.pin.Round) })
	var spare []*kept
	for _, a := range k.former {
		if !policy.PinsNeed(s.Pins, a.tag) {
			spare = append(spare, a)
		}
	}
	if len(spare) > 2 && k.held != nil && k.leadsOn(s, k.held.pin) {
		k.former = slices.DeleteFunc(k.former, func(a *kept) bool { return slices.Contains(spare[1:len(spare)-1], a) })
	}
	return len(k.former) < before
}

// tendFormer deletes those whose rounds have expired since.
func (k *Keeper) tendFormer(s *rules.State) {
	defer k.lock()()
	if k.thinFormer(s) {
		k.removeOthers()
	}
}

// formerWith returns the former snapshot that has a tag, or nil.
func (k *Keeper) formerWith(tag round.Hash) *kept {
	defer k.lock()()
	if i := slices.IndexFunc(k.former, func(a *kept) bool { return a.tag == tag }); i >= 0 {
		return k.former[i]
	}
	return nil
}

// formerLeadsOn reports whether a revert has made the model depend on one of them.
func (k *Keeper) formerLeadsOn(s *rules.State) bool {
	return s.Reverts.IsDiscarded(k.held.pin.Round) &&
		slices.ContainsFunc(k.former, func(a *kept) bool { return k.leadsOn(s, a.pin) })
}

// scrubFormer reads one chunk of each snapshot that a pinned round needs, or all of them, and notes those that have rotted.
func (k *Keeper) scrubFormer(ctx context.Context, pass int, isWhole bool) {
	s, _ := k.Rounds.View.State()
	for _, pin := range s.Pins {
		a := k.formerWith(pin.Snapshot)
		for chunk := 0; a != nil && chunk < a.index.Chunks() && ctx.Err() == nil; chunk++ {
			if isWhole || chunk == pass%a.index.Chunks() {
				_, _ = k.Chunk(a.tag, chunk)
			}
		}
	}
}

// copyPinned gets what this node lacks of the snapshots that pinned rounds need, if any other node has it.
func (k *Keeper) copyPinned(ctx context.Context, s *rules.State) (failures error) {
	for _, pin := range s.Pins {
		tag := pin.Snapshot
		if tag == (round.Hash{}) || k.Held().Has(tag) && !k.hasRotted(tag) {
			continue
		}
		var names []round.NodeName
		for _, node := range s.Nodes {
			names = append(names, node.Name)
		}
		others, err := k.ask(ctx, s, names)
		others = slices.DeleteFunc(others, func(other source) bool { return !other.Has(tag) })
		if len(others) > 0 {
			err = fromAny(ctx, others, func(_ context.Context, other source) error { return k.copyFormer(ctx, tag, other) })
		}
		if errors.Is(err, errRotten) { // It may be lost everywhere, and must not then hold up every drain.
			k.Log.Debug("could not mend the snapshot of a pinned round", "round", pin.Round)
			continue
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

func (k *Keeper) hasRotted(tag round.Hash) bool {
	former := k.formerWith(tag)
	defer k.lock()()
	return former != nil && !former.isSound()
}

func (k *Keeper) copyFormer(ctx context.Context, tag round.Hash, from source) error {
	soon, cancel := context.WithTimeout(ctx, timing.Stall)
	defer cancel()
	p, err := from.conn.BasePin(soon, tag)
	if err != nil {
		return err
	}
	in, err := k.check(soon, p)
	if err != nil {
		return err
	}
	if in.tag != tag {
		return errors.New("it gave another snapshot than it had named")
	}
	unlock := k.lock()
	k.fetching = in
	unlock()
	err = k.fetchChunks(ctx, in, from)
	if err == nil {
		err = k.folder().PutFormerPin(p)
	}
	defer k.lock()()
	if err == nil {
		k.fetching = nil
		k.former = append(slices.DeleteFunc(k.former, func(a *kept) bool { return a.tag == tag }), in)
	}
	return err
}

// fetchChunks goes on past a chunk that the other node cannot give, since a third may have just that one.
func (k *Keeper) fetchChunks(ctx context.Context, in *kept, from source) (lacking error) {
	for chunk := range in.index.Chunks() {
		if _, err := k.folder().Chunk(in.tag, in.index, chunk); err == nil {
			continue
		}
		if 2*int64(in.index.ChunkSize(chunk)) > k.Disk.Free() {
			return errors.New("the disk is too full for the snapshot of a pinned round")
		}
		soon, cancel := context.WithTimeout(ctx, timing.Stall)
		data, err := from.conn.BaseChunk(soon, in.tag, chunk)
		cancel()
		if refusal.Is(err, refusal.NotHeld) || err == nil && !in.index.Has(chunk, data) {
			lacking = errRotten
			continue
		}
		if err == nil {
			err = k.folder().PutChunk(in.tag, chunk, data)
		}
		if err != nil {
			return err
		}
	}
	return lacking
}

var errRotten = errors.New("part of the snapshot of a pinned round has rotted there")

// arePinnedAt reports whether some nodes all have each snapshot that this one keeps for a pinned round.
func (k *Keeper) arePinnedAt(s *rules.State, others []source) bool {
	own := k.Held()
	for _, pin := range s.Pins {
		lacks := func(other source) bool { return !other.Has(pin.Snapshot) }
		if pin.Snapshot != (round.Hash{}) && own.Has(pin.Snapshot) && slices.ContainsFunc(others, lacks) {
			return false
		}
	}
	return true
}
