package copies

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// An entry is saved by the node at which its bank waits. If that makes no progress, the other nodes try in turn.
var saveTurns = peers.Turns{Length: timing.Retry, Most: 8}

// AwaitSaved returns the view once an entry that has been committed is no longer pending in it, or ctx ends.
func (s *Service) AwaitSaved(ctx context.Context, committed *record.Receipt) *rules.State {
	for {
		state, changed := s.View.State()
		entry, _ := state.ReceiptOf(committed.Round, committed.Bank)
		_, refused := state.OpenTo(committed.Round, committed.Bank)
		if isOnItsWay := refused == nil; !isOnItsWay && !state.IsPending(entry) || ctx.Err() != nil {
			return state
		}
		if last := s.awaited.Load(); entry != nil && (last == nil || isAfter(entry, last)) {
			s.awaited.CompareAndSwap(last, entry)
			s.isAwaited.Raise()
		}
		clock.Await(ctx, changed, nil, timing.Idle)
	}
}

func isAfter(a, b *record.Receipt) bool { return a.Revision > b.Revision }

// saveEntries moves the marks of the groups that this node follows.
func (s *Service) saveEntries(ctx context.Context) {
	var waitingSince map[*record.Receipt]time.Time // for the first pending entry of each group
	for ctx.Err() == nil {
		state, changed := s.View.State()
		pause, since := timing.Idle, map[*record.Receipt]time.Time{}
		isSameGroup := func(a, b *record.Receipt) bool { return a.Group == b.Group }
		for _, first := range slices.CompactFunc(pendingOf(state), isSameGroup) {
			since[first] = cmp.Or(waitingSince[first], time.Now())
			left := timing.SlowRetry + saveTurns.Wait(state.Nodes, s.View.Self.Name) - time.Since(since[first])
			if awaited := s.awaited.Load(); left <= 0 || awaited != nil && !isAfter(first, awaited) {
				began := time.Now()
				if !s.save(ctx, state, first.GroupID()) {
					// The answers may only have missed each other. If they keep failing at once, ask less often.
					clock.Sleep(ctx, min(timing.QuickRetry/5+time.Since(since[first])/4, timing.SlowRetry)-time.Since(began))
				}
				left = 0
			}
			pause = min(pause, left)
		}
		if waitingSince = since; pause > 0 {
			clock.Await(ctx, changed, s.isAwaited, pause)
		}
	}
}

// save asks a group's replicas once, and reports whether the view has moved on since: by a mark, or by a new head.
func (s *Service) save(ctx context.Context, asked *rules.State, id round.GroupID) bool {
	r := asked.Rounds[id.Round]
	q := api.CoverQuestion{Group: id.Group, Strikes: len(r.Struck), Saved: asked.Saved(id)}
	q.Entries = q.Saved + len(asked.PendingIn(id))
	hasMovedOn := func(state *rules.State) bool {
		return state.HeadRevision != asked.HeadRevision || state.Saved(id) > q.Saved
	}
	// No call is cut short when this returns, since that would cost its connection.
	replicas := nodesOf(asked, r.Groups[id.Group])
	answers := make(chan rules.Coverage, len(replicas))
	for _, node := range replicas {
		go func() { answers <- s.coverageOf(ctx, node, id.Round, q) }()
	}
	var words []rules.Coverage
	for state, changed := s.View.State(); len(words) < len(replicas); state, changed = s.View.State() {
		if state.HeadRevision != asked.HeadRevision || state.Saved(id) >= q.Entries {
			return true
		}
		if len(words) >= round.AcksNeeded && state.Save(id, q.Strikes, words) != nil {
			break
		}
		select {
		case word := <-answers:
			words = append(words, word)
		case <-changed:
		}
	}
	change, _ := s.View.Attempt(ctx, "mark entries as saved", func(state *rules.State) (*rules.Change, error) {
		return state.Save(id, q.Strikes, words), nil
	})
	// Until the view shows the mark, another would only fail on its guard.
	for until := time.Now().Add(timing.SlowRetry); ; {
		state, changed := s.View.State()
		if change == nil || hasMovedOn(state) || time.Now().After(until) || ctx.Err() != nil {
			return hasMovedOn(state)
		}
		clock.Await(ctx, changed, nil, timing.SlowRetry)
	}
}

// coverageOf is empty for a node that gives no answer.
func (s *Service) coverageOf(ctx context.Context, node round.Node, n round.Number, q api.CoverQuestion) rules.Coverage {
	ctx, cancel := context.WithTimeout(ctx, answerWithin+timing.ProbeTimeout)
	defer cancel()
	var answer *api.Covered
	var err error
	if node.Name == s.View.Self.Name {
		answer, err = s.Covered(ctx, n, q)
	} else {
		answer, err = s.Peers.Covered(ctx, node, n, q)
	}
	if err != nil {
		return rules.Coverage{}
	}
	return rules.Coverage{Node: node.Name, Incarnation: answer.Incarnation, Covers: answer.Covers}
}

// Covered says what this disk has of a group's pending entries. It first sets out to get the rest, and waits a little.
func (s *Service) Covered(ctx context.Context, n round.Number, q api.CoverQuestion) (*api.Covered, error) {
	if _, err := s.View.Current(); err != nil {
		return nil, err
	}
	if q.Saved < 0 || q.Saved >= q.Entries {
		return nil, refusal.New(refusal.BadRequest, "%d of %d entries leave none pending", q.Saved, q.Entries)
	}
	s.View.Ledger.Activity().Note() // An idle node's view may be too old.
	id, answer := round.GroupID{Round: n, Group: q.Group}, &api.Covered{Incarnation: s.View.Incarnation()}
	s.awaitPending(ctx, id, q)
	state, _ := s.View.State()
	r := state.Rounds[n]
	if r == nil || len(r.Struck) != q.Strikes || !state.Follows(q.Group) {
		return answer, nil
	}
	for shard := range r.Shards() {
		answer.Covers = append(answer.Covers, s.Blobs.Covers(state, round.GroupShard{GroupID: id, Shard: shard}, q.Saved)...)
	}
	if len(answer.Covers) > 0 {
		c := answer.Covers[0]
		if !s.canRead(ctx, s.Blobs.FileOfUpdate(state, round.GroupShard{GroupID: id, Shard: c.Shard}, c.Most-1)) {
			answer.Covers = nil
		}
	}
	return answer, nil
}

func (s *Service) awaitPending(ctx context.Context, id round.GroupID, q api.CoverQuestion) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	for ctx.Err() == nil {
		state, changed := s.View.State()
		r := state.Rounds[id.Round]
		if r == nil && id.Round <= state.Newest || r != nil && (r.Phase != round.Open || len(r.Struck) > q.Strikes) {
			return
		}
		if receipts, _ := state.ReceiptsOf(id); r != nil && len(r.Struck) == q.Strikes && len(receipts) >= q.Entries {
			s.Fold.AwaitCopies(ctx, id, q.Saved, q.Entries)
			return
		}
		clock.Await(ctx, changed, nil, answerWithin) // The entries are on their way to this view.
	}
}
