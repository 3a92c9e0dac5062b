package admission

import (
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A piece stays in memory until its upload's receipt comes, or else must be read back from the disk. Two dozen
// large uploads at once finish no sooner than a few at a time, and none of them fits. But pieces are not overdue
// then, so the gauge sees nothing. The door therefore also lets in only so many bytes, and more of them whenever it
// finds the processor with nothing else to do. Slow uploads leave it idle, so those still go side by side.
const (
	// An allowance is full again after so many idle polls, or after refillWithin on a node that is never idle.
	idlePollsToRefill = 2
	refillWithin      = 2 * time.Second
)

// allowance is a bucket of bytes, which the last upload may overdraw.
type allowance struct {
	size int
	// isIdle is nil if nothing is known of the processor. There is then no limit.
	isIdle func() bool

	spent    float64
	filledAt time.Time
}

// hasRoom must be called at each poll of the door.
func (a *allowance) hasRoom() bool {
	if a.isIdle == nil {
		return true
	}
	if passed := time.Since(a.filledAt); passed >= doorPoll {
		within := refillWithin
		if a.isIdle() {
			within = idlePollsToRefill * doorPoll
		}
		a.spent, a.filledAt = max(0, a.spent-float64(a.size)*float64(passed)/float64(within)), time.Now()
	}
	return a.spent < float64(a.size)
}

// spend counts what an upload stores on all nodes, since each of them has a door, and a bank passes only one.
func (a *allowance) spend(updateBytes int64) {
	a.spent += min(float64(updateBytes*round.ActiveReplicas), 2*float64(a.size))
}
