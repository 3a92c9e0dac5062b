// Package patience gives tests a time limit that does not run while the machine keeps them from running.
//
// A limit is there to turn a hang into a failure. One on the ordinary clock also fails a sound test whose
// process is stopped or starved. On a machine that does neither, this limit is the same as that one.
package patience

import (
	"context"
	"fmt"
	"time"
)

// tick is how often a limit looks at the clock. A process that wakes over a tick late was kept waiting.
const tick = 10 * time.Millisecond

// WithLimit is like context.WithTimeout, but leaves out the time by which this process is woken too late.
// The context has no deadline, and its error is context.Canceled.
func WithLimit(parent context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	return withLimit(parent, limit, time.Sleep)
}

func withLimit(
	parent context.Context, limit time.Duration, sleep func(time.Duration),
) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		for used, last := time.Duration(0), time.Now(); used < limit && ctx.Err() == nil; {
			sleep(tick)
			now := time.Now()
			used, last = used+min(now.Sub(last), 2*tick), now
		}
		cancel(fmt.Errorf("the test's limit of %v has run out", limit))
	}()
	return ctx, func() { cancel(nil) }
}
