package witness

import (
	"context"
	"maps"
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

// The greetings of greeting.go also tell package orders whether this node lacks any.

// recheckWithNewOrders has the closed round checked again if it was checked without an order that was hidden.
func (w *Service) recheckWithNewOrders(state *rules.State) {
	v := &w.vouching
	v.hasAllOrders = v.hasAllOrders && w.Orders.HasAll()
	if (!v.hasAllOrders || !v.isCleared) && state.Position() != v.wanted.Orders {
		v.checked = nil
	}
	if !v.hasAllOrders && w.Orders.HasAll() {
		now, _ := w.View.State()
		v.hasAllOrders = state.Position() == now.Position()
	}
}

// catchUpOnOrders greets the other nodes, again and again while one shows an order that this node lacks.
func (w *Service) catchUpOnOrders(ctx context.Context) {
	select {
	case <-w.greet(ctx).done:
	case <-ctx.Done():
	}
	for asked := 1; ctx.Err() == nil && !w.Orders.HasAll(); asked++ {
		if why := w.Orders.Lacked(); asked == 10 && why != nil && w.Orders.IsShownOne() {
			w.Log.Error("serving no bank and signing nothing, since another node shows an order that the ledger lacks",
				"reason", why)
		} else if asked == 10 && why != nil {
			w.Log.Warn("serving no bank and signing nothing, until more nodes answer", "reason", why)
		}
		clock.Sleep(ctx, min(timing.QuickRetry<<min(asked-1, 10), timing.SlowRetry))
		nodes, end := w.toAsk(), w.Orders.End()
		if answers := w.survey(ctx, nodes, api.Lists{}, end); ctx.Err() == nil {
			w.Orders.Hear(end, nodes, answers)
			w.Blobs.Stored.Raise() // which wakes the loop that vouches
		}
	}
}

// AwaitOrders waits a little for HasAllOrders, and then refuses.
func (w *Service) AwaitOrders(ctx context.Context) error {
	if w.Orders.HasAll() {
		return nil
	}
	if _, err := w.View.Current(); err != nil {
		return err
	}
	w.greet(context.WithoutCancel(ctx))
	if w.Orders.IsExcused() {
		return nil
	}
	clock.Await(ctx, w.Orders.Opened(), nil, 2*timing.ProbeTimeout)
	if !w.Orders.HasAll() && !w.Orders.IsExcused() {
		return refusal.New(refusal.Unavailable,
			"%s may lack orders that other nodes have; try another node, and tell the operator", w.self)
	}
	return nil
}

// FreshOrdersToTake is FreshOrders before an order is carried out. It does not wait if that revokes the only node
// which shows another, or a liar that has kept an order back could never be revoked once all have restarted.
func (w *Service) FreshOrdersToTake(ctx context.Context, o *policy.Order) (*rules.State, error) {
	if w.Orders.IsEndedBy(o) {
		return w.ordersThatRemain(ctx, w.View.FreshRounds)
	}
	return w.FreshOrders(ctx)
}

// FreshOrders is the view's FreshRounds, for an answer that rests on the chain of orders. Banks and operators
// believe such an answer from two nodes. One that forges the ledger can delete the newest orders and
// make the others restart, and they must not then be its second.
func (w *Service) FreshOrders(ctx context.Context) (*rules.State, error) {
	return w.ordersIn(ctx, w.View.FreshRounds)
}

// Reader returns a view of the ledger.
type Reader func(context.Context) (*rules.State, error)

func (w *Service) ordersIn(ctx context.Context, read Reader) (*rules.State, error) {
	if _, err := w.View.Current(); err != nil {
		return nil, err
	}
	if err := w.AwaitOrders(ctx); err != nil {
		return nil, err
	}
	return w.ordersThatRemain(ctx, read)
}

func (w *Service) ordersThatRemain(ctx context.Context, read Reader) (*rules.State, error) {
	seen := w.vouching.seen.Load().Orders // This is read first, since another order may come meanwhile.
	state, err := read(ctx)
	if err != nil {
		return nil, err
	}
	if err := checkOrdersRemain(state, seen); err != nil {
		return nil, refusal.New(refusal.Unavailable, "%v; tell the operator", err)
	}
	return state, nil
}

// Others names the nodes that may have witnessed an order, apart from this one.
func (w *Service) Others() (names []round.NodeName) {
	for _, node := range w.toAsk() {
		names = append(names, node.Name)
	}
	return names
}

// toldOrder is the end of a node's chain, just after that node had carried out an order.
type toldOrder struct {
	end round.Position
	by  identity.Identity
}

// SpreadOrder tells all the nodes of an order that this one has just carried out, if the cluster has three witnesses.
// A forger could otherwise keep it from two that run, and have them name a replaced key until they next ask.
// It reports whether the cluster has four nodes, and this one has heard no third.
func (w *Service) SpreadOrder(ctx context.Context) (areTwoOfFour bool) {
	hasNodeLeft := len(w.turnover().left) > 0
	if !hasNodeLeft && w.Witnesses() == round.VouchersNeeded && w.Partner() == "" {
		return false
	}
	nodes := w.toAsk()
	news := &api.Inquiry{Word: w.ownWord(), Orders: w.Orders.End(), IsNewOrder: true, HasNodeLeft: hasNodeLeft}
	roll := w.roll(nodes, w.ask(ctx, nodes, news))
	return 1+len(roll) == round.NodesForMostWitnesses && !roll.MaySign()
}

func (w *Service) noteTheirOrders(state *rules.State, from round.NodeName, q *api.Inquiry) {
	if state.Extends(q.Orders) {
		return
	}
	w.greetAgain(from)
	if q.HasNodeLeft {
		w.depositions.askAll()
	}
	in := &w.inquiries
	in.mu.Lock()
	defer in.mu.Unlock()
	if q.IsNewOrder && q.Orders.Count >= in.told[from].end.Count {
		in.told[from] = toldOrder{q.Orders, q.Commitment.By}
	}
}

// lacksToldOrder reports whether a node that counts has spread an order that the view lacks.
func (w *Service) lacksToldOrder() bool {
	state, in := w.View.FirstState(), &w.inquiries
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, order := range in.told {
		if !state.Extends(order.end) && !state.Revoked.Bars(order.by) {
			return true
		}
	}
	return false
}

// compareOrders holds a state against the orders that a node had when it handed over.
func (w *Service) compareOrders(seen api.Seen, state *rules.State) (hasMore, differs bool) {
	if seen.Orders > uint64(len(state.Orders)) && seen.ResumedAt >= state.ResumedAt {
		return true, false
	}
	said := &api.Testimony{Chain: seen.Chain, ResumedAt: seen.ResumedAt, SinceRestore: seen.SinceRestore}
	return false, seen.Chain.Count > 0 && w.Orders.Differs(said)
}

// OrdersForKey is FreshOrders for any view. It also refuses while that lacks an order that was spread, or that a silent
// node has handed over. A forger can stop the order's witnesses, and have this node start again meanwhile.
func (w *Service) OrdersForKey(ctx context.Context, read Reader) (*rules.State, error) {
	in, handed := &w.inquiries, w.handedOver() // These are read first, since another order may come meanwhile.
	in.mu.Lock()
	told := maps.Clone(in.told)
	maps.DeleteFunc(handed, func(name round.NodeName, _ api.Seen) bool { return in.answering[name] })
	in.mu.Unlock()
	state, err := w.ordersIn(ctx, read)
	// A restore may have lost orders honestly. No node names a key until it is confirmed, but letters must get through.
	if err != nil || state.RestoredAt > state.ResumedAt {
		return state, err
	}
	var knowMore []round.NodeName
	for name, order := range told {
		if !state.Extends(order.end) && !w.View.FirstState().Revoked.Bars(order.by) {
			knowMore = append(knowMore, name)
		}
	}
	for name, seen := range handed {
		if hasMore, differs := w.compareOrders(seen, state); hasMore || differs {
			knowMore = append(knowMore, name)
		}
	}
	knowMore = slices.DeleteFunc(knowMore, w.isRevoked)
	if len(knowMore) > 0 {
		return nil, refusal.New(refusal.Unavailable, "%s has heard from %s of an order that the ledger lacks; "+
			"try another node, and tell the operator", w.self, slices.Min(knowMore))
	}
	return state, nil
}
