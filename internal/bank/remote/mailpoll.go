package remote

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/quorum"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

const (
	// askAnotherAfter keeps a node that has stopped from holding up every upload for long.
	askAnotherAfter = 500 * time.Millisecond
	// After a node has turned the bank away, or all have failed, it asks others less often. A cluster that has no
	// time even for a handshake is spared for longer still.
	busyAskAfter, retryAskAfter, crowdedAskAfter = 2 * time.Second, 4 * time.Second, 15 * time.Second
)

// mailPoll is one attempt at a mailQuery. Until a bank is let in, it waits at one node. It asks others at the same
// time, so that an idle cluster costs it no round trip, but a busy one turns it away almost for nothing.
type mailPoll struct {
	*poll[mailAnswer]
	*keyCount
	unasked []round.NodeName
	// asking has the mailCall for each node that is asked.
	asking sync.Map
	// width is how many calls are kept under way, and lateAfter when another begins beside one.
	width     int
	lateAfter time.Duration
	// endsAt is when no more nodes are asked. It counts only once the bank is in.
	endsAt time.Time

	// queueAt is the node at which the bank waits, if any, and leaveQueue ends that call.
	queueAt    round.NodeName
	leaveQueue context.CancelCauseFunc
	// holdFor is the pause that follows once a node has turned the bank away.
	holdFor time.Duration
	isHeld  bool
	// A node has had time to say that it has a queue, or has not even had that. hasMoved is set once the bank has
	// left a silent node for that.
	sawQueue, sawCrowd, hasMoved bool

	key      round.KeyID
	answered round.NodeName
	blame    error
}

// mailAnswer has the mail, or else why the bank was turned away.
type mailAnswer struct {
	mail       *api.Mail
	turnedAway error
}

type mailCall func(context.Context, *api.Conn) (mailAnswer, error)

// agreeOnMail makes one attempt to have two nodes name the same key for the round, or three if they say so.
func (c *Cluster) agreeOnMail(ctx context.Context, q *mailQuery) (round.KeyID, error) {
	p := &mailPoll{
		keyCount: c.newKeyCount(q), unasked: slices.Collect(c.nodes.healthyFirst(c.unrevoked())),
		width: round.VouchersNeeded, lateAfter: askAnotherAfter, endsAt: c.env.Now().Add(q.limit),
	}
	switch {
	case q.mustQueue && q.isRetry: // After an outage, thousands of banks come back at once.
		p.width, p.lateAfter = 1, retryAskAfter
	case q.mustQueue && c.dealtBanks >= timing.ManyBanks: // Even refusals before the handshake add up.
		p.width = 1
	case len(p.unasked) >= round.NodesForMostWitnesses: // To hear first how many it takes would cost a round trip.
		p.width = round.MostWitnesses
	}
	ask := func(ctx context.Context, name round.NodeName, node Node) (mailAnswer, error) {
		call, _ := p.asking.Load(name)
		a, err := call.(mailCall)(ctx, node.(*api.Conn))
		return a, cmp.Or(expiryOf(name, err), err)
	}
	p.poll = newPoll(c, ask, nil, func() int { return p.width })
	p.AtOnce, p.lingers, p.Take, p.Pause, p.TimeLeft = mailNodes, 0, p.take, p.pause, p.timeLeft
	p.Order = func() iter.Seq[round.NodeName] { return p.draw }
	if p.run(ctx) == nil {
		p.settle(ctx, p.key)
		if p.queueAt != "" { // It has a queue, and the others have none.
			c.nodes.prefer(func(name round.NodeName) bool { return name == p.answered })
		}
		return p.key, nil
	}
	if p.answered == "" {
		return round.KeyID{}, cmp.Or(p.blame, ctx.Err(), errNoNodes())
	}
	// The kit may name only one node that still runs. Its status names the others, for the next attempt.
	c.learnNodes(ctx, p.answered)
	return round.KeyID{}, refusal.New(refusal.Unavailable,
		"no second node confirms what %s says of the round's key (%v)", p.answered, cmp.Or[any](p.blame, "no other agrees"))
}

func (p *mailPoll) mayAsk() bool {
	isOver := !p.query.mustQueue && p.cluster.env.Now().After(p.endsAt)
	return len(p.unasked) > 0 && len(p.awaited) < mailNodes && !isOver && !(p.isHeld && p.queueAt != "")
}

// draw yields each node once, and again after it has turned the bank away.
func (p *mailPoll) draw(yield func(round.NodeName) bool) {
	for p.mayAsk() {
		name := p.unasked[0]
		p.unasked, p.awaited[name] = p.unasked[1:], false
		if p.asking.Store(name, p.callOn(name)); !yield(name) {
			return
		}
	}
}

