package witness

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/witness/decide"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// If every signer asked every node, a close would cost the square of the cluster's size. So in a large cluster only
// three do, the *gatherers*, and the other signers take the word of two of those. One of the two is honest. It has
// told all the nodes of the statement, and heard nothing against it, just as the signer itself would have.
// Whenever that word does not come, the signer asks all the nodes after all. journal/gathered-testimony.md argues this.

const (
	// mostAskedByAll is the largest cluster in which every signer asks for itself, which saves half a round trip.
	mostAskedByAll = 16
	// A gatherer holds a question for less long than its caller waits. It is asked often enough
	// to outlast its own wait for a silent node.
	clearanceHold, clearanceTries = timing.ProbeTimeout / 2, 5
	// connectEvery keeps the connections for the next close from being closed as idle.
	connectEvery = timing.Stall / 2
)

// clearances has the newest statement that this node is free to sign.
type clearances struct {
	mu      sync.Mutex
	newest  api.Clearance
	changed chan struct{}
}

func (c *clearances) get() (api.Clearance, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.newest, c.changed
}

func (c *clearances) set(newest api.Clearance) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if newest != c.newest {
		close(c.changed)
		c.newest, c.changed = newest, make(chan struct{})
	}
}

// noteClearance is called by the loop that vouches. A clearance outlasts its round, for the signers that are behind.
func (w *Service) noteClearance(state *rules.State, objection error) {
	switch v := &w.vouching; {
	case v.isCleared && v.durable == v.wanted:
		w.clearances.set(api.Clearance{Round: v.durable.Round, Statement: v.durable.Statement, Orders: state.Position()})
	case v.checked != nil || objection != nil:
		w.clearances.set(api.Clearance{})
	}
}

// awaitClearance waits a little for this node to be free to sign for round n.
func (w *Service) awaitClearance(n round.Number) api.Clearance {
	for until := time.Now().Add(clearanceHold); ; {
		newest, changed := w.clearances.get()
		if newest.Round >= n || time.Until(until) <= 0 {
			return newest
		}
		clock.Await(context.Background(), changed, nil, time.Until(until))
	}
}

// gatherersOf returns nil if this node must ask all the others about a round itself.
// The cluster's size is that of the roll, since a forger can add to the ledger's list.
func (w *Service) gatherersOf(r *round.Round) []round.Node {
	if len(w.roll(nil, nil)) < mostAskedByAll || r.ResultReplicas[0].Has(w.self) {
		return nil
	}
	return slices.DeleteFunc(w.toAsk(), func(node round.Node) bool { return !r.ResultReplicas[0].Has(node.Name) })
}

// isClearedByGatherers reports whether two of them are free to sign the very statement that this node has checked.
func (w *Service) isClearedByGatherers(ctx context.Context, gatherers []round.Node, q *Inquiry) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	question := &api.Inquiry{Word: w.ownWord(), About: q.about, Orders: q.orders, WantsClearance: true}
	wanted := api.Clearance{Round: q.about.Round, Statement: q.statement, Orders: q.orders}
	ask := func(ctx context.Context, node round.Node) (bool, error) {
		for range clearanceTries {
			// A call that is cut short would cost its connection, and count as unanswered.
			answer := w.ask(context.WithoutCancel(ctx), []round.Node{node}, question)[0]
			if ctx.Err() != nil {
				break
			}
			// One that was late is asked again. If that is from load, to ask all the nodes would make it far worse.
			if answer != nil && answer.Clearance.Round >= wanted.Round {
				return answer.Clearance == wanted, nil
			}
		}
		return false, nil
	}
	cleared := map[round.NodeName]bool{} // A node may be listed at two addresses.
	for answer := range peers.All(ctx, gatherers, ask) {
		if answer.Value {
			cleared[gatherers[answer.Index].Name] = true
		}
		if len(cleared) == round.VouchersNeeded {
			return true
		}
	}
	return false
}

// holdsNothingAgainst reports whether the lists have all that was handed over to this node, which the gatherers may lack.
func (w *Service) holdsNothingAgainst(state *rules.State, q *Inquiry) bool {
	own, nodes := &Inquiry{about: q.about, orders: q.orders, findings: decide.NewFindings(state, q.about)}, w.toAsk()
	w.weigh(state, own, nodes, make([]*api.Testimony, len(nodes)))
	return own.findings.Check(w.View.FirstState().Revoked) == nil
}

// keepConnected greets the nodes that this one will ask at the close, while the round has receipts.
// A new connection would add two round trips to every close.
func (w *Service) keepConnected(ctx context.Context) {
	for clock.Sleep(ctx, connectEvery) {
		state, _ := w.View.State()
		r := state.Current()
		if r == nil || r.Phase != round.Open {
			continue
		}
		if state.ReceiptCount(r) > 0 && len(r.ShardsOf(w.self)) > 0 {
			nodes := w.gatherersOf(r)
			if nodes == nil {
				nodes = w.toAsk()
			}
			// A probe may be using the first connection just when the voucher needs one.
			if publisher, isKnown := w.publisher(state); isKnown && publisher.Name != w.self {
				nodes = append(nodes, publisher)
			}
			w.survey(ctx, nodes, api.Lists{}, w.Orders.End())
		}
	}
}
