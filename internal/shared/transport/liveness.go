package transport

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// No timeout can tell a paused node from a busy one: under overload an honest
// answer takes many seconds. So a node that is slow to answer says that it is still there (heartbeat.go).
// A call that hears nothing pings it on another connection, and is given up only if the ping fails too.
const (
	// With this, a paused node costs each bank about 2 s, once (journal/stopped-or-slow.md).
	silenceBeforePing = 700 * time.Millisecond
	// A node that has stopped is given up after one ProbeTimeout in all.
	minPingTimeout = timing.ProbeTimeout - silenceBeforePing
	maxPingTimeout = 10 * time.Second
	// thaw is the part of that time which is left once other nodes have shown that the caller's link works.
	thaw = minPingTimeout / 2
	// maxSilence ends a call that its node never finishes. calls.go ends one whose connection is lost.
	maxSilence = 2 * timing.Stall
)

var (
	// ErrStopped is the cause of a call that was given up because its node is silent.
	ErrStopped = errors.New("the node has stopped answering")
	errSilent  = errors.New("the call made no progress")
	errLost    = errors.New("the call was lost on the way, although the node answers")
)

// liveness is what a Conn believes about its node.
type liveness struct {
	ping     func(context.Context) error
	askAfter func(ctx context.Context, call string) (state string)
	// expected is how long a ping may take without meaning anything. It is never below leastExpected.
	expected      func() time.Duration
	leastExpected time.Duration
	// awaitUplink, if set, returns when the caller's own link is no longer a likely cause of a late ping.
	// It says for how long that link stood still.
	awaitUplink func(context.Context) time.Duration
	site        atomic.Pointer[site]
	device      Device // may be nil
	awaitsTurn  atomic.Bool

	mu       sync.Mutex
	failed   bool
	pinging  *ping // nil unless one is under way
	pingedAt time.Time
	heardAt  time.Time     // of the last word in any call
	nextWord chan struct{} // if not nil, it is closed at the next
}

type ping struct {
	done chan struct{}
	err  error
	// isUnanswered tells a ping that ran out of time from one that was refused.
	isUnanswered bool
}

func (l *liveness) heard() {
	l.site.Load().heard()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.heardAt, l.failed = time.Now(), false
	if l.nextWord != nil {
		close(l.nextWord)
		l.nextWord = nil
	}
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

// suspect reports whether the node has failed, or its whole site seems silent. If so, it pings
// the node in the background, so that one that has recovered is soon used again.
func (l *liveness) suspect() bool {
	home := l.site.Load()
	isDoubted := home.isDoubted(thaw) && home.isDoubted(2*l.expected())
	l.mu.Lock()
	defer l.mu.Unlock()
	if (l.failed || isDoubted) && time.Since(l.pingedAt) > timing.Retry {
		l.startPing()
	}
	return l.failed || isDoubted
}

// startPing pings the node unless a ping is under way. The caller holds l.mu.
func (l *liveness) startPing() *ping {
	if l.pinging != nil {
		return l.pinging
	}
	p, began := &ping{done: make(chan struct{})}, time.Now()
	l.pinging = p
	go func() {
		defer close(p.done)
		l.takeTurn(p.done)
		ctx, cancel := context.WithTimeout(context.Background(), maxPingTimeout)
		defer cancel()
		p.err = l.ping(ctx)
		p.isUnanswered = ctx.Err() != nil
		l.mu.Lock()
		defer l.mu.Unlock()
		l.pinging, l.pingedAt, l.failed = nil, time.Now(), p.err != nil && !l.heardAt.After(began)
	}()
	return p
}

// answers pings the node until it says anything, on any connection. It is false if a ping is refused, or ctx ends.
func (l *liveness) answers(ctx context.Context) bool {
	for ctx.Err() == nil {
		l.mu.Lock()
		if l.nextWord == nil {
			l.nextWord = make(chan struct{})
		}
		word, p := l.nextWord, l.startPing()
		l.mu.Unlock()
		select {
		case <-word:
			return true
		case <-ctx.Done():
		case <-p.done:
			if !p.isUnanswered {
				return !l.hasFailed()
			}
		}
	}
	return false
}

// wasJustHeard is true while there is no reason for a ping. Where pings are slow, that lasts longer.
func (l *liveness) wasJustHeard() bool {
	recently := max(silenceBeforePing, l.expected())
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.failed && time.Since(l.heardAt) < recently
}

// alive reports whether the node has just been heard, or answers a ping. Where pings are slow, it waits
// longer. For as long as the call lasts, it also waits for the caller's own link.
func (l *liveness) alive(call context.Context) bool {
	if l.wasJustHeard() {
		return true
	}
	home := l.site.Load()
	// Where pings are slow, a silence says little, and each second ping would cost a handshake.
	isSlow := l.expected() > 2*timing.RoundTrip
	if !isSlow {
		home.doubt(l)
	}
	asking, stop := home.untilGivenUp()
	defer stop()
	answer := make(chan bool, 1)
	go func() { answer <- l.answers(asking); stop() }()

	began := time.Now()
	// What has been measured gets twice the margin of what is only assumed.
	patience := func() time.Duration {
		return min(max(4*l.expected()-2*l.leastExpected, minPingTimeout), maxPingTimeout)
	}
	var frozen time.Duration
	isLate := clock.Sleep(asking, patience()-thaw)
	if isLate && isSlow {
		home.doubt(l)
	}
	if isLate && l.awaitUplink != nil {
		waiting, cancel := context.WithCancel(call)
		context.AfterFunc(asking, cancel)
		frozen = l.awaitUplink(waiting)
	}
	// After a freeze each connection goes on only when TCP next repeats a packet, which can take as long again.
	clock.Sleep(asking, max(thaw, frozen))
	// Other nodes may have shown meanwhile that everything is slow.
	clock.Sleep(asking, patience()-time.Since(began))
	stop()
	isAlive := <-answer || l.hasSignedSince(began)
	if !isAlive {
		l.fail()
		if home.isDoubted(patience()) {
			home.giveUp()
		}
	}
	return isAlive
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
		case w.liveness.hasSignedSince(movedAt):
			movedAt = time.Now()
		case time.Since(movedAt) > maxSilence:
			w.cancel(errSilent)
		case time.Since(movedAt) < max(silenceBeforePing, min(w.liveness.expected(), maxPingTimeout)):
		case !w.liveness.alive(w.ctx) && w.moves.Load() == seen:
			w.cancel(ErrStopped)
		case time.Since(movedAt) >= silenceBeforeAsking && !w.isAsking.Swap(true):
			go w.askUntilLost(seen)
		}
	}
}
