package ledger

import (
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
)

// Each read and write of the ledger wakes every voter several times, whatever it carries. So the calls that each bank
// causes are shared. journal/shared-calls.md measures what these numbers give.
const (
	// overlapAfter is how long callers wait for a call that began before they came. A near ledger has answered
	// by then, and they share the next. With a distant one they would wait twice.
	overlapAfter = 2 * time.Millisecond
	// A round with more banks than fewBanks has a crowd. For those a node makes one call of each kind in a crowdTick,
	// which all the nodes have in common. A smaller round may be one of many in a row, and never waits for that.
	fewBanks  = 256
	crowdTick = 100 * time.Millisecond
)

// crowd paces a node's calls of one kind. It is guarded by the Ledger's mutex.
type crowd struct{ calledAt time.Time }

// pause is how long the next call must wait for company. One that comes alone need not.
func (c *crowd) pause(s *rules.State) (pause time.Duration) {
	if r := s.Current(); r != nil && r.Banks > fewBanks && time.Since(c.calledAt) < crowdTick {
		pause = clock.UntilTick(crowdTick)
	}
	c.calledAt = time.Now().Add(pause)
	return pause
}
