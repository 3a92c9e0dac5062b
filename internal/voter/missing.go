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
)

// markMissing marks as down those nodes of s that have been failing to answer.
func (v *Voter) markMissing(ctx context.Context, h *helm, s *situation) {
	ctx, cancel := context.WithTimeout(ctx, steerEvery)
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
			since = time.Now()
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
