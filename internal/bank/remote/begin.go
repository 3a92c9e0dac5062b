package remote

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// A busy node makes a bank wait before it does any work for it. The bank waits in its first call of the
// round, which is for the key, or else in begin. It uses one connection, and the node's pulses show that it lives.

// queueGrace is how late a pulse may be. It is long, because to move costs a busy cluster a handshake.
const queueGrace = 2 * time.Second

// ticket is what a bank has got from the queue for one round.
type ticket struct {
	round round.Number
	token string
	// isIn says that the bank has been let in, and hasWaited that the cluster was busy.
	isIn, hasWaited bool
	// head is that of [api.Begin], and info is that of [api.Mail]. They serve one upload.
	head int64
	info *api.RoundInfo
}

// tickets keeps the ticket of the round that was last asked about.
type tickets struct {
	mu   sync.Mutex
	last ticket
	// askedAt is when the bank first asked to be let in to round asked.
	askedAt time.Time
	asked   round.Number
}

// update changes the ticket for round n, and returns it.
func (t *tickets) update(n round.Number, change func(*ticket)) ticket {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.last.round != n {
		t.last = ticket{round: n}
	}
	change(&t.last)
	return t.last
}

func (t *tickets) of(n round.Number) ticket { return t.update(n, func(*ticket) {}) }

// waited is told of each call for a ticket, and returns how long ago the round's first was.
func (t *tickets) waited(n round.Number, now time.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.asked != n {
		t.asked, t.askedAt = n, now
	}
	return now.Sub(t.askedAt)
}

// letIn keeps a token with which the bank has been let in, if there is one.
func (t *tickets) letIn(n round.Number, token string) {
	if token != "" {
		t.update(n, func(t *ticket) { t.token, t.isIn = token, true })
	}
}

// queueCall is a call that a node holds until it has room for the bank.
type queueCall func(ctx context.Context, token string, heard func(api.Pulse)) error

// waitAt repeats a call at one node for as long as that says that the bank is in its queue. The node has firstWord
// to be heard from. It may be lying, so after twice that the bank moves on, and its ticket keeps its place.
func (c *Cluster) waitAt(
	ctx context.Context, node Node, n round.Number, firstWord time.Duration, call queueCall,
) error {
	stayFor := min(2*firstWord, timing.Stall)
	var mu sync.Mutex
	began := c.env.Now()
	due := began.Add(firstWord)
	expectWithin := func(d time.Duration) {
		mu.Lock()
		defer mu.Unlock()
		due = c.env.Now().Add(d)
	}
	timeLeft := func() time.Duration {
		mu.Lock()
		defer mu.Unlock()
		return min(due.Add(c.allowance(callRoundTrips, node.RoundTrip())).Sub(c.env.Now()), queueGrace)
	}
	heard := func(p api.Pulse) {
		// An honest node has answered by then, so pulses cannot hold a bank for ever.
		if c.env.Now().Sub(began) < stayFor+api.MaxWait+firstWord {
			expectWithin(p.Next + queueGrace)
		}
		if p.Position > 0 {
			c.noteWaiting(n, p)
		}
	}
	for {
		asked := c.env.Now()
		err := c.unlessLate(ctx, timeLeft, func(ctx context.Context) error {
			errand := transport.Newcomer.After(c.tickets.waited(n, asked))
			return call(transport.As(ctx, errand), c.tickets.of(n).token, heard)
		})
		if !refusal.Is(err, refusal.Overloaded) {
			return err
		}
		refused := refusal.From(err)
		c.tickets.update(n, func(t *ticket) { t.token, t.hasWaited = cmp.Or(refused.Ticket, t.token), true })
		if refused.ProbeBytes > 0 {
			c.tickets.letIn(n, probeLink(ctx, node, n, min(refused.ProbeBytes, len(probePadding))))
		}
		// A node that refuses at once has no queue to stand in.
		if now := c.env.Now(); now.Sub(began) >= stayFor || now.Sub(asked) < timing.RoundTrip || ctx.Err() != nil {
			return err
		}
		expectWithin(transport.NewcomerWait)
	}
}

func (c *Cluster) noteWaiting(n round.Number, p api.Pulse) {
	c.tickets.update(n, func(t *ticket) {
		t.hasWaited = true
		if c.Waiting != nil {
			c.Waiting(p.Position, p.Wait)
		}
	})
}

// Begin asks whether the bank may upload to round n with this key and weight. If the bank has not been let in
// yet, it waits until the cluster has room. With no weight it only asks how the round stands, and never waits.
func (c *Cluster) Begin(ctx context.Context, n round.Number, b api.Begin) (*api.RoundInfo, error) {
	t, firstWord := c.tickets.of(n), answerWithin
	within, ask := answerWithin, func(ctx context.Context, node Node) (*api.RoundInfo, error) {
		b := b
		b.Ticket = cmp.Or(b.Ticket, t.token)
		return node.Begin(ctx, n, b)
	}
	if t.hasWaited { // A slow answer then says nothing about one node.
		within, firstWord = 0, transport.NewcomerWait
	}
	if !t.isIn && b.Weight != 0 {
		within, ask = 0, func(ctx context.Context, node Node) (info *api.RoundInfo, err error) {
			err = c.waitAt(ctx, node, n, firstWord, func(ctx context.Context, token string, heard func(api.Pulse)) error {
				b := b
				b.Ticket, b.Heard = cmp.Or(b.Ticket, token), heard
				info, err = node.Begin(ctx, n, b)
				return err
			})
			firstWord = min(2*firstWord, transport.NewcomerWait)
			return info, err
		}
	}
	info, err := c.roundInfo(ctx, n, within, ask)
	if err == nil {
		c.tickets.letIn(n, info.Ticket)
	}
	return info, err
}

const mostAsksForTicket = 8

// awaitAdmission is Begin for a bank that needs a ticket. On a cluster that has room it takes one round trip,
// or none if the placement has come with the key.
func (c *Cluster) awaitAdmission(ctx context.Context, n round.Number, b api.Begin) (*api.RoundInfo, error) {
	var known *api.RoundInfo
	c.tickets.update(n, func(t *ticket) { b.Head, known, t.head, t.info = t.head, t.info, 0, nil })
	// Whatever would be refused is put to a node, before any of it is encrypted.
	if known != nil && known.Key.ID == b.Key && max(known.LeastWeight, 1) <= b.Weight && b.Weight <= known.Cap {
		known.Ticket = c.tickets.of(n).token
		return known, nil
	}
	for asked := 1; ; asked++ {
		info, err := c.Begin(ctx, n, b)
		// A bank that has stood in the queues of its own group goes on to other nodes, and must then go back.
		// But a node that lies could withhold the ticket for ever.
		mayAskAgain := asked == 1 || c.tickets.of(n).hasWaited && asked < mostAsksForTicket
		if err != nil || info.Ticket != "" || !mayAskAgain {
			return info, err
		}
		// That node takes none of this bank's pieces, so it cannot tell whether there is room for them.
		c.nodes.prefer(func(name round.NodeName) bool {
			return slices.ContainsFunc(info.PieceReplicas, func(set round.ReplicaSet) bool {
				return slices.Contains(set.Active(), name)
			})
		})
	}
}

var probePadding [4 << 20]byte

// probeLink lets a node measure the bank's link. It returns a ticket if the link is too slow for the bank to wait.
func probeLink(ctx context.Context, node Node, n round.Number, bytes int) (token string) {
	const maxProbes = 3
	for range maxProbes {
		if probed, err := node.Probe(ctx, n, probePadding[:bytes]); err != nil || !probed.Again {
			return probed.Ticket
		}
	}
	return ""
}
