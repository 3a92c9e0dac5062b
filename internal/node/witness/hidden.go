package witness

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
//
// A node whose disk was empty has nothing but the others' word. So it also waits until two of them answer, of which
// one is honest, or until the only other does, if all the rest are revoked.
// Any other node goes on without those that are silent, or one dead node of three would stop the rounds.
// That is why it keeps asking those, and waits again once one shows an order. Every node also asks all the others about
// once a minute, and before it signs for a round, when it goes by what silent ones handed over too.
//
// The liar can also file, in an order's place, another that it has kept back. So the answers name a place in each
// node's own chain, and a node waits in the same way while one is not in its own. Only an operator knows which is right.

// witnessesNeeded is how many other nodes must tell one whose disk was empty that it lacks no order.
const witnessesNeeded = 2

// orderAfter returns the order that follows a place in this node's chain, if any
// does. It needs no ledger, since a forger can keep that from this node.
func (w *Service) orderAfter(at round.Position) *policy.SignedOrder {
	state, _ := w.View.State()
	if at.Count >= uint64(len(state.Orders)) || state.PositionAt(at.Count) != at {
		return nil
	}
	return state.Orders[at.Count]
}

func (w *Service) endOfOrders() round.Position {
	state, _ := w.View.State()
	return state.Position()
}

// shownOrder says who showed an order that follows the end of this node's chain, when they were last asked.
type shownOrder struct {
	after round.Position
	by    []identity.Identity
	// witnesses have shown the next order, and have not answered otherwise since. The liar can make them restart.
	// One that only has another chain is let go if it is silent: to stop it is how an operator chooses between two.
	witnesses []identity.Identity
	// differsAt, unless it is 0, is a place at which the first of them has another order than this node.
	differsAt uint64
	// isCurrent is set if one of them was in touch with the ledger.
	isCurrent bool
	// isUnheard is set if the node's disk was empty, and too few answered. Those in silent did not.
	isUnheard bool
	silent    []round.NodeName
}

// noteNextOrders takes the nodes' answers to a question that named the end of this one's chain.
func (w *Service) noteNextOrders(end round.Position, nodes []round.Node, answers []*api.Testimony) {
	shown, answered := &shownOrder{after: end}, map[round.NodeName]bool{}
	for i, answer := range answers {
		if answer == nil {
			continue
		}
		answered[nodes[i].Name] = true
		if showsNext := w.showsNext(end, answer); showsNext || w.differs(answer) {
			by := identity.Identity{Role: identity.Node, Name: string(nodes[i].Name), Serial: answer.Commitment.By.Serial}
			if showsNext {
				shown.witnesses = append(shown.witnesses, by)
			} else if len(shown.by) == 0 {
				shown.differsAt = answer.Chain.Count
			}
			shown.isCurrent = shown.isCurrent || showsNext && !answer.IsOutOfTouch
			shown.by = append(shown.by, by)
		}
	}
	if len(answered) < witnessesNeeded && w.IsNew != nil && w.IsNew() {
		shown.silent = slices.DeleteFunc(w.possibleWitnesses(nodes), func(name round.NodeName) bool { return answered[name] })
		shown.isUnheard = len(answered) == 0 || len(shown.silent) > 0
	}
	w.holdToSilentWitnesses(shown, answered)
	w.inquiries.shown.Store(shown)
	if hasAll, had := len(shown.by) == 0 && !shown.isUnheard, w.HasAllOrders(); hasAll && !had {
		close(*w.inquiries.hasAllOrders.Load())
	} else if had && !hasAll {
		w.inquiries.hasAllOrders.Store(new(make(chan struct{})))
	}
}

func (w *Service) holdToSilentWitnesses(shown *shownOrder, answered map[round.NodeName]bool) {
	last := w.inquiries.shown.Load()
	if last == nil || last.after != shown.after {
		return
	}
	for _, node := range last.witnesses {
		if !answered[round.NodeName(node.Name)] && !w.firstModel().Revoked.Bars(node) {
			if shown.witnesses = append(shown.witnesses, node); !shown.isUnheard { // Otherwise it waits anyway.
				shown.by = append(shown.by, node)
			}
		}
	}
}

// differs reports whether a node says that it has another order than this one in some place. A disk from before a
// restore or an override has that honestly, and gives way by itself. Its orders confirm another restore, or none.
func (w *Service) differs(answer *api.Testimony) bool {
	state, _ := w.View.State()
	return answer != nil && answer.ResumedAt == state.ResumedAt && !state.Extends(answer.Chain)
}

