package witness

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const greetAgainAfter = 5 * time.Second

// greet makes this node known to the others, and hears what they have committed to while it was away.
func (w *Service) greet(ctx context.Context) *Inquiry {
	in := &w.inquiries
	in.greeting.Do(func() {
		in.greeted = &Inquiry{done: make(chan struct{}), orders: w.Orders.End()}
		go w.greetAll(ctx, in.greeted)
	})
	return in.greeted
}

func (w *Service) greetAll(ctx context.Context, q *Inquiry) {
	defer w.Blobs.Stored.Raise() // which wakes the loop that vouches
	defer close(q.done)
	nodes := w.toAsk()
	if answers := w.survey(ctx, nodes, api.Lists{}, q.orders); ctx.Err() == nil {
		w.Orders.Hear(q.orders, nodes, answers)
	}
	for name := range w.roll(nil, nil) {
		if !slices.ContainsFunc(nodes, func(node round.Node) bool { return node.Name == name }) {
			w.greetAgain(name)
		}
	}
}

func (w *Service) greetAgain(name round.NodeName) {
	in := &w.inquiries
	in.mu.Lock()
	defer in.mu.Unlock()
	in.missed[name] = true
	in.hasMissed.Raise()
}

// CallRoll has each of the machine's models greet all the nodes now. It is for when one may have been lost or have
// come back, this one included. Until then a lost node could not leave without a wait, and one that is back would
// get less time at a close.
func (w *Service) CallRoll() {
	h := w.handovers
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, model := range h.models {
		model.inquiries.rollDue.Raise()
	}
}

// CallRollAtAll has the other nodes do so too, if they are so few that this costs little. Every signer then has
// a question under way to a node that has just fallen silent.
func (w *Service) CallRollAtAll() {
	if len(w.View.FirstState().Nodes) <= mostAskedByAll {
		w.inquiries.spreadsRoll.Store(true)
		w.CallRoll()
	}
}

func (w *Service) callRolls(ctx context.Context) {
	for pause := time.Duration(0); clock.Sleep(ctx, pause); pause = timing.SlowRetry {
		select {
		case <-w.inquiries.rollDue:
		case <-ctx.Done():
			return
		}
		spreads := w.inquiries.spreadsRoll.Swap(false)
		if w.mayHaveHadThreeWitnesses(w.turnover()) { // Among three, it does not matter who is lost.
			w.ask(ctx, w.toAsk(), &api.Inquiry{Word: w.ownWord(), Orders: w.Orders.End(), WantsRoll: spreads})
		}
	}
}

// keepInTouch greets all the nodes, and then those that have missed a question, until they answer.
// One that was only cut off would otherwise not hear what this node has signed meanwhile, nor show its orders.
// Now and then it greets them all again, since an order may have been given and deleted while it had no ledger.
func (w *Service) keepInTouch(ctx context.Context) {
	in, allDue := &w.inquiries, time.Now().Add(timing.Idle)
	for w.catchUpOnOrders(ctx); ctx.Err() == nil; {
		clock.Await(ctx, nil, in.hasMissed, time.Until(allDue))
		if !clock.Sleep(ctx, greetAgainAfter) {
			return
		}
		in.mu.Lock()
		missed := maps.Clone(in.missed)
		clear(in.missed)
		in.mu.Unlock()
		if time.Until(allDue) <= 0 {
			allDue = time.Now().Add(timing.Idle)
			for _, node := range w.toAsk() {
				missed[node.Name] = true
			}
		}
		nodes := slices.DeleteFunc(w.others(true), func(node round.Node) bool { return !missed[node.Name] })
		end := w.Orders.End()
		answers := w.survey(ctx, nodes, api.Lists{}, end)
		showsMore := func(a *api.Testimony) bool { return w.Orders.ShowsNext(end, a) || w.Orders.Differs(a) }
		if slices.ContainsFunc(answers, showsMore) {
			w.Orders.Hear(end, nodes, answers)
			w.catchUpOnOrders(ctx)
		}
		w.forgetPassingFindings()
	}
}
