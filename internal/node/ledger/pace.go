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
	// After each change of the head a node has freeCalls of each kind, and it gains callsPerSecond.
	// A quick round never needs more. In a crowd, the rest wait for a tick that all the nodes have in common.
	freeCalls, callsPerSecond = 32, 16
	crowdTick                 = 50 * time.Millisecond
)

// pace counts a node's calls of one kind. It is guarded by the Ledger's mutex.
type pace struct {
	head   int64
	used   float64
	usedAt time.Time
}

// next counts a call, and returns how long that should wait for company.
func (p *pace) next(head int64) time.Duration {
	if head > p.head {
		*p = pace{head: head}
	}
	now := time.Now()
	p.used, p.usedAt = max(p.used-now.Sub(p.usedAt).Seconds()*callsPerSecond, 0)+1, now
	if p.used <= freeCalls {
		return 0
	}
	p.used = min(p.used, freeCalls+callsPerSecond/4) // It is free again soon after the crowd has gone.
	return clock.UntilTick(crowdTick)
}
