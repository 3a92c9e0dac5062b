package control

import (
	"context"
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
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

// shownOrder says who showed an order that follows the end of this node's chain, when they were last asked.
type shownOrder struct {
	after round.Position
	by    []identity.Identity
}

// noteNextOrders takes the answers of all the nodes to a question that named the end of this one's chain.
func (c *Controller) noteNextOrders(end round.Position, nodes []round.Node, answers []*api.Testimony) {
	shown := &shownOrder{after: end}
	for i, answer := range answers {
		if answer != nil && answer.NextOrder != nil && c.mayFollow(end, answer.NextOrder) {
			shown.by = append(shown.by,
				identity.Identity{Role: identity.Node, Name: string(nodes[i].Name), Serial: answer.Commitment.By.Serial})
		}
	}
	if c.inquiries.shown.Store(shown); len(shown.by) == 0 {
		close(c.inquiries.hasAllOrders)
	}
}

// mayFollow is false for an order that no node can have accepted at that place.
func (c *Controller) mayFollow(end round.Position, signed *policy.SignedOrder) bool {
	state, _ := c.View.State()
	o, by, err := signed.Open(state.Verifier, c.firstModel().Revoked)
	if err == nil && o.After == end && state.Position() == end {
		_, err = state.Decide(o, by)
	}
	return err == nil && o.After == end
}

// LackedOrder says which order the node waits for, or returns nil.
func (c *Controller) LackedOrder() error {
	state, _ := c.View.State()
	shown := c.inquiries.shown.Load()
	if shown == nil || len(shown.by) == 0 || shown.after != state.Position() {
		return nil
	}
	return fmt.Errorf("%s shows an order %d that the ledger lacks: either some node keeps deleting it, "+
		"or it was never filed", shown.by[0].Name, shown.after.Count+1)
}

// FreshOrdersToTake is FreshOrders before an order is carried out. It does not wait if that revokes the only node
// which shows another, or a liar that has kept an order back could never be revoked once all have restarted.
func (c *Controller) FreshOrdersToTake(ctx context.Context, o *policy.Order) (*rules.State, error) {
	shown := c.inquiries.shown.Load()
	if o.Revoke == nil || shown == nil || slices.ContainsFunc(shown.by, func(node identity.Identity) bool {
		r := o.Revoke.Canonical()
		return r != round.RevocationOfNode(round.NodeName(node.Name)) && r != round.Revocation{Serial: node.Serial}
	}) {
		return c.FreshOrders(ctx)
	}
	return c.ordersThatRemain(ctx)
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
			c.Log.Error("serving no bank and signing nothing, since another node shows an order that the ledger lacks",
				"reason", c.LackedOrder())
		}
		clock.Sleep(ctx, min(timing.QuickRetry<<min(asked-1, 10), timing.SlowRetry))
		nodes := c.toAsk()
		if end, answers := c.survey(ctx, nodes, api.Lists{}); ctx.Err() == nil {
			c.noteNextOrders(end, nodes, answers)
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
