package control

import (
	"context"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A liar can keep deleting the newest orders from the ledger, and a node with an old or empty disk would not miss
// them. So a node that starts tells the others where its chain ends, and they show it the signed order that comes next.
// While one does, it serves no bank, takes no order and signs for no round. It does not adopt that order, which may
// never have been filed: the node that has it puts it back, or another order takes its place.

// orderAfter returns the order that follows a place in this node's chain, if any does. A node that
// cannot reach the ledger shows none. It could not put it back, and a restore may have given it up.
func (c *Controller) orderAfter(at round.Position) *policy.SignedOrder {
	state, err := c.View.Current()
	if _, outOfTouch := c.View.OutOfTouch(); err != nil || outOfTouch ||
		at.Count >= uint64(len(state.Orders)) || state.PositionAt(at.Count) != at {
		return nil
	}
	return state.Orders[at.Count]
}

// noteNextOrders takes the answers of all the nodes to a question that named the end of this one's chain.
func (c *Controller) noteNextOrders(end round.Position, answers []*api.Testimony) {
	state, _ := c.View.State()
	if !slices.ContainsFunc(answers, func(answer *api.Testimony) bool {
		if answer == nil || answer.NextOrder == nil {
			return false
		}
		o, _, err := answer.NextOrder.Open(state.Verifier, c.firstModel().Revoked)
		return err == nil && o.After == end
	}) {
		close(c.inquiries.hasAllOrders)
	}
}

// HasAllOrders reports whether the node has, since its start, had all the orders that the others could show it.
func (c *Controller) HasAllOrders() bool {
	select {
	case <-c.inquiries.hasAllOrders:
		return true
	default:
		return false
	}
}

// recheckWithNewOrders has the closed round checked again if it was checked without an order that was hidden.
func (c *Controller) recheckWithNewOrders(state *rules.State) {
	v := &c.vouching
	if v.hasAllOrders {
		return
	}
	if state.Position() != v.wanted.Orders {
		v.checked = nil
	}
	if c.HasAllOrders() {
		now, _ := c.View.State()
		v.hasAllOrders = state.Position() == now.Position()
	}
}

// catchUpOnOrders greets the other nodes, again and again while one shows an order that this node lacks.
func (c *Controller) catchUpOnOrders(ctx context.Context) {
	select {
	case <-c.greet(ctx).done:
	case <-ctx.Done():
	}
	for asked := 1; ctx.Err() == nil && !c.HasAllOrders(); asked++ {
		if asked == 10 {
			c.Log.Error("serving no bank and signing nothing, since another node shows an order that the ledger lacks")
		}
		clock.Sleep(ctx, min(timing.QuickRetry<<min(asked-1, 10), timing.SlowRetry))
		if end, answers := c.survey(ctx, c.toAsk(), api.Lists{}); ctx.Err() == nil {
			c.noteNextOrders(end, answers)
			c.Blobs.Stored.Raise() // which wakes the loop that vouches
		}
	}
}

// AwaitOrders waits a little for HasAllOrders, and then refuses.
func (c *Controller) AwaitOrders(ctx context.Context) error {
	if c.HasAllOrders() {
		return nil
	}
	if _, err := c.View.Current(); err != nil {
		return err
	}
	c.greet(context.WithoutCancel(ctx))
	if clock.Await(ctx, c.inquiries.hasAllOrders, nil, 2*timing.ProbeTimeout); !c.HasAllOrders() {
		return refusal.New(refusal.Unavailable,
			"%s has started, and may lack orders that other nodes have; try another node, and tell the operator", c.self)
	}
	return nil
}
