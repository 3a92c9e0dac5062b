// Package clock has the ways to wait that a context can end.
package clock

import (
	"context"
	"time"
)

// Sleep returns when d has passed or ctx ends, and reports whether ctx still lives.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// UntilTick returns the time until the clock next shows a multiple of period, which is never longer than
// period. Loops that poll in this way wake together, and to wake a process costs more than most of them do.
func UntilTick(period time.Duration) time.Duration {
	if period <= 0 {
		return 0
	}
	return period - time.Duration(uint64(time.Now().UnixNano())%uint64(period))
}

// Signal wakes one loop. Wake-ups that come while it is busy merge into one.
type Signal chan struct{}

// NewSignal returns a signal that has not been raised.
func NewSignal() Signal { return make(Signal, 1) }

// Raise never blocks.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Await returns when changed is closed, the signal is raised, d has passed or ctx
// ends. Either channel may be nil.
func Await(ctx context.Context, changed <-chan struct{}, s Signal, d time.Duration) {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-changed:
	case <-s:
	case <-timer.C:
	case <-ctx.Done():
	}
}