func (p *mailPoll) callOn(name round.NodeName) mailCall {
	c, q := p.cluster, *p.query
	if q.mustQueue && p.queueAt == "" {
		var waiting context.Context
		waiting, p.leaveQueue = context.WithCancelCause(p.calls)
		p.queueAt = name
		return func(_ context.Context, conn *api.Conn) (a mailAnswer, _ error) {
			err := c.waitAt(waiting, conn, q.n, transport.NewcomerWait,
				func(ctx context.Context, token string, heard func(api.Pulse)) (err error) {
					a.mail, err = conn.MailInQueue(ctx, q.after, q.n, token, heard)
					return err
				})
			return a, err
		}
	}
	return func(ctx context.Context, conn *api.Conn) (a mailAnswer, err error) {
		ctx, cancel := context.WithTimeout(ctx, q.limit)
		defer cancel()
		if !q.mustQueue {
			a.mail, err = conn.Mail(ctx, q.after, q.n)
		} else if a.mail, err = conn.MailIfNoQueue(ctx, q.after, q.n); refusal.Is(err, refusal.Overloaded) {
			return mailAnswer{turnedAway: err}, nil // That is no fault of the node's.
		}
		return a, err
	}
}

func (p *mailPoll) timeLeft(_ round.NodeName, waited time.Duration) time.Duration {
	return max(p.lateAfter, p.cluster.allowance(0, 0)) - waited
}

// pause ends the attempt once there is nobody left to ask or to wait for.
func (p *mailPoll) pause(ctx context.Context) error {
	c, n := p.cluster, p.query.n
	isUnheard := func() bool { return p.queueAt != "" && !c.tickets.of(n).hasWaited }
	switch {
	case p.mayAsk():
		return nil
	case len(p.awaited) == 0:
		return quorum.ErrTooFew
	case !c.env.Sleep(ctx, max(p.holdFor, askAnotherAfter)):
		return ctx.Err()
	case p.sawCrowd && p.queueAt != "" && p.holdFor < crowdedAskAfter:
		if p.holdFor = crowdedAskAfter; isUnheard() {
			c.noteWaiting(n, api.Pulse{}) // A crowded node gives no position before the handshake.
		}
	case p.sawQueue && !p.hasMoved && isUnheard():
		// Where one node has time to say that it has a queue, so has the bank's own, unless it has stopped.
		p.hasMoved = true
		p.leaveQueue(errLate)
	default:
		p.isHeld, p.holdFor = false, min(2*p.holdFor, crowdedAskAfter)
	}
	return nil
}

func (p *mailPoll) take(from round.NodeName, a timed[mailAnswer], err error) error {
	c, q, m, hasQueued := p.cluster, p.query, a.value.mail, from == p.queueAt
	delete(p.awaited, from)
	if hasQueued {
		if p.queueAt = ""; err == nil || refusal.Is(err, refusal.Overloaded) {
			q.queued += a.took
		} else if !isRefusal(err) {
			// The next node may be silent too, and fail before the hold has ended. The bank would then wait at each node
			// of a lost site in turn, and the round could close without it (journal/a-crowd-that-waits.md).
			p.isHeld = false
		}
	}
	switch {
	case err != nil:
		// A refusal says more than a failure to reach some node that is gone.
		if isRefusal(err) || p.blame == nil {
			p.blame = err
		}
		return nil
	case m == nil:
		isCrowded := errors.Is(a.value.turnedAway, transport.ErrCrowded)
		p.unasked, p.sawQueue, p.sawCrowd = append(p.unasked, from), p.sawQueue || !isCrowded, p.sawCrowd || isCrowded
		if q.mustQueue {
			p.isHeld, p.holdFor, p.width = true, max(p.holdFor, busyAskAfter), 1
		}
		return nil
	case hasQueued:
		q.mustQueue, p.endsAt, p.info, p.infoFrom = false, c.env.Now().Add(q.limit), m.Info, from
		if p.sawQueue || p.sawCrowd || q.isRetry {
			p.lateAfter = busyAskAfter
		}
		c.tickets.letIn(q.n, m.Ticket)
		// A node that takes none of the bank's pieces has said where to ask for a ticket.
		c.nodes.prefer(func(name round.NodeName) bool { return slices.Contains(m.Replicas, name) })
	}
	p.add(from, m)
	p.answered, p.key, p.width = from, m.Key, p.votes[m.Key].lacking()
	// The others are not late from load, if this one has answered. They may share a silent site, and so may the next.
	if p.lateAfter == askAnotherAfter && !q.mustQueue {
		p.Spare = 1
	}
	return nil
}

func isRefusal(err error) bool {
	_, refused := errors.AsType[*refusal.Error](err)
	return refused
}
