package admission

import (
	"context"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// firstWait is how long a bank's first call is held. It is short, so that a bank
	// which must wait soon has a ticket to keep its place, and can have its link measured.
	firstWait = 250 * time.Millisecond
	// An upload's load takes a while to show, so the gate pauses after each. The
	// longest pause is the time of an update at gateBytesPerS, up to maxGatePause.
	// journal/overload.md measures what the pauses prevent, and what they cost.
	gateBytesPerS = 100e6
	maxGatePause  = 2 * time.Second
	// A rush at an idle gate starts with this part of the longest pause.
	rushPause = 0.2
	// While there is room, each pause is this part of the one before. So a line
	// of any length is through in five times the first pause.
	pauseDecay = 0.8
	gatePoll   = 10 * time.Millisecond
	// backlogMemory bridges the moments when a saturated node's queue is empty.
	backlogMemory = 300 * time.Millisecond
)

// Admit waits until a bank may start its upload, and returns its ticket. If that
// takes too long, a bank's first call gets a ticket that is not yet admitted, and a
// call with such a ticket gets the refusal Overloaded. While timeForAll reports that
// the rest of the round is little work, nobody is held back.
func (a *Controller) Admit(
	ctx context.Context, bank round.Bank, r Round, token string, timeForAll func() bool,
) (Ticket, error) {
	ticket := a.ticket(bank, r.Number, token)
	if ticket.Admitted {
		return ticket, nil
	}
	place, wait := ticket.Place, timing.QueueWait
	if ticket.Token == "" {
		place = placeNow()
	}
	if token == "" {
		wait = firstWait
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	leave, err := a.gate.line.take(ctx, 1, place)
	if err == nil {
		defer leave()
		// Many calls of one bank must not use up more than one admission.
		if ticket := a.ticket(bank, r.Number, ""); ticket.Admitted {
			return ticket, nil
		}
		err = a.gate.awaitRoom(ctx, r.UpdateBytes, timeForAll)
	}
	if err != nil && token != "" {
		return Ticket{}, err
	}
	if err == nil {
		place = placeNow()
	}
	return a.issue(bank, r.Number, place, err == nil)
}

// NoteBehind records that another node said, with an ack, that it is behind.
func (a *Controller) NoteBehind(node round.NodeName) { a.gate.noteBehind(node) }

// IsBehind reports whether this node has more work than it can do at once. The
// memory of banks' pieces does not count, since slow links fill it on an idle node.
// Other nodes' links are not slow, so their copies pile up only if this node is.
func (a *Controller) IsBehind() bool {
	behind := a.turns.contended() || 2*a.pools[PeerPiece].held() > a.pools[PeerPiece].size
	if behind {
		a.gate.noteBehind(a.Self)
	}
	return behind
}

// gate holds new uploads back while the pieces of earlier ones are waiting.
// If they were let in, all would advance a little, and none would get a receipt.
type gate struct {
	line *queue // of size 1
	// These belong to the head of the line.
	passedAt, busyAt time.Time
	pause            time.Duration

	mu       sync.Mutex
	behindAt map[round.NodeName]time.Time
}

// awaitRoom is for the head of the line. It returns the refusal Overloaded when ctx ends.
func (g *gate) awaitRoom(ctx context.Context, updateBytes int64, timeForAll func() bool) error {
	for !timeForAll() {
		if g.isShut() {
			g.busyAt = time.Now()
		} else if time.Since(g.passedAt) >= g.pause {
			g.passedAt, g.pause = time.Now(), g.nextPause(updateBytes)
			return nil
		}
		if !clock.Sleep(ctx, gatePoll) {
			return errBusy()
		}
	}
	return nil
}

func (g *gate) nextPause(updateBytes int64) time.Duration {
	longest := min(time.Duration(float64(updateBytes)/gateBytesPerS*float64(time.Second)), maxGatePause)
	rush := time.Duration(float64(longest) * rushPause)
	switch interval := time.Since(g.passedAt); {
	case g.busyAt.After(g.passedAt) && time.Since(g.busyAt) < longest:
		// The cluster forced this interval on the gate, so it measures the cluster's speed.
		return min(max(interval/2, g.pause), longest)
	case interval > g.pause+rush:
		return rush // the line has been empty
	}
	return time.Duration(float64(g.pause) * pauseDecay)
}

func (g *gate) noteBehind(node round.NodeName) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.behindAt == nil {
		g.behindAt = map[round.NodeName]time.Time{}
	}
	g.behindAt[node] = time.Now()
}

// isShut reports whether enough nodes are behind to hold uploads up. One is not
// enough, because the other replicas ack without it.
func (g *gate) isShut() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for node, at := range g.behindAt {
		if time.Since(at) >= backlogMemory {
			delete(g.behindAt, node)
		}
	}
	return len(g.behindAt) > round.Replicas-round.AcksNeeded
}
