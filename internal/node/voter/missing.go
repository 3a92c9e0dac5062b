package voter

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"
)

// While a voter is missing, the ledger cannot recover from a loss of its quorum
// by restarts, for that takes every voter's log. So a missing voter loses its
// seat long before its node is marked down: a seat is far cheaper to move than
// shards are.
const (
	// deadGrace is for a voter whose host refuses calls. It must copy the log
	// when it restarts in any case.
	deadGrace = 1500 * time.Millisecond
	// silentGrace is for one that may only be cut off, and could still help to
	// form a quorum. So it does not apply in the smallest cluster.
	silentGrace     = 3 * time.Second
	smallestCluster = 3
	// knockWait is how long a move waits for a node that is already missing. An
	// answer that takes up to knockTimeout still counts, at a later look.
	knockWait    = 400 * time.Millisecond
	knockTimeout = 2 * silentGrace
)

// knock is one request for a node's report.
type knock struct {
	sent time.Time
	done chan struct{} // closed when the rest is set

	took   time.Duration
	report report
	err    error
}

func (v *Voter) knock(ctx context.Context, p Peer) *knock {
	k := &knock{sent: time.Now(), done: make(chan struct{})}
	go func() {
		defer close(k.done)
		ctx, cancel := context.WithTimeout(ctx, knockTimeout)
		defer cancel()
		k.report, k.err = v.ask(ctx, p, false)
		k.took = time.Since(k.sent)
	}()
	return k
}

// endsBy waits for the knock's outcome, and reports whether there is one.
func (k *knock) endsBy(deadline time.Time) bool {
	select {
	case <-k.done:
	case <-time.After(time.Until(deadline)):
	}
	select {
	case <-k.done:
		return true
	default:
		return false
	}
}

// refused allows for a proxy, behind which a refusal arrives as a reset.
func (k *knock) refused() bool {
	return errors.Is(k.err, syscall.ECONNREFUSED) || errors.Is(k.err, syscall.ECONNRESET) || errors.Is(k.err, syscall.EPIPE)
}

// knockAll has one knock under way at each other member, and at each node that
// lost its seat by going missing and is not yet marked down.
func (v *Voter) knockAll(ctx context.Context, h *helm, s *situation) map[string]*knock {
	peers := map[string]Peer{}
	for _, seat := range s.seats {
		peers[seat.Name] = seat.peer()
	}
	for _, n := range s.nodes {
		_, seated := peers[n.Name]
		if _, missed := h.missing[n.Name]; seated || missed && !n.Down {
			peers[n.Name] = n.Peer
		}
	}
	delete(peers, s.leader)
	knocks := map[string]*knock{}
	for name, p := range peers {
		if knocks[name] = h.knocks[name]; knocks[name] == nil {
			knocks[name] = v.knock(ctx, p)
		}
	}
	return knocks
}

// look fills in who is live, and marks as down the nodes that have been failing
// to answer.
func (v *Voter) look(ctx context.Context, m *member, h *helm, s *situation) {
	own := report{Name: s.leader}
	_ = m.describe(&own, false) // only reading the log can fail
	s.live = map[string]report{own.Name: own}

	began, knocks := time.Now(), v.knockAll(ctx, h, s)
	missing, refused := map[string]time.Time{}, map[string]bool{}
	var slowest time.Duration
	for name, k := range knocks {
		since, wait := k.sent, surveyTimeout
		if earlier, missed := h.missing[name]; missed {
			since, wait = earlier, knockWait
		}
		if !k.endsBy(began.Add(wait)) {
			missing[name] = since
			continue
		}
		delete(knocks, name)
		if k.err != nil {
			missing[name], refused[name] = since, k.refused()
			continue
		}
		v.learn(k.report.Roster)
		slowest = max(slowest, k.took)
		if k.report.Leader == own.Name && s.seats.index(k.report.Seat) >= 0 {
			s.live[name] = k.report
		}
	}
	h.missing, h.knocks = missing, knocks

	// When those that answer are slow too, the cause is load, and the copy that
	// a new voter needs would only add to it.
	grace := silentGrace + 4*slowest
	s.nodes = slices.Clone(s.nodes)
	for i, n := range s.nodes {
		if since, missed := missing[n.Name]; missed {
			_, seated := s.seats.named(n.Name)
			s.nodes[i].Down = n.Down || !seated || refused[n.Name] && time.Since(since) >= deadGrace ||
				len(s.nodes) > smallestCluster && time.Since(since) >= grace
		}
	}
}
