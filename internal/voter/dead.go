package voter

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"
)

// While a voter's process is dead, the ledger cannot recover from a loss of its
// quorum, for that takes every voter's log. So such a voter loses its seat long
// before its node is marked down. That costs little: it must copy the log when
// it restarts in any case. A silent voter may only be cut off, and could still
// help to form a quorum, so it keeps its seat for longer.
const deadGrace = 1500 * time.Millisecond

// markDead marks as down those nodes of s whose host has been refusing calls.
func (v *Voter) markDead(ctx context.Context, h *helm, s *situation) {
	ctx, cancel := context.WithTimeout(ctx, steerEvery)
	defer cancel()
	s.nodes = slices.Clone(s.nodes)
	refuses := make([]bool, len(s.nodes))
	var asking sync.WaitGroup
	for i, n := range s.nodes {
		_, seated := s.seats.named(n.Name)
		if _, refused := h.refusing[n.Name]; (seated || refused) && !n.Down && !s.isLive(n.Name) {
			asking.Go(func() {
				_, err := v.ask(ctx, n.Peer, false)
				// Behind a proxy, a refusal arrives as a reset. No answer is no news.
				refuses[i] = errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) || (refused && err != nil)
			})
		}
	}
	asking.Wait()
	refusing := map[string]time.Time{}
	for i, n := range s.nodes {
		if !refuses[i] {
			continue
		}
		since, known := h.refusing[n.Name]
		if !known {
			since = time.Now()
		}
		refusing[n.Name], s.nodes[i].Down = since, time.Since(since) >= deadGrace
	}
	h.refusing = refusing
}
