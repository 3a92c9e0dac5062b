package etcdconn

import (
	"context"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	probeEvery = 250 * time.Millisecond
	// quietProbeEvery applies while there are only routine calls, and those are answered promptly.
	// journal/idle-nodes.md measures what it saves.
	quietProbeEvery = 30 * time.Second
	// shortestLead is the least by which another member must beat the current one.
	// Like probeEvery, it was halved to find a new leader sooner (journal/ledger-failover.md).
	shortestLead = 500 * time.Millisecond
	// headStart favours the current member when all are probed at once.
	headStart = timing.QuickRetry
	// switchEvery is how often a connection may leave a member that answers
	// probes, either for its preferred one or because calls keep failing.
	switchEvery = 5 * time.Second
)

// monitor chooses the member to use. Its probe is a linearizable read, which
// only a member that is running, in touch with a quorum and caught up can
// answer. When none can, as under overload, the connection stays where it is.
func (c *Conn) monitor() {
	defer close(c.done)
	healthy, switched := true, time.Now()
	for clock.Sleep(c.ctx, retryPause/2) {
		if healthy {
			pause, called := c.activity.Pause(probeEvery, quietProbeEvery)
			clock.Await(c.ctx, called, c.probeNow, pause)
		}
		c.mu.Lock()
		current, all, latency, failing := c.current, c.endpoints, c.latency, c.failing
		c.mu.Unlock()
		if len(all) == 0 {
			continue
		}
		// Moving cancels every call under way, so a member that has been working
		// is left only if it fails, or is slower than another by a good margin.
		// The margin grows with the load, under which any member is sometimes slow.
		var lead time.Duration
		if healthy {
			lead = min(max(shortestLead, latency), 2*shortestLead)
		}
		healthy = c.race(current, all, lead, lead+timing.ProbeTimeout)
		if !healthy || time.Since(switched) < switchEvery {
			continue
		}
		if failing {
			switched = time.Now()
			c.race(all[(slices.Index(all, current)+1)%len(all)], without(all, current), 0, 500*time.Millisecond)
		} else if current != all[0] {
			switched = time.Now()
			c.race(all[0], nil, 0, timing.RoundTrip)
		}
	}
}

func without(all []*endpoint, e *endpoint) []*endpoint {
	return slices.DeleteFunc(slices.Clone(all), func(each *endpoint) bool { return each == e })
}

// race probes first and, once that has failed or lead has passed, the rest. It
// settles on whichever answers soonest, and reports whether any did.
func (c *Conn) race(first *endpoint, rest []*endpoint, lead, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(c.ctx), limit)
	defer cancel()
	ahead, endLead := context.WithTimeout(ctx, lead)
	defer endLead()
	type answer struct {
		from *endpoint
		term uint64
	}
	answers := make(chan answer, 1+len(rest))
	probe := func(e *endpoint, pause time.Duration) {
		for again := ctx.Err() == nil; again; again = clock.Sleep(ctx, pause) {
			resp, err := e.client.MemberList(ctx)
			if err == nil {
				answers <- answer{e, resp.Header.RaftTerm}
				return
			}
			if len(rest) == 0 {
				cancel()
			}
			endLead()
		}
	}
	go probe(first, headStart)
	for _, e := range without(rest, first) {
		context.AfterFunc(ahead, func() {
			if clock.Sleep(ctx, headStart) { // A change of leader fails one probe even of a sound member.
				probe(e, 2*headStart)
			}
		})
	}
	select {
	case a := <-answers:
		c.settle(a.from, a.term)
		return true
	case <-ctx.Done():
		return false
	}
}

func (c *Conn) settle(e *endpoint, term uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case !slices.Contains(c.endpoints, e): // It has lost its vote meanwhile.
	case e != c.current:
		c.moveTo(e)
	case term != c.term && c.term != 0:
		c.renewLeaderCtx()
	}
	c.term = term
}
