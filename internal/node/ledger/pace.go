package ledger

import (
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
)

// Each read and write of the ledger wakes every voter several times, whatever it carries. So the calls that each bank
// causes are shared. journal/shared-calls.md measures what these numbers give.
const (
	// overlapAfter is how long callers wait for a call that began before they came. A near ledger has answered
	// by then, and they share the next. With a distant one they would wait twice.
	overlapAfter = 2 * time.Millisecond
	// A crowd is callers of one kind who come at over crowdPerSecond, once smallCrowd more than that have come
	// since the head changed. They wait for a tick that all the nodes have in common. Fewer would share too little.
	smallCrowd, crowdPerSecond = 64, 40
	crowdTick                  = 50 * time.Millisecond
)

// crowd counts a node's callers of one kind. It is guarded by the Ledger's mutex.
type crowd struct {
	head    int64
	size    float64
	sizedAt time.Time
}

func (c *crowd) join(head int64) {
	if head > c.head {
		*c = crowd{head: head}
	}
	const largest = smallCrowd + crowdPerSecond/4 // It is over soon after the callers have gone.
	c.size = min(max(c.size-time.Since(c.sizedAt).Seconds()*crowdPerSecond, 0)+1, largest)
	c.sizedAt = time.Now()
}

// pause is how long the next call should wait for company.
func (c *crowd) pause() time.Duration {
	if c.size <= smallCrowd {
		return 0
	}
	return clock.UntilTick(crowdTick)
}
