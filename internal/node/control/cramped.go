package control

import (
	"context"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// reportCramped gives up this node's shards of a round whose pieces it has refused for lack of room.
// If that fails, the next refusal brings it back here.
func (c *Controller) reportCramped(ctx context.Context) {
	var recheck <-chan time.Time
	for {
		state, headChanged := c.View.Head()
		// Once only two others work, receipts do not wait for this node, and a retired round may lack its zone.
		// So a mark must go as soon as the node has room.
		marked := state.CrampedIn(c.self)
		if len(marked) > 0 && recheck == nil {
			recheck = time.After(timing.SlowRetry)
		}
		select {
		case <-headChanged:
		case <-recheck:
			recheck = nil
			for _, r := range slices.DeleteFunc(marked, func(r *round.Round) bool { return !c.Blobs.HasRoomFor(r) }) {
				_, _ = c.View.Attempt(ctx, "take up a round's shards again", func(s *rules.State) (*rules.Change, error) {
					return s.MarkRoomy(r.Number, c.self), nil // If that fails, the mark brings it back here.
				})
			}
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
