// Package patience gives tests a time limit that does not run while the machine is paused.
//
// A limit is there to turn a hang into a failure. One on the ordinary clock also fails a sound test whose
// process is stopped. Time in which the process is only starved counts, since the code under test may be the cause.
package patience

import (
	"context"
	"fmt"
	"time"
)

// A limit looks at the clock every tick. A process that takes over longestWait to wake was stopped.
const tick, longestWait = 10 * time.Millisecond, time.Second

// WithLimit is like context.WithTimeout, but counts only the first second of each stop of this process.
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
			used, last = used+min(now.Sub(last), longestWait), now
		}
		cancel(fmt.Errorf("the test's limit of %v has run out", limit))
	}()
	return ctx, func() { cancel(nil) }
}
