package peers

import (
	"context"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// lookAgain is how soon a transfer that is not quick is looked at again.
const lookAgain = timing.Retry / 2

// Transfer is one copy or fetch. Its methods must not be called concurrently, and it must be passed to [Settle].
type Transfer struct {
	Peer round.NodeName

	pace     *Pace
	way      way
	bytes    int
	least    time.Duration
	observer transport.Observer

	began, lateAt        time.Time
	isCharged            bool
	hasSucceeded, failed bool
}

// Begin times a copy of about so many bytes, or 0 if that is not known. It is not late before least.
// The context is for the call.
func (p *Pace) Begin(
	ctx context.Context, peer round.NodeName, bytes int, least time.Duration,
) (context.Context, *Transfer) {
	t := &Transfer{Peer: peer, pace: p, bytes: bytes, least: least, began: time.Now()}
	p.edit(peer, func(m *measured) { m.usedAt = t.began })
	return t.observer.Observe(ctx), t
}

// TimeLeft returns how soon to ask again, or 0 if the transfer is late and another node should be tried as well.
func (t *Transfer) TimeLeft() time.Duration {
	if left := t.least - time.Since(t.began); left > 0 {
		return left
	}
	if t.lateAt.IsZero() {
		t.noteRoundTrip()
		if !t.observer.IsSilent() && !t.isLate() {
			return lookAgain
		}
		t.lateAt = time.Now()
	}
	return 0
}

// isLate is for a peer that is at work. It charges the budget if it says yes.
func (t *Transfer) isLate() bool {
	p := t.pace
	waited := time.Since(t.began) - p.Distance(t.Peer)
	usual, isKnown := p.usual(t.Peer, t.way, t.bytes)
	if !isKnown {
		usual, isKnown = p.usual(t.Peer, outward, t.bytes)
	}
	allowed := lateFactor * usual
	if !isKnown {
		allowed = t.least
	}
	if waited < max(t.least, allowed) {
		return false
	}
	var wasOvertaken bool
	p.edit(t.Peer, func(m *measured) { m.lateAt, wasOvertaken = time.Now(), time.Since(m.overtakenAt) < lateMemory })
	if wasOvertaken {
		return true
	}
	t.isCharged = !p.MostAreLate() && p.charge(t.Peer, t.bytes, waited >= lateFactor*allowed)
	// With nothing to compare it with, all the links may be narrow, and a trial would block them for seconds.
	if t.isCharged && isKnown {
		p.suspect(t.Peer)
	}
	return t.isCharged
}

func (t *Transfer) noteRoundTrip() {
	if roundTrip := t.observer.RoundTrip(); roundTrip > 0 {
		t.pace.edit(t.Peer, func(m *measured) { m.roundTrip = roundTrip })
	}
}

// End notes the outcome of a transfer that its caller was still waiting for.
func (t *Transfer) End(err error) {
	t.hasSucceeded, t.failed = err == nil, err != nil
	t.noteRoundTrip()
	// This node's own disk is held to the peers' rates, and says nothing of them.
	if t.hasSucceeded && t.bytes > 0 && t.Peer != t.pace.self {
		t.pace.rate(t.Peer, t.way, t.bytes, time.Since(t.began))
		if t.way == outward && t.pace.Sent != nil {
			t.pace.Sent(t.bytes)
		}
	}
}

// Settle is given all the transfers of one piece or file, once no more is needed of them. It pays back what was
// charged for a late one, unless another was begun beside it and did no better. To win by a little is luck.
func Settle(transfers []*Transfer) {
	for _, late := range transfers {
		if late.lateAt.IsZero() {
			continue
		}
		refundBytes := late.bytes
		for _, beside := range transfers {
			switch {
			case beside.began.Before(late.lateAt), beside.failed, late.failed:
			case beside.hasSucceeded && !late.hasSucceeded && time.Since(beside.began) <= time.Since(late.began)/2:
				late.pace.edit(late.Peer, func(m *measured) { m.overtakenAt = time.Now() })
				late.pace.suspect(late.Peer)
			default:
				refundBytes = 0
			}
		}
		if late.isCharged {
			late.pace.settle(late.Peer, refundBytes)
		}
	}
}
