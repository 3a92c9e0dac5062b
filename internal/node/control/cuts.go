package control

import (
	"context"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
)

// avoidCuts keeps each round's shards to one side of a cut between this node's zone and another, once that has lasted.
func (c *Controller) avoidCuts(ctx context.Context) {
	for ctx.Err() == nil {
		state, changed := c.View.Head()
		for zone, since := range c.View.CutZones() {
			rule := func(s *rules.State) (*rules.Change, error) { return s.AvoidCut(c.View.Self.Zone, zone), nil }
			if change, _ := rule(state); change == nil || time.Since(since) < longestHoldUp {
				continue
			}
			if change, _ := c.View.Attempt(ctx, "move shards off a cut", rule); change != nil {
				c.Log.Warn("one of two zones sits out the round, since they are cut from each other", "other", zone)
			}
		}
		clock.Await(ctx, changed, nil, quietProbeEvery)
	}
}
