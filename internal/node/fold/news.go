package fold

import (
	"context"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A node has dozens of replicas, and to wake them all for each receipt is dear. So is reading a
// whole sum from memory to add one piece to it. Receipts are therefore folded a few at a time.
const (
	// foldWithin is the longest that a receipt waits for others.
	// journal/runs.md measures the processor time that this helps to save.
	foldWithin = 2 * time.Second
	// Nothing waits once receipted pieces fill one part in so many of the cache. That bounds what is left at the close.
	waitingFraction = 8
	// A replica that has lately lacked a piece folds each receipt at once, since it may have to fetch the next too.
	lackMemory = 10 * time.Second
)

// news tells the replicas when to look at the ledger again.
type news struct {
	mu   sync.Mutex
	next chan struct{}
}

// await returns a channel that the next news closes.
func (n *news) await() <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.next == nil {
		n.next = make(chan struct{})
	}
	return n.next
}

func (n *news) tell() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.next != nil {
		close(n.next)
		n.next = nil
	}
}

// urgency changes with whatever a replica must act on at once: the head, a checkpoint, the mark that
// saves one, or a reported sum.
type urgency struct {
	head, checkpoints     int64
	groups, sums, unsaved int
}

func urgencyOf(state *rules.State) urgency {
	u := urgency{head: state.HeadRevision, groups: len(state.Followed)}
	for id, g := range state.GroupsInView() {
		if state.Saved(id) < g.Checkpoint {
			u.unsaved++
		}
		u.checkpoints += g.CheckpointRevision
		for _, sums := range g.Sums {
			u.sums += len(sums)
		}
	}
	return u
}

// hasEnoughToFold does not count the pieces of uploads that are still under way. A busy node
// always has many of those, and would fold every receipt by itself.
func (s *Service) hasEnoughToFold(told, state *rules.State) bool {
	enough := s.CacheBytes / waitingFraction
	if s.CacheBytes-s.cache.free() < enough {
		return false
	}
	bytes := 0
	for id := range state.GroupsInView() {
		now, _ := state.ReceiptsOf(id)
		before, _ := told.ReceiptsOf(id)
		if r := state.Rounds[id.Round]; r != nil && len(now) > len(before) {
			each, _ := r.BytesAt(s.self)
			bytes += (len(now) - len(before)) * each * round.ActiveReplicas / round.Replicas
		}
	}
	return bytes >= enough
}

// spreadNews passes on each change of the view, at once or within foldWithin.
func (s *Service) spreadNews(ctx context.Context) {
	var told *rules.State
	var dueAt time.Time
	for ctx.Err() == nil {
		state, changed := s.View.State()
		if state != told && dueAt.IsZero() {
			dueAt = time.Now().Add(foldWithin)
		}
		isUrgent := told == nil || urgencyOf(state) != urgencyOf(told) || s.hasEnoughToFold(told, state)
		if state != told && (isUrgent || !time.Now().Before(dueAt)) {
			told, dueAt = state, time.Time{}
			s.news.tell()
		}
		pause := timing.Idle
		if !dueAt.IsZero() {
			pause = time.Until(dueAt)
		}
		clock.Await(ctx, changed, nil, pause)
	}
}
