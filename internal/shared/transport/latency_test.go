package transport

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestASlowNodeIsBelievedDeadOnlyIfOthersAreQuick(t *testing.T) {
	const slow = 3 * time.Second
	for name, c := range map[string]struct {
		others []string // the nodes that were as slow
		ago    time.Duration
		alive  bool
	}{
		"alone":          {},
		"with one other": {others: []string{"b"}},
		"with two":       {others: []string{"b", "c"}, alive: true},
		"two, long ago":  {others: []string{"b", "c"}, ago: latencyMemory},
		"itself before":  {others: []string{"a"}, ago: latencyMemory, alive: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var seen latencies
				for _, node := range c.others {
					seen.note(node, slow)
				}
				time.Sleep(c.ago)
				l := liveness{
					ping:     func(context.Context) error { time.Sleep(slow); return nil },
					expected: func() time.Duration { return seen.expected("a") },
				}
				if got := l.alive(t.Context()); got != c.alive {
					t.Errorf("alive is %v, want %v", got, c.alive)
				}
				time.Sleep(slow) // for the ping to end
			})
		})
	}
}
