package fold

import (
	"context"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// demand connects a replica with the banks that wait for it.
type demand struct {
	// receipts is how many of the group's first receipts they wait for. Service.mu guards it.
	receipts int
	// raised wakes the replica, and stepped those who wait.
	raised  clock.Signal
	stepped news
}

// AwaitCopies has this node get its part of a group's entries, from index from up to to. It returns once that is on
// the disk, the round is over, or ctx ends. It also returns at a checkpoint among them that is not saved, since no
// later one comes until it is.
func (s *Service) AwaitCopies(ctx context.Context, group round.GroupID, from, to int) {
	isSettled := func(id round.GroupShard) bool {
		state, _ := s.View.State()
		r, end := state.Rounds[id.Round], to
		if g, _ := state.Group(group); g.Checkpoint > max(from, state.Saved(group)) {
			end = min(end, g.Checkpoint)
		}
		return id.GroupID != group || r == nil || r.Phase == round.Retired || s.Files.HoldsUpdates(state, id, from, end)
	}
	state, _ := s.View.State()
	r := state.Rounds[group.Round]
	if r == nil {
		return
	}
	missing := slices.DeleteFunc(r.GroupShardsOf(s.self), isSettled)
	for _, id := range missing {
		s.ask(id, to)
	}
	for _, id := range missing {
		for stepped := s.ask(id, to); !isSettled(id) && ctx.Err() == nil; stepped = s.ask(id, to) {
			clock.Await(ctx, stepped, nil, timing.Retry)
		}
	}
}

// ask tells a replica that a bank waits for so many receipts. It returns a channel that closes
// after the replica's next step, or nil if that is not running.
func (s *Service) ask(id round.GroupShard, receipts int) (stepped <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.demands[id]
	if d == nil {
		return nil
	}
	if receipts > d.receipts {
		d.receipts = receipts
		d.raised.Raise()
	}
	return d.stepped.await()
}

// takeDemands lets banks wait for the replica, until stop is called.
func (r *replica) takeDemands() (stop func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.demand.raised, r.demands[r.id] = clock.NewSignal(), &r.demand
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.demands[r.id] == &r.demand { // Its successor may have begun.
			delete(r.demands, r.id)
		}
		r.demand.stepped.tell()
	}
}

// awaited is how many of the group's first receipts banks have waited for.
func (r *replica) awaited() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.demand.receipts
}

// CanRead reads a file, when a worker is free to. One that cannot be read no longer counts as held.
func (s *Service) CanRead(ctx context.Context, f blobs.File) (isSound bool) {
	_ = s.work(ctx, func(buf []byte) []byte { // If ctx has ended, nothing has been read.
		data, err := s.Files.Load(f, buf)
		isSound = err == nil
		if isSound {
			return data
		}
		return buf
	})
	return isSound
}
