package server

import (
	"context"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// An upload's load takes a while to show, so the gate pauses after each. The
	// longest pause is the time of an update at gateBytesPerS, up to maxGatePause.
	gateBytesPerS = 100e6
	maxGatePause  = 2 * time.Second
	// A rush starts at this part of the longest pause.
	gateRush = 0.2
	// While there is room, each pause is this much of the one before. So a line
	// of any length is through in five times the first pause.
	gateQuickening = 0.8
	gateLook       = 10 * time.Millisecond
	// backlogMemory bridges the moments when a saturated node's queue is empty.
	backlogMemory = 300 * time.Millisecond
)

// gate holds new uploads back while the pieces of earlier ones are waiting.
// Were they let in, all would advance a little, and none would get a receipt.
type gate struct {
	// busy reports whether pieces with tickets before this one are waiting.
	busy func(ticket int64) bool
	line queue // of size 1

	// These belong to the head of the line.
	passedAt, busyAt time.Time
	pause            time.Duration
}

func newGate(busy func(ticket int64) bool) *gate { return &gate{busy: busy, line: queue{size: 1}} }

// pass returns when an upload may start, or the refusal Overloaded when ctx
// ends. It gives way to uploads that start while it waits, too. While there is
// time for all there is no overload to guard against, and it holds nobody.
func (g *gate) pass(ctx context.Context, ticket int64, waited time.Duration, updateBytes int64, timeForAll func() bool) error {
	arrived := time.Now()
	leave, err := g.line.take(ctx, 1, ticket-waited.Milliseconds())
	if err != nil {
		return err
	}
	defer leave()
	for !timeForAll() {
		if g.busy(ticket + time.Since(arrived).Milliseconds()) {
			g.busyAt = time.Now()
		} else if time.Since(g.passedAt) >= g.pause {
			g.passedAt, g.pause = time.Now(), g.nextPause(updateBytes)
			return nil
		}
		if !clock.Sleep(ctx, gateLook) {
			return errBusy()
		}
	}
	return nil
}

func (g *gate) nextPause(updateBytes int64) time.Duration {
	longest := min(time.Duration(float64(updateBytes)/gateBytesPerS*float64(time.Second)), maxGatePause)
	rush := time.Duration(float64(longest) * gateRush)
	switch interval := time.Since(g.passedAt); {
	case g.busyAt.After(g.passedAt) && time.Since(g.busyAt) < longest:
		// The cluster set this interval, so it is a measure of the cluster's speed.
		return min(max(interval/2, g.pause), longest)
	case interval > g.pause+rush:
		return rush // the line has been empty
	}
	return time.Duration(float64(g.pause) * gateQuickening)
}

func errBusy() error {
	return refusal.New(refusal.Overloaded, "this node is busy with earlier uploads; try again shortly")
}

// backlogs is which nodes were behind when they last took a piece: this one, and
// those that take its copies, which say so with each ack.
type backlogs struct {
	mu   sync.Mutex
	seen map[round.NodeName]backlog
}

type backlog struct {
	ticket int64 // of that piece
	at     time.Time
}

func (b *backlogs) note(node round.NodeName, ticket int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.seen[node] = backlog{ticket, time.Now()}
}

// holdUp reports whether enough nodes are behind with earlier tickets to hold
// an upload up. One is not: the other replicas ack without it.
func (b *backlogs) holdUp(ticket int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	behind := 0
	for _, seen := range b.seen {
		if seen.ticket <= ticket && time.Since(seen.at) < backlogMemory {
			behind++
		}
	}
	return behind > round.Replicas-round.AcksNeeded
}

// isBehind reports whether this node has more work than it can do at once, and
// notes it. Banks' buffers do not count, since slow links fill them on an idle
// node. Other nodes' links are not slow, so their copies pile up only here.
func (s *Server) isBehind(ticket int64) bool {
	behind := s.turns.contended() || s.memory.pools[peerPiece].halfLent()
	if behind {
		s.Peers.backlogs.note(round.NodeName(s.Credentials.Self().Name), ticket)
	}
	return behind
}
