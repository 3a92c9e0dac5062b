package keeper

// A step cannot be taken back, so a retained round needs a snapshot from before it. A keeper therefore keeps those that
// newer ones have replaced for as long as [snapshot.Course.Needs] names them, and looks after them like the newest.

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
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
			k.relyOn(p)
		} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, snapshot.ErrDamagedPin) {
			k.hasReadFormer = false
		}
	}
	return k.hasReadFormer
}

// retire keeps the snapshot that the node holds, which another is about to replace. If it is damaged, it gets mended.
func (k *Keeper) retire(next *kept) error {
	if k.held == nil || k.held.tag == next.tag {
		return nil
	}
	if err := k.folder().PutFormerPin(k.held.pin); err != nil {
		return err
	}
	k.former = append(slices.DeleteFunc(k.former, func(a *kept) bool { return a.tag == k.held.tag }), k.held)
	return nil
}

// neededIn returns whether a snapshot adds to those that this disk has whole. The caller has the turn.
func (k *Keeper) neededIn(s *rules.State) func(*kept) bool {
	sound := k.sound()
	needs, isViewWhole := k.needs(s, sound...), s.Unreadable == nil && s.LackedRecord() == 0
	return func(a *kept) bool {
		switch {
		case a.pin.Round > s.Latest || !isViewWhole: // The view may lack what needs it.
			return true
		case k.relied[a.tag]:
			return k.needs(s, a.pin).Keeps(a.pin)
		case a.isSound():
			return needs.Keeps(a.pin)
		}
		return k.needs(s, append(slices.Clone(sound), a.pin)...).Keeps(a.pin)
	}
}

func (k *Keeper) relyOn(snapshots ...*snapshot.Pin) {
	if k.relied == nil {
		k.relied = map[round.Hash]bool{}
	}
	for _, p := range snapshots {
		k.relied[p.Tag()] = true
	}
}

// thinFormer lets go of those that are not needed, and reports whether there were any.
func (k *Keeper) thinFormer(s *rules.State) bool {
	before := len(k.former)
	k.former = slices.DeleteFunc(k.former, func(a *kept) bool { return k.held != nil && k.held.tag == a.tag })
	isNeeded := k.neededIn(s)
	k.former = slices.DeleteFunc(k.former, func(a *kept) bool { return !isNeeded(a) })
	slices.SortStableFunc(k.former, func(a, b *kept) int { return cmp.Compare(a.pin.Round, b.pin.Round) })
	maps.DeleteFunc(k.relied, func(tag round.Hash, _ bool) bool {
		return !slices.ContainsFunc(append(k.all(), k.former...), func(a *kept) bool { return a.tag == tag })
	})
	return len(k.former) < before
}

// tendFormer deletes those whose rounds have expired since.
func (k *Keeper) tendFormer(s *rules.State) {
	defer k.lock()()
	if k.thinFormer(s) {
		k.removeOthers()
	}
}

func (k *Keeper) formers() []*kept {
	defer k.lock()()
	return slices.Clone(k.former)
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
		slices.ContainsFunc(k.former, func(a *kept) bool { return a.isSound() && k.leadsOn(s, a.pin) })
}

// scrubFormerPins writes the pin of each whole one that a restart would not find, and reports whether all are in place.
func (k *Keeper) scrubFormerPins() bool {
	defer k.lock()()
	arePinned := k.hasReadFormer
	for _, a := range k.former {
		p, _, err := k.folder().FormerPin(a.tag.String())
		if a.isSound() && (err != nil || p.Tag() != a.tag) && k.folder().PutFormerPin(a.pin) != nil {
			arePinned = false
		}
	}
	return arePinned
}

