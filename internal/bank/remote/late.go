package remote

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// A transfer that is late is given up and made at another node. Unlike a small call, it is not repeated beside
// the first, because banks that kept reading from a node with a slow link would keep
// that link full, and the other replicas could not get the shard from it either.

var errLate error = refusal.New(refusal.Unavailable, "the node was much slower than expected")

const (
	// answerWithin is how long a small call may take, apart from its round trips.
	answerWithin = 1500 * time.Millisecond
	// lossRoundTrips is what one lost packet costs. callRoundTrips adds a new connection and a request.
	lossRoundTrips = 3
	callRoundTrips = lossRoundTrips + 3
	// lookAgain is how soon a call notices that its time limit has become shorter.
	lookAgain = 125 * time.Millisecond
)

// allowance is the time for so many round trips, or for two handshakes if load has made those slower.
func (c *Cluster) allowance(roundTrips, roundTrip time.Duration) time.Duration {
	return max(roundTrips*roundTrip, 2*c.slowness())
}

// unlessLate makes a call, and ends it with errLate once timeLeft is no longer positive.
func (c *Cluster) unlessLate(
	ctx context.Context, timeLeft func() time.Duration, call func(context.Context) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for left := timeLeft(); left > 0; left = timeLeft() {
			if !c.env.Sleep(ctx, left) {
				return
			}
		}
		cancel(errLate)
	}()
	err := call(ctx)
	if err != nil && isLate(ctx) {
		return errLate
	}
	return err
}

// unlessStalled bounds a small call that may go on beside others. Its node could not be asked again if it never ended.
func unlessStalled[T any](ctx context.Context, node Node, call func(context.Context, Node) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.Stall)
	defer cancel()
	return call(ctx, node)
}

func isLate(ctx context.Context) bool { return context.Cause(ctx) == errLate }

// isWorthAskingFor is for a piece whose request has failed. It may have arrived all the same, so the next attempt
// first asks for acks. But the next replica would try to get it from the very node that is slow, or has stopped.
// So a late piece is sent again at once, and so is one that takes less time than that replica would wait.
func (t *transfer) isWorthAskingFor(request context.Context, err error) bool {
	if errors.Is(err, transport.ErrStopped) {
		usual := t.pace.usual()
		return usual == 0 || usual > timing.ProbeTimeout
	}
	return !isLate(request)
}

// lateness says how far behind the others a request for a shard must be before it is moved.
type lateness struct {
	least  time.Duration
	factor time.Duration // of the time that the others took
	// byNode counts a request's time from when its node fell silent, if that was before it
	// began. Otherwise each request to a stopped node would have to find that out anew.
	byNode bool
}

var (
	// A replica itself sends a third copy when one is a second late, and should get that chance.
	lateUpload = lateness{least: 2 * time.Second, factor: 4}
	// A shard that was asked of a stopped node moves after this, and not after a ping's 2 s (journal/round-trips.md).
	lateDownload = lateness{least: 375 * time.Millisecond, factor: 2, byNode: true}
)

// pace compares the requests of one transfer, which all have about the same size.
// It is pure: its caller tells it the time.
type pace struct {
	mu                sync.Mutex
	lateness          lateness // zero if no request is ever late
	running, finished int
	began, finishedAt time.Time
	recent            []time.Duration // how long the last few requests took
	nodes             map[round.NodeName]nodePace
}

// nodePace is what one node owes a transfer.
type nodePace struct {
	running int
	// silentSince is when it last finished a request, or was given one while it had none.
	silentSince time.Time
}

// bePatient is for a transfer whose delays say nothing about any one node.
func (p *pace) bePatient() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lateness = lateness{}
}

// restart forgets the requests so far, since those to come have another size.
func (p *pace) restart() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.finished, p.began, p.recent = 0, time.Time{}, nil
}

func (p *pace) isPatient() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lateness == lateness{}
}

func (p *pace) start(name round.NodeName, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.running++
	if p.began.IsZero() {
		p.began, p.nodes = now, map[round.NodeName]nodePace{}
	}
	node := p.nodes[name]
	node.running++
	if node.running == 1 {
		node.silentSince = now
	}
	p.nodes[name] = node
}

func (p *pace) end(name round.NodeName, started, now time.Time, succeeded bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	node := p.nodes[name]
	node.running--
	p.running--
	if succeeded {
		node.silentSince = now
		if p.finished > 0 && started.After(p.finishedAt) {
			// It has overtaken all that were under way, so the wait before it says nothing about the link.
			p.began = p.began.Add(started.Sub(p.finishedAt))
		}
		p.finished, p.finishedAt = p.finished+1, now
		p.recent = append(p.recent[max(len(p.recent)+1-usualWindow, 0):], now.Sub(started))
	}
	p.nodes[name] = node
}

// usual is the median time of the last few requests.
func (p *pace) usual() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.recent) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(p.recent))[len(p.recent)/2]
}

// timeLeft returns how long a request may go on before it should be looked at again.
// It is not positive if the request is late.
func (p *pace) timeLeft(name round.NodeName, started, now time.Time, roundTrip time.Duration) time.Duration {
	usual := p.usual()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.lateness == (lateness{}) {
		return timing.Idle
	}
	waited := now.Sub(started)
	if p.lateness.byNode {
		waited = max(waited, now.Sub(p.nodes[name].silentSince))
	}
	left := max(p.lateness.least, p.lateness.factor*usual) + lossRoundTrips*roundTrip - waited
	if p.finished < max(p.running, 1) {
		return max(left, lookAgain) // most are slow, so no one node is to blame
	}
	// The bank's own link has carried a request at least this often. If that link were
	// the limit, then all those under way would have ended in the time that they add up
	// to, however unfairly they share it. So a slow bank never moves anything.
	linkTime := p.finishedAt.Sub(p.began) / time.Duration(p.finished) * time.Duration(p.running)
	quiet := min(now.Sub(p.finishedAt), now.Sub(started))
	return max(left, min(linkTime*3/2-quiet, lookAgain))
}
