package remote

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

const (
	// askAnotherAfter keeps a node that has stopped from holding up every upload for long.
	askAnotherAfter = 500 * time.Millisecond
	// manyBanks can overload a node, even if they are refused before the handshake. So each first hears from one node.
	manyBanks = 1000
	// After a node has turned the bank away, or all have failed, it asks others less often. A cluster that has no
	// time even for a handshake is spared for longer still.
	busyAskAfter, retryAskAfter, crowdedAskAfter = 2 * time.Second, 4 * time.Second, 15 * time.Second
)

// manner is how a node is asked for the mail. Until a bank is let in, it waits at one node. It asks the others at
// the same time, so that an idle cluster costs it no round trip, but a busy one refuses that almost for nothing.
type manner int

const (
	plainly manner = iota
	inQueue
	ifNoQueue
)

type mailAnswer struct {
	from round.NodeName
	how  manner
	took time.Duration
	mail *api.Mail
	err  error
}

func (a mailAnswer) wasTurnedAway() bool {
	return a.how == ifNoQueue && refusal.Is(a.err, refusal.Overloaded)
}

// mailPoll is one attempt at a mailQuery.
type mailPoll struct {
	*Cluster
	*mailQuery
	*keyCount
	unasked []round.NodeName
	answers chan mailAnswer
	awaited int
	// endsAt is when no more nodes are asked. It counts only once the bank is in.
	endsAt time.Time
	// late ticks when another node should be asked, which is after each pause.
	late    *time.Ticker
	pause   time.Duration
	askedAt time.Time

	// leaveQueue ends the call that waits in a queue. It is nil if there is none.
	leaveQueue context.CancelCauseFunc
	// A node has had time to say that it has a queue, or has not even had that. hasMoved is set once the bank has
	// left a silent node for that.
	sawQueue, sawCrowd, hasMoved bool

	answered round.NodeName
	failure  error
}

func (c *Cluster) newMailPoll(q *mailQuery) *mailPoll {
	return &mailPoll{
		Cluster: c, mailQuery: q, keyCount: c.newKeyCount(q), unasked: slices.Collect(c.nodes.healthyFirst(c.unrevoked())),
		answers: make(chan mailAnswer, mailNodes),
		endsAt:  c.env.Now().Add(q.limit), late: time.NewTicker(askAnotherAfter), pause: askAnotherAfter,
	}
}

// run asks nodes until two name the same key, or three if they say that it takes three.
func (p *mailPoll) run(ctx context.Context) (key round.KeyID, isAgreed bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer p.late.Stop()
	p.askAnother(ctx)
	if p.isRetry && p.mustQueue {
		p.setPause(retryAskAfter) // After an outage, thousands of banks come back at once.
	} else if !p.mustQueue || p.dealtBanks < manyBanks {
		// To hear first how many it takes would cost a round trip.
		for range p.askedAtFirst() - 1 {
			p.askAnother(ctx)
		}
	}
	for p.awaited > 0 {
		select {
		case <-p.late.C:
			p.whenLate(ctx)
		case a := <-p.answers:
			if p.take(ctx, a) {
				return a.mail.Key, true
			}
		}
	}
	return key, false
}

// askedAtFirst is at least how many nodes will probably have to agree, by the size of the cluster.
func (p *mailPoll) askedAtFirst() int {
	if len(p.nodes.names()) >= round.NodesForMostWitnesses {
		return round.MostWitnesses
	}
	return round.VouchersNeeded
}

func (p *mailPoll) setPause(d time.Duration) {
	p.pause = d
	p.late.Reset(d)
}

func (p *mailPoll) askAnother(ctx context.Context) {
	isOver := p.failure != nil && ctx.Err() != nil || !p.mustQueue && p.env.Now().After(p.endsAt)
	if len(p.unasked) == 0 || p.awaited == mailNodes || isOver {
		return
	}
	name, how, query := p.unasked[0], plainly, *p.mailQuery
	if p.mustQueue && p.leaveQueue == nil {
		how = inQueue
		ctx, p.leaveQueue = context.WithCancelCause(ctx)
	} else if p.mustQueue {
		how = ifNoQueue
	}
	p.unasked, p.awaited, p.askedAt = p.unasked[1:], p.awaited+1, p.env.Now()
	go func() { p.answers <- p.askForMail(ctx, name, how, query) }()
}