// possibleWitnesses adds to the nodes that were asked those which a forger may have taken off the ledger's list.
func (w *Service) possibleWitnesses(asked []round.Node) []round.NodeName {
	names := slices.Clone(w.KitNodes)
	for _, node := range asked {
		names = append(names, node.Name)
	}
	if w.Voters != nil {
		for _, voter := range w.Voters() {
			names = append(names, round.NodeName(voter))
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(n round.NodeName) bool { return n == w.self || w.isRevoked(n) })
}

// isExcused reports whether the node goes on for now, since the order that it is shown may be one that a restore gave
// up. The operator must be able to resume. Any node can forge a restore, so this one signs nothing and asks on.
func (w *Service) isExcused() bool {
	state, _ := w.View.State()
	shown := w.inquiries.shown.Load()
	return shown != nil && !shown.isCurrent && !shown.isUnheard && state.RestoredAt > state.ResumedAt
}

// showsNext reports whether an answer has an order that a node can have accepted after end. Only the revocations
// before that place count, in this model's own chain: the order may have been given before any other.
func (w *Service) showsNext(end round.Position, answer *api.Testimony) bool {
	if answer == nil || answer.NextOrder == nil {
		return false
	}
	state, _ := w.View.State()
	o, by, err := answer.NextOrder.Open(state.Verifier, nil)
	if err == nil && o.After == end && state.Position() == end {
		if err = state.Revoked.CheckAt(by, round.AtAnyMoment); err == nil {
			_, err = state.Decide(o, by)
		}
	}
	return err == nil && o.After == end
}

// LackedOrder says for which order or which nodes this one waits, or returns nil.
func (w *Service) LackedOrder() error {
	state, _ := w.View.State()
	_, isOutOfTouch := w.View.OutOfTouch() // It cannot then know what the ledger lacks.
	switch shown := w.inquiries.shown.Load(); {
	case shown == nil || w.isExcused():
	case shown.differsAt > 0:
		return fmt.Errorf("%s says that it has another order %d than this node: either it lies, or some node has "+
			"replaced an order in the ledger; find out which orders were confirmed", shown.by[0].Name, shown.differsAt)
	case len(shown.by) > 0 && shown.after == state.Position() && !isOutOfTouch:
		return fmt.Errorf("%s shows an order %d that the ledger lacks: either another node keeps deleting it, "+
			"or it was never filed; revoke nobody until you know which", shown.by[0].Name, shown.after.Count+1)
	case shown.isUnheard && len(shown.silent) > 0: // With none silent it is alone, and no round can publish.
		return fmt.Errorf("its disk was empty, and two other nodes must tell it of the orders; these do not answer: %v",
			shown.silent[:min(len(shown.silent), refusal.MaxOthers)])
	}
	return nil
}

// FreshOrdersToTake is FreshOrders before an order is carried out. It does not wait if that revokes the only node
// which shows another, or a liar that has kept an order back could never be revoked once all have restarted.
func (w *Service) FreshOrdersToTake(ctx context.Context, o *policy.Order) (*rules.State, error) {
	shown := w.inquiries.shown.Load()
	isSpared := func(node identity.Identity) bool {
		r := o.Revoke.Canonical()
		return r != round.RevocationOfNode(round.NodeName(node.Name)) && r != round.Revocation{Serial: node.Serial}
	}
	if o.Revoke == nil || shown == nil || shown.isUnheard || slices.ContainsFunc(shown.by, isSpared) {
		return w.FreshOrders(ctx)
	}
	return w.ordersThatRemain(ctx)
}

// HasAllOrders reports whether the node had all the orders that the others could show it, when it last asked.
func (w *Service) HasAllOrders() bool {
	select {
	case <-*w.inquiries.hasAllOrders.Load():
		return true
	default:
		return false
	}
}

// recheckWithNewOrders has the closed round checked again if it was checked without an order that was hidden.
func (w *Service) recheckWithNewOrders(state *rules.State) {
	v := &w.vouching
	v.hasAllOrders = v.hasAllOrders && w.HasAllOrders()
	if (!v.hasAllOrders || !v.isCleared) && state.Position() != v.wanted.Orders {
		v.checked = nil
	}
	if !v.hasAllOrders && w.HasAllOrders() {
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
	for asked := 1; ctx.Err() == nil && !w.HasAllOrders(); asked++ {
		if why := w.LackedOrder(); asked == 10 && why != nil && len(w.inquiries.shown.Load().by) > 0 {
			w.Log.Error("serving no bank and signing nothing, since another node shows an order that the ledger lacks",
				"reason", why)
		} else if asked == 10 && why != nil {
			w.Log.Warn("serving no bank and signing nothing, until more nodes answer", "reason", why)
		}
		clock.Sleep(ctx, min(timing.QuickRetry<<min(asked-1, 10), timing.SlowRetry))
		nodes, end := w.toAsk(), w.endOfOrders()
		if answers := w.survey(ctx, nodes, api.Lists{}, end); ctx.Err() == nil {
			w.noteNextOrders(end, nodes, answers)
			w.Blobs.Stored.Raise() // which wakes the loop that vouches
		}
	}
}

// AwaitOrders waits a little for HasAllOrders, and then refuses.
func (w *Service) AwaitOrders(ctx context.Context) error {
	if w.HasAllOrders() {
		return nil
	}
	if _, err := w.View.Current(); err != nil {
		return err
	}
	w.greet(context.WithoutCancel(ctx))
	if w.isExcused() {
		return nil
	}
	clock.Await(ctx, *w.inquiries.hasAllOrders.Load(), nil, 2*timing.ProbeTimeout)
	if !w.HasAllOrders() && !w.isExcused() {
		return refusal.New(refusal.Unavailable,
			"%s may lack orders that other nodes have; try another node, and tell the operator", w.self)
	}
	return nil
}
