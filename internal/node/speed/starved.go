package speed

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A node whose machine keeps the processor from it needs no trial, because it can tell: its timers are late
// although it uses little time. One that is only overloaded uses much. journal/groups-behind.md has the runs.

const (
	// A nap begins when the process has just been woken, so it shows how long the process waits for its next turn.
	napLength, napEvery = 25 * time.Millisecond, 250 * time.Millisecond
	// Of the last napsKept naps, napsIgnored at each end may be chance.
	napsKept, napsIgnored = 6, 1
	// A starved node is at least starvedLag late, and starvedFactor times as late as the node that marks it.
	starvedLag, starvedFactor = 40 * time.Millisecond, 4
	starvedCores              = 0.3
	busyMemory                = 5 * time.Second
)

// Naps measures how promptly this process runs. The zero value has measured nothing.
type Naps struct {
	mu   sync.Mutex
	last []nap
	// busyAt is when its goroutines last kept waiting for their turns.
	busyAt atomic.Pointer[time.Time]
}

type nap struct {
	endedAt time.Time
	// late is by how much it overran, and used is the process's processor time at its end.
	late, used time.Duration
}

// Take takes naps while the node is active, until ctx ends.
func (n *Naps) Take(
	ctx context.Context, activity *clock.Activity, processorTime func() time.Duration, isBusy func() bool,
) {
	for activity.Sleep(ctx, napEvery, timing.Idle) {
		due := time.Now().Add(napLength)
		clock.Sleep(ctx, napLength)
		n.note(nap{time.Now(), time.Since(due), processorTime()})
		if isBusy() {
			n.busyAt.Store(new(time.Now()))
		}
	}
}

func (n *Naps) note(newest nap) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.last = append(n.last[max(len(n.last)+1-napsKept, 0):], newest)
}

// read returns how late the recent naps were at least and at most, and the cores that the process used meanwhile.
func (n *Naps) read() (least, most time.Duration, cores float64, isKnown bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.last) < napsKept || time.Since(n.last[0].endedAt) > napsKept*timing.ProbeTimeout {
		return 0, 0, 0, false
	}
	var lags []time.Duration
	for _, each := range n.last {
		lags = append(lags, each.late)
	}
	slices.Sort(lags)
	first, last := n.last[0], n.last[napsKept-1]
	cores = float64(last.used-first.used) / float64(last.endedAt.Sub(first.endedAt))
	return lags[napsIgnored], lags[napsKept-1-napsIgnored], cores, true
}

// Starvation is how long the process has lately waited for each turn, or 0 unless it is starved.
func (n *Naps) Starvation() time.Duration {
	if least, _, cores, _ := n.read(); least >= starvedLag && cores < starvedCores {
		return least
	}
	return 0
}

// isFarPrompterThan reports whether another node's starvation is its own trouble, and not that of all machines.
func (n *Naps) isFarPrompterThan(starvation time.Duration) bool {
	_, most, cores, isKnown := n.read()
	// A process that is starved too wakes promptly for a while whenever it has had a rest.
	if at := n.busyAt.Load(); at != nil && time.Since(*at) < busyMemory && cores < starvedCores {
		return false
	}
	return isKnown && starvation >= max(starvedLag, starvedFactor*most)
}