func (p *mailPoll) whenLate(ctx context.Context) {
	isUnheard := p.leaveQueue != nil && !p.tickets.of(p.n).hasWaited
	switch {
	case p.leaveQueue != nil && p.sawCrowd && p.pause < crowdedAskAfter:
		if isUnheard {
			p.noteWaiting(p.n, api.Pulse{}) // A crowded node gives no position before the handshake.
		}
		p.setPause(crowdedAskAfter)
	case isUnheard && p.sawQueue && !p.hasMoved:
		// Where one node has time to say that it has a queue, so has the bank's own, unless it has stopped.
		p.hasMoved = true
		p.leaveQueue(errLate)
	case p.env.Now().Sub(p.askedAt) < p.allowance(0, 0):
	default:
		if p.sawQueue && p.mustQueue {
			p.setPause(min(2*p.pause, crowdedAskAfter))
		}
		// If some node has answered, the others are not late from load. They may share a silent site, and so may the next.
		more := 1
		if p.answered != "" && p.pause == askAnotherAfter {
			more += p.awaited
		}
		for range more {
			p.askAnother(ctx)
		}
	}
}

// take reports whether an answer is the last that is needed to name its key.
func (p *mailPoll) take(ctx context.Context, a mailAnswer) (isAgreed bool) {
	p.awaited--
	if a.how == inQueue {
		p.leaveQueue = nil
		if a.err == nil || refusal.Is(a.err, refusal.Overloaded) {
			p.queued += a.took
		}
	}
	switch {
	case a.wasTurnedAway():
		p.noteTurnedAway(a)
		if p.leaveQueue == nil {
			p.askAnother(ctx)
		}
	case a.err != nil:
		p.learnOthersFrom(a.err)
		// A refusal says more than a failure to reach some node that is gone.
		if isRefusal(a.err) || p.failure == nil {
			p.failure = a.err
		}
		p.askAnother(ctx)
	default:
		if p.count(a) {
			return true
		}
		more := p.votes[a.mail.Key].lacking() - p.awaited
		if len(p.votes) > 1 {
			more = 1
		}
		for range more {
			p.askAnother(ctx)
		}
	}
	return false
}

func (p *mailPoll) noteTurnedAway(a mailAnswer) {
	isCrowded := errors.Is(a.err, transport.ErrCrowded)
	p.unasked, p.sawQueue, p.sawCrowd = append(p.unasked, a.from), p.sawQueue || !isCrowded, p.sawCrowd || isCrowded
	p.setPause(max(p.pause, busyAskAfter))
}

// count takes in a node's mail, and reports whether that settles the key.
func (p *mailPoll) count(a mailAnswer) bool {
	if a.how == inQueue {
		p.mustQueue, p.endsAt = false, p.env.Now().Add(p.limit)
		p.setPause(min(p.pause, busyAskAfter))
		p.tickets.letIn(p.n, a.mail.Ticket)
		p.info, p.infoFrom = a.mail.Info, a.from
		// A node that takes none of the bank's pieces has said where to ask for a ticket.
		p.nodes.prefer(func(name round.NodeName) bool { return slices.Contains(a.mail.Replicas, name) })
	}
	p.answered = a.from
	isAgreed := p.add(a.from, a.mail)
	if isAgreed { // Those that work, and to which the bank has connections, will also confirm its receipt.
		p.nodes.prefer(func(name round.NodeName) bool { _, agrees := p.votes[a.mail.Key][name]; return agrees })
	}
	if isAgreed && p.leaveQueue != nil {
		p.nodes.prefer(func(name round.NodeName) bool { return name == a.from }) // It has no queue.
	}
	return isAgreed
}

func (c *Cluster) askForMail(ctx context.Context, name round.NodeName, how manner, q mailQuery) (a mailAnswer) {
	node, began := c.nodes.conn(name), c.env.Now()
	conn := node.(*api.Conn)
	limited, cancel := context.WithTimeout(ctx, q.limit)
	defer cancel()
	switch how {
	case plainly:
		a.mail, a.err = conn.Mail(limited, q.after, q.n)
	case ifNoQueue:
		a.mail, a.err = conn.MailIfNoQueue(limited, q.after, q.n)
	case inQueue:
		a.err = c.waitAt(ctx, node, q.n, transport.NewcomerWait,
			func(ctx context.Context, token string, heard func(api.Pulse)) (err error) {
				a.mail, err = conn.MailInQueue(ctx, q.after, q.n, token, heard)
				return err
			})
	}
	a.from, a.how, a.took, a.err = name, how, c.env.Now().Sub(began), cmp.Or(expiryOf(name, a.err), a.err)
	// The next attempt begins with other nodes. A call that is no longer needed says nothing of its node.
	isNeeded := context.Cause(ctx) != context.Canceled && !a.wasTurnedAway()
	if a.err != nil && refusal.From(a.err).Retry && isNeeded {
		c.nodes.failed(name, node, isRefusal(a.err) && a.err != errLate)
	}
	return a
}

func isRefusal(err error) bool {
	_, refused := errors.AsType[*refusal.Error](err)
	return refused
}
