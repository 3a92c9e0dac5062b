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
	// Another member must beat the current one by twice what calls have lately taken, within these bounds.
	// A member in this process cannot be paused or cut off from it, and gets time for an election as well.
	// journal/ledger-failover.md measures them.
	shortestLead, shortestOwnLead, longestLead = 200 * time.Millisecond, 500 * time.Millisecond, time.Second
	// headStart favours the current member when all are probed at once.
	headStart = timing.QuickRetry
	// switchEvery is how often a connection may leave a member that answers
	// probes, either for its preferred one or because calls keep failing.
	switchEvery = 5 * time.Second
	// failingFor is how long such a call counts against the member. One that goes on failing renews that.
	failingFor = time.Second
)

// monitor chooses the member to use. Its probe is a linearizable read, which
// only a member that is running, in touch with a quorum and caught up can
// answer. When none can, as under overload, the connection stays where it is.
func (c *Conn) monitor() {
	defer close(c.done)
	healthy, left, triedHome, homeAfter := true, time.Now(), time.Time{}, probeEvery
	for clock.Sleep(c.ctx, retryPause/2) {
		if healthy {
			pause, called := c.activity.Pause(probeEvery, quietProbeEvery)
			clock.Await(c.ctx, called, c.probeNow, pause)
		}
		c.mu.Lock()
		current, all, latency, failing := c.current, c.endpoints, c.latency, c.isFailing(time.Now())
		c.mu.Unlock()
		if len(all) == 0 {
			continue
		}
		// Moving cancels every call under way, so a member that has been working
		// is left only if it fails, or is slower than another by a good margin.
		// The margin grows with the load, under which any member is sometimes slow.
		var lead time.Duration
		if healthy {
			lead = min(max(shortestLead, 2*latency), longestLead)
			if current == all[0] && c.shortcut.Load() != nil {
				lead = max(lead, shortestOwnLead)
			}
		}
		healthy = c.race(current, all, lead, lead+timing.ProbeTimeout)
		if c.hasNewLeader.Swap(false) {
			triedHome = time.Time{}
		}
		switch {
		case !healthy:
		case failing && time.Since(left) >= switchEvery:
			left, triedHome, homeAfter = time.Now(), time.Now(), switchEvery
			c.race(all[(slices.Index(all, current)+1)%len(all)], without(all, current), 0, 500*time.Millisecond)
		case current != all[0] && time.Since(triedHome) >= homeAfter:
			// Any other member adds a round trip to each call, so the first tries come soon.
			if homeAfter = min(2*homeAfter, switchEvery); time.Since(triedHome) > 2*switchEvery {
				homeAfter = probeEvery
			}
			triedHome = time.Now()
			c.race(all[0], nil, 0, timing.RoundTrip)
		}
	}
}

// isFailing is called with mu held.
func (c *Conn) isFailing(now time.Time) bool { return now.Sub(c.failedAt) < failingFor }

func without(all []*endpoint, e *endpoint) []*endpoint {
	return slices.DeleteFunc(slices.Clone(all), func(each *endpoint) bool { return each == e })
}

// race probes first and, once that has failed or lead has passed, the rest. It
// settles on whichever answers soonest, and reports whether any did. News of a leader ends it just as well.
func (c *Conn) race(first *endpoint, rest []*endpoint, lead, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(c.ctx), limit)
	defer cancel()
	ahead, endLead := context.WithCancel(ctx)
	defer endLead()
	defer clock.AfterAwake(lead/2, lead/2, endLead)()
	c.mu.Lock()
	leaderCtx := c.leaderCtx
	c.mu.Unlock()
	type answer struct {
		from *endpoint
		term uint64
	}
	answers := make(chan answer, 1+len(rest))
	probe := func(e *endpoint, pause time.Duration) {
		for again := ctx.Err() == nil; again; again = clock.Sleep(ctx, pause) {
			term, err := c.readTerm(ctx, e)
			if err == nil {
				answers <- answer{e, term}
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
	case <-leaderCtx.Done():
		c.probeNow.Raise()
		return true
	case <-ctx.Done():
		return false
	}
}

// readTerm is the probe. Only from etcd 3.5 on is the list of members a linearizable read.
func (c *Conn) readTerm(ctx context.Context, e *endpoint) (uint64, error) {
	if c.isExternal.Load() {
		resp, err := e.client.Txn(ctx).Then(clientv3.OpGet("sealedsum/v1/probe")).Commit()
		if err != nil {
			return 0, err
		}
		return resp.Header.RaftTerm, nil
	}
	resp, err := e.client.MemberList(ctx)
	if err != nil {
		return 0, err
	}
	return resp.Header.RaftTerm, nil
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

// Resend is for a node whose member has a new leader. The calls under way are made again at once.
func (c *Conn) Resend() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hasNewLeader.Store(true)
	c.term = 0 // so that the next probe does not have them made a third time
	c.renewLeaderCtx()
}
