package voter

import (
	"context"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sealedsum/sealedsum/internal/clock"
)

const (
	probeEvery   = 500 * time.Millisecond
	probeTimeout = time.Second
	// headStart favours the current member when all are probed.
	headStart = 50 * time.Millisecond
	// wanderEvery is how often a connection may leave a member that answers
	// probes: for its preferred one, or because calls keep failing.
	wanderEvery = 5 * time.Second
)

// monitor chooses the member to use. Its probe is a linearizable read, which
// only a member that is running, in touch with a quorum and caught up can
// answer. When none can, as under overload, the connection stays where it is.
func (c *Conn) monitor() {
	defer close(c.done)
	healthy, wandered := true, time.Now()
	for clock.Sleep(c.life, retryPause/2) {
		if healthy {
			select {
			case <-c.life.Done():
			case <-c.trouble:
			case <-time.After(probeEvery):
			}
		}
		c.mu.Lock()
		current, all := c.current, c.endpoints
		c.mu.Unlock()
		if len(all) == 0 {
			continue
		}
		healthy = healthy && c.race(current, nil, probeTimeout) || c.race(current, all, 2*probeTimeout)
		if !healthy || time.Since(wandered) < wanderEvery {
			continue
		}
		if spell := c.distrusted.Swap(nil); spell != nil && (*spell).Err() == nil {
			wandered = time.Now()
			c.race(all[(slices.Index(all, current)+1)%len(all)], without(all, current), probeTimeout/2)
		} else if current != all[0] {
			wandered = time.Now()
			c.race(all[0], nil, probeTimeout/4)
		}
	}
}

func without(all []*endpoint, e *endpoint) []*endpoint {
	return slices.DeleteFunc(slices.Clone(all), func(each *endpoint) bool { return each == e })
}

// race probes first and, a moment later, the rest. It settles on whichever
// answers soonest, and reports whether any did.
func (c *Conn) race(first *endpoint, rest []*endpoint, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(c.life), limit)
	defer cancel()
	type answer struct {
		from *endpoint
		term uint64
	}
	answers := make(chan answer, 1+len(rest))
	probe := func(e *endpoint, delay time.Duration) {
		for clock.Sleep(ctx, delay) {
			resp, err := e.client.MemberList(ctx)
			if err == nil {
				answers <- answer{e, resp.Header.RaftTerm}
				return
			}
			if len(rest) == 0 {
				cancel()
			}
			delay = headStart
			if e != first {
				delay *= 2
			}
		}
	}
	go probe(first, 0)
	for _, e := range rest {
		if e != first {
			go probe(e, headStart)
		}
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
	case !slices.Contains(c.endpoints, e): // it has lost its vote meanwhile
	case e != c.current:
		c.moveTo(e)
	case term != c.term && c.term != 0:
		c.newSpell()
	}
	c.term = term
}
