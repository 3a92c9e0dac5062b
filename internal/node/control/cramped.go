package control

import (
	"context"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// reportCramped gives up this node's shards of a round whose pieces it has refused for lack of room.
// If that fails, the next refusal brings it back here.
func (c *Controller) reportCramped(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case n := <-c.Blobs.Cramped:
			change, _ := c.View.Attempt(ctx, "give up a round's shards", func(s *rules.State) (*rules.Change, error) {
				return s.MarkCramped(n, c.self), nil
			})
			if change != nil {
				c.Log.Error("the disk has no room for this model's round; enlarge it, or add nodes", "round", n)
			}
			clock.Sleep(ctx, timing.Retry)
		}
	}
}
