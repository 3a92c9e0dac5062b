package transport

import (
	"context"
	"time"
)

// AwaitWord reports whether the node has said anything, in any call, since a time. It pings the node if it has not,
// and waits until ctx ends or the ping is refused. It gives up no other call.
func (c *Conn) AwaitWord(ctx context.Context, since time.Time) bool {
	l := &c.liveness
	l.mu.Lock()
	wasHeard := !l.failed && l.heardAt.After(since)
	l.mu.Unlock()
	return wasHeard || l.answers(ctx)
}
