package control

import (
	"context"
	"sync"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// trackNodes keeps the ledger's list of nodes true. Only the first model watches the
// nodes themselves, so further models send no probes, and all agree on who is down.
func (c *Controller) trackNodes(ctx context.Context) {
	if c.View.FirstModel == nil {
		var wg sync.WaitGroup
		wg.Go(func() { c.listenToNeighbours(ctx) })
		c.watchNeighbours(ctx)
		wg.Wait()
	} else {
		c.copyNodes(ctx)
	}
}

// copyNodes passes each start, mark, drain and removal on from the first model to this one.
func (c *Controller) copyNodes(ctx context.Context) {
	for ctx.Err() == nil {
		first, firstChanged := c.View.FirstModel.Head()
		state, _ := c.View.State()
		if state.CopyNodes(first) == nil {
			clock.Await(ctx, firstChanged, nil, timing.Idle)
			continue
		}
		c.View.AwaitHead(ctx, state, c.turn(first))
		_, err := c.View.Attempt(ctx, "copy the list of nodes", func(s *rules.State) (*rules.Change, error) {
			return s.CopyNodes(first), nil
		})
		if err != nil {
			clock.Sleep(ctx, timing.Retry)
		}
		c.View.AwaitHead(ctx, state, timing.Retry)
	}
}
