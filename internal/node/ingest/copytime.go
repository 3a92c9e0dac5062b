package ingest

import (
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// CopyTime is how long pieces now take to reach the disk of the slowest node that works, apart from its distance.
func (s *Service) CopyTime(state *rules.State) (took time.Duration) {
	for _, node := range state.Nodes {
		if !node.TakesWork() {
			continue
		}
		took = max(took, s.copyTimes.of(node.Name))
		if s.copies.has(node.Name) {
			took = max(took, lateCopyGrace) // Its time is not known yet.
		}
	}
	return took
}

// copyTimes has a moving average, for each node, of how long it took to store a run for this one.
type copyTimes struct {
	mu    sync.Mutex
	nodes map[round.NodeName]copyTime
}

type copyTime struct {
	took time.Duration
	at   time.Time
}

func (c *copyTimes) note(name round.NodeName, took time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := c.nodes[name]; last.isRecent() {
		took = (took + last.took) / 2
	}
	c.nodes[name] = copyTime{took, time.Now()}
}

func (c *copyTimes) of(name round.NodeName) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := c.nodes[name]; last.isRecent() {
		return last.took
	}
	return 0
}

func (c copyTime) isRecent() bool { return time.Since(c.at) < timing.Slack }
