package transport

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// No timeout can tell a paused node from a busy one: under overload an honest
// answer takes many seconds. So a call that has gone silent pings the node on
// another connection, and is given up only if the ping fails too.
const (
	// With this, a paused node costs each bank about 2 s, once (journal/stopped-or-slow.md).
	silenceBeforePing = 700 * time.Millisecond
	// A node that has stopped is given up after one ProbeTimeout in all.
	minPingTimeout = timing.ProbeTimeout - silenceBeforePing
	maxPingTimeout = 10 * time.Second
	// maxSilence ends a call that its node never finishes. calls.go ends one whose connection is lost.
	maxSilence = 2 * timing.Stall
)

var (
	errStopped = errors.New("the node has stopped answering")
	errSilent  = errors.New("the call made no progress")
	errLost    = errors.New("the call was lost on the way, although the node answers")
)

// liveness is what a Conn believes about its node.
type liveness struct {
	ping     func(context.Context) error
	askAfter func(ctx context.Context, call string) (state string)
	// expected is how long a ping may take without meaning anything.
	expected func() time.Duration
	// awaitUplink, if set, returns when the caller's own link is no longer a likely cause of a late ping.
	awaitUplink func(ping <-chan struct{})

	mu       sync.Mutex
	failed   bool
	pinging  chan struct{} // closed when the ping under way has ended
	pingedAt time.Time
	heardAt  time.Time // of the last answer to any call
}

func (l *liveness) heard() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.heardAt = time.Now()
}

func (l *liveness) fail() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.failed = true
}

func (l *liveness) hasFailed() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.failed
}

// suspect reports whether the node has failed. If so, it pings the node in the
// background, so that one that has recovered is soon used again.
func (l *liveness) suspect() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failed && time.Since(l.pingedAt) > timing.Retry {
		l.startPing()
	}
	return l.failed
}

// startPing pings the node unless a ping is under way. The caller holds l.mu.
func (l *liveness) startPing() <-chan struct{} {
	if l.pinging != nil {
		return l.pinging
	}
	done := make(chan struct{})
	l.pinging = done
	go func() {
		defer close(done)
		ctx, cancel := context.WithTimeout(context.Background(), maxPingTimeout)
		defer cancel()
		err := l.ping(ctx)
		l.mu.Lock()
		defer l.mu.Unlock()
		l.pinging, l.pingedAt, l.failed = nil, time.Now(), err != nil
	}()
	return done
}

// alive reports whether the node has just answered, or answers a ping. Where
// pings are slow, it sends fewer and waits longer.
func (l *liveness) alive() bool {
	expected := l.expected()
	l.mu.Lock()
	if !l.failed && time.Since(l.heardAt) < max(silenceBeforePing, expected) {
		l.mu.Unlock()
		return true
	}
	done, timeout := l.startPing(), min(max(4*expected, minPingTimeout), maxPingTimeout)
	l.mu.Unlock()
	isLateAfter := func(wait time.Duration) bool {
		select {
		case <-done:
			return false
		case <-time.After(wait):
			return true
		}
	}
	const thaw = minPingTimeout / 2 // what the ping is still given once the link is seen to work
	if isLateAfter(timeout - thaw) {
		if l.awaitUplink != nil {
			l.awaitUplink(done)
		}
		// Other nodes may have shown meanwhile that everything is slow.
		if isLateAfter(thaw) && isLateAfter(min(4*l.expected(), maxPingTimeout)-timeout) {
			l.fail()
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.failed
}

// watchdog cancels one call if it stops making progress.
type watchdog struct {
	liveness *liveness
	ctx      context.Context
	cancel   context.CancelCauseFunc
	moves    atomic.Int64
	name     string
	socket   atomic.Pointer[batchingSocket]
	isAsking atomic.Bool
}

func (l *liveness) watch(ctx context.Context, quiet time.Duration) (context.Context, *watchdog) {
	w := &watchdog{liveness: l, name: rand.Text()}
	w.ctx, w.cancel = context.WithCancelCause(ctx)
	go w.run(quiet)
	return w.ctx, w
}

func (w *watchdog) progress() { w.moves.Add(1) }
func (w *watchdog) stop()     { w.cancel(nil) }

func (w *watchdog) run(quiet time.Duration) {
	const tick = silenceBeforePing / 4
	seen, movedAt := int64(0), time.Now().Add(quiet)
	for timer := time.NewTimer(quiet + tick); ; timer.Reset(tick) {
		select {
		case <-w.ctx.Done():
			return
		case <-timer.C:
		}
		switch moves := w.moves.Load(); {
		case moves != seen:
			seen, movedAt = moves, time.Now()
		case time.Since(movedAt) > maxSilence:
			w.cancel(errSilent)
		case time.Since(movedAt) < max(silenceBeforePing, min(w.liveness.expected(), maxPingTimeout)):
		case !w.liveness.alive() && w.moves.Load() == seen:
			w.cancel(errStopped)
		case time.Since(movedAt) >= silenceBeforeAsking && !w.isAsking.Swap(true):
			go w.askUntilLost(seen)
		}
	}
}
