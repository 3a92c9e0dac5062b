package voter

import (
	"context"
	"errors"
	"slices"
	"sync"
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
	// knockTimeout is short, because every move waits for it while a node is silent.
	knockTimeout = 400 * time.Millisecond
)

// look fills in who is live, and marks as down the nodes that have been failing
// to answer.
func (v *Voter) look(ctx context.Context, m *member, h *helm, s *situation) {
	start := time.Now()
	s.live = v.liveMembers(ctx, m, s.seats, h.missing)
	ctx, cancel := context.WithTimeout(ctx, knockTimeout)
	defer cancel()
	s.nodes = slices.Clone(s.nodes)
	errs := make([]error, len(s.nodes))
	var asking sync.WaitGroup
	for i, n := range s.nodes {
		_, seated := s.seats.named(n.Name)
		if _, missed := h.missing[n.Name]; (seated || missed) && !n.Down && !s.isLive(n.Name) {
			asking.Go(func() { _, errs[i] = v.ask(ctx, n.Peer, false) })
		}
	}
	asking.Wait()
	missing := map[string]time.Time{}
	for i, n := range s.nodes {
		if errs[i] == nil {
			continue
		}
		since, known := h.missing[n.Name]
		if !known {
			since = start
		}
		missing[n.Name] = since
		// Behind a proxy, a refusal arrives as a reset.
		dead := errors.Is(errs[i], syscall.ECONNREFUSED) || errors.Is(errs[i], syscall.ECONNRESET) || errors.Is(errs[i], syscall.EPIPE)
		_, seated := s.seats.named(n.Name)
		s.nodes[i].Down = !seated || (dead && time.Since(since) >= deadGrace) ||
			(len(s.nodes) > smallestCluster && time.Since(since) >= silentGrace)
	}
	h.missing = missing
}