// copyFormer gets what this node lacks of the needed snapshots that other nodes have, beside its newest.
// What none of them has is no failure, since waiting would not bring it back.
func (k *Keeper) copyFormer(ctx context.Context, others []source) (failures error) {
	for _, other := range others {
		for _, tag := range other.Tags() {
			// copyBest gets a newer one.
			if own := k.Held(); own.CopyOf(tag).Tag != tag && (tag != other.Tag || other.Round <= own.Round) {
				failures = errors.Join(failures, k.adopt(ctx, tag, other, others))
			}
		}
	}
	for _, a := range k.formers() {
		if len(k.lacking(a)) > 0 && k.formerWith(a.tag) == a {
			failures = errors.Join(failures, k.mend(ctx, a, others))
			s, _ := k.Rounds.View.State()
			k.tendFormer(s) // It may have made a later one needless.
		}
	}
	k.lacksFormer.Store(failures != nil)
	return failures
}

// adopt lists another node's snapshot among this one's former ones, with every chunk lacking, if it is needed.
func (k *Keeper) adopt(ctx context.Context, tag round.Hash, from source, others []source) error {
	var copies []*api.HeldBase
	for _, other := range having(others, tag) {
		copies = append(copies, other.CopyOf(tag))
	}
	if !api.MakeAWhole(copies) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Stall)
	defer cancel()
	p, err := from.conn.BasePin(ctx, tag)
	if refusal.Is(err, refusal.NotHeld) { // It has just let that go.
		return nil
	} else if err != nil {
		return err
	}
	in, err := k.check(ctx, p)
	if refusal.Is(err, refusal.BadRequest, refusal.Abandoned) { // No round pins it, so no bank would take it.
		return nil
	} else if err != nil {
		return err
	}
	if in.tag != tag {
		return errors.New("it gave another snapshot than it had named")
	}
	for chunk := range in.index.Chunks() {
		in.lacking = append(in.lacking, chunk)
	}
	s, _ := k.Rounds.View.State()
	defer k.lock()()
	k.former = append(k.former, in)
	k.thinFormer(s)
	return nil
}

func having(others []source, tag round.Hash) []source {
	return slices.DeleteFunc(slices.Clone(others), func(other source) bool { return other.CopyOf(tag).Tag != tag })
}

// mend goes on past a chunk that no node gives, since those that it gets may complete another node's copy.
func (k *Keeper) mend(ctx context.Context, a *kept, others []source) error {
	lacking, from := k.lacking(a), having(others, a.tag)
	for i, chunk := range lacking {
		mayHave := func(other source) bool { return !slices.Contains(other.CopyOf(a.tag).Rotten, chunk) }
		if !slices.ContainsFunc(from, mayHave) {
			continue
		}
		k.lacksFormer.Store(true)
		if 2*int64(len(lacking)-i)*int64(a.index.ChunkSize(0)) > k.Disk.Free() { // The rounds need the disk more.
			return errors.New("the disk is too full for an older snapshot of the base")
		}
		if err := k.copyChunk(ctx, a, chunk, from); err != nil {
			return err
		}
	}
	if !k.scrubFormerPins() {
		return errors.New("the pin of an older snapshot of the base cannot be written")
	}
	return nil
}

// copyChunk does not fail if every node answers that it lacks the chunk.
func (k *Keeper) copyChunk(ctx context.Context, a *kept, chunk int, from []source) error {
	var data []byte
	isInDoubt := false
	err := fromAny(ctx, from, func(ctx context.Context, other source) (err error) {
		data, err = other.conn.BaseChunk(ctx, a.tag, chunk)
		isInDoubt = isInDoubt || err != nil && !refusal.Is(err, refusal.NotHeld)
		if err == nil && !a.index.Has(chunk, data) {
			return errors.New("it gave another chunk than the snapshot names")
		}
		return err
	})
	if err != nil && !isInDoubt {
		return nil
	} else if err != nil {
		return err
	}
	err = k.folder().PutChunk(a.tag, chunk, data)
	defer k.lock()()
	if !slices.Contains(k.former, a) { // Its other chunks may be gone.
		k.removeOthers()
	} else if err == nil {
		a.gain(chunk)
	}
	return err
}
