package witness

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/witness/decide"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A revocation ends a liar's false claims, but it would also end an honest witness's true ones. So when a node leaves,
// each of the others collects what the rest have witnessed, and passes over none that it has not heard since.
// A node that drains stops witnessing and is heard first, so nobody need be waited for. The rules are decide.Departures.

const depositionsFile = "depositions"

var errAwaitsWitnesses = errors.New("a node has left, and not all the others have said what they have witnessed")

// deposition is what a node had witnessed when this one last collected that.
type deposition struct {
	api.Seen
	// After names the revocations and drains that were known when it was asked.
	After []string `json:"after,omitempty"`
}

type depositions struct {
	saved     atomic.Pointer[map[round.NodeName]deposition] // is never changed, only replaced
	due       clock.Signal
	areAllDue atomic.Bool
	lastClose atomic.Pointer[provenClose]
}

// askAll is for a damaged note, and for a departure that another node tells of and the ledger does not show.
func (d *depositions) askAll() {
	d.areAllDue.Store(true)
	d.due.Raise()
}

// provenClose is how many orders there were when a round closed, by the word of two vouchers.
type provenClose struct {
	record *round.Round
	orders uint64
}

// ordersBeforeRound is how many orders certainly came before the round under way. The moment
// that an order names would not do, since the operator has that from one node.
func (w *Service) ordersBeforeRound(state *rules.State) uint64 {
	previous := state.Latest
	if r := state.Current(); r != nil {
		previous = r.Previous
	}
	last := w.depositions.lastClose.Load()
	if last != nil && last.record == state.Rounds[previous] {
		return last.orders
	}
	m, err := state.BareManifest(previous)
	if err != nil {
		return 0
	}
	w.depositions.lastClose.Store(&provenClose{state.Rounds[previous], m.Orders.Count})
	return m.Orders.Count
}

// turnover is how the cluster has changed in the round under way.
type turnover struct {
	left decide.Departures
	// causes names the revocations.
	causes []string
}

func (w *Service) turnover() turnover {
	first, in := w.View.FirstState(), &w.inquiries
	state, _ := w.View.State()
	if len(first.Revoked) == 0 {
		return turnover{}
	}
	revoked := state.DeparturesAfter(w.ordersBeforeRound(state), &first.Policy)
	if len(revoked) == 0 {
		return turnover{}
	}
	roll, saved, t := w.roll(nil, nil), *w.depositions.saved.Load(), turnover{left: decide.Departures{}}
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, name := range slices.AppendSeq(w.Orders.KitNames(), maps.Keys(in.known)) {
		met, cause, drain := in.known[name], round.RevocationOfNode(name), first.DrainOrder(name)
		if !first.Revoked.Has(cause) && revoked.Bars(met.By) {
			cause, drain = round.Revocation{Serial: met.By.Serial}, 0
		} else if !revoked.Has(cause) {
			continue
		}
		t.causes = append(t.causes, cause.String())
		t.left[name] = decide.Departure{
			IsDrained: drain != 0, HasToldAll: drain != 0 && saved[name].DrainOrder == drain, WasLost: met.IsLost,
		}
	}
	if !roll.WasLarge(t.left) {
		return turnover{}
	}
	slices.Sort(t.causes)
	t.causes = slices.Compact(t.causes)
	return t
}

func (d deposition) follows(causes []string) bool {
	return !slices.ContainsFunc(causes, func(cause string) bool { return !slices.Contains(d.After, cause) })
}

// awaited returns the nodes of a roll that this one has yet to hear, because others have left.
func (w *Service) awaited(t turnover, roll decide.Roll) []round.NodeName {
	saved, asked := *w.depositions.saved.Load(), decide.Roll{}
	for _, node := range w.toAsk() { // A kit may name a node that has never run.
		if peer, counts := roll[node.Name]; counts {
			peer.HasTestified = saved[node.Name].follows(t.causes)
			asked[node.Name] = peer
		}
	}
	return asked.Awaited(t.left)
}

// isUnsettled reports whether some node has left, and another may know something that only those two knew.
func (w *Service) isUnsettled(t turnover) bool {
	return len(t.left) > 0 && len(w.awaited(t, w.roll(nil, nil))) > 0
}

// WitnessesOfReceipt is Witnesses, but a cluster that has shrunk needs three until this node has heard the rest.
// It may have missed a close that relied on that.
func (w *Service) WitnessesOfReceipt() int {
	if w.isUnsettled(w.turnover()) {
		return round.MostWitnesses
	}
	return w.Witnesses()
}

// hasStoppedWitnessing is true while this node drains, so that what it tells the others is all there will be.
func (w *Service) hasStoppedWitnessing() bool {
	return w.View.FirstState().DrainOrder(w.self) != 0 && w.Witnesses() == round.MostWitnesses
}

// checkDepartures refuses the lists of an inquiry that is done, if a node that has left may have known better.
func (w *Service) checkDepartures(state *rules.State, q *Inquiry) error {
	t := w.turnover()
	if len(t.left) == 0 {
		return nil
	}
	f, roll := decide.NewFindings(state, q.about), w.roll(nil, nil)
	maps.Copy(f.Lasting, q.findings.Lasting)
	maps.Copy(roll, q.answered)
	add := func(name round.NodeName, seen api.Seen) {
		if peer := roll[name]; !peer.HasAnswered || peer.IsInDoubt {
			f.Add(name, decide.AnswerFrom(seen, q.about, state.Members))
		}
	}
	for name, d := range *w.depositions.saved.Load() {
		add(name, d.Seen)
	}
	for name, gone := range t.left {
		add(name, w.lastHandover(name))
		if peer := roll[name]; peer.HasAnswered && !peer.IsInDoubt && f.Lasting[name] == "" {
			gone.HasToldAll = true // The question has bound it.
			t.left[name] = gone
		}
	}
	for _, name := range slices.Sorted(maps.Keys(f.Lasting)) {
		_, hasLeft := t.left[name]
		if t.left.IsHeeded(name) {
			return fmt.Errorf("round %d: %s said, before it left, that it %s; abandon the round",
				q.about.Round, name, f.Lasting[name])
		}
		if !hasLeft && !w.isRevoked(name) {
			return fmt.Errorf("round %d: %s says that it %s", q.about.Round, name, f.Lasting[name])
		}
	}
	if len(w.awaited(t, roll)) > 0 {
		return errAwaitsWitnesses
	}
	return nil
}

// collectDepositions asks each node after each drain or departure, until it answers.
func (w *Service) collectDepositions(ctx context.Context) {
	for ctx.Err() == nil {
		_, changed := w.View.Head()
		pause := timing.Idle
		if !w.collectOnce(ctx) {
			pause = timing.SlowRetry
		}
		clock.Await(ctx, changed, w.depositions.due, pause)
	}
}

// collectOnce reports whether there was nothing to do.
func (w *Service) collectOnce(ctx context.Context) (isIdle bool) {
	areAllDue := w.depositions.areAllDue.Swap(false)
	nodes, causes := w.dueToDepose(areAllDue)
	kept, hasChanged := w.depositionsToKeep()
	hasChanged = hasChanged || areAllDue
	if len(nodes) > 0 {
		question := &api.Inquiry{Word: w.ownWord(), Orders: w.Orders.End(), WantsHandover: true}
		for i, answer := range w.ask(ctx, nodes, question) {
			if answer != nil && !answer.IsInDoubt && !isTooLarge(answer.Handover) {
				kept[nodes[i].Name], hasChanged = deposition{answer.Handover[w.modelID()], causes}, true
			}
		}
	}
	// What they have committed to takes the place of the word of those that have left.
	if hasChanged && w.saveHeard(false) == nil && w.notes.depositions.Write(kept) == nil {
		w.depositions.saved.Store(&kept)
		w.Blobs.Stored.Raise() // which wakes the loop that vouches
	}
	return len(nodes) == 0 && !hasChanged
}

// dueToDepose returns the nodes to ask, and the drains and revocations that their answers will follow.
func (w *Service) dueToDepose(areAllDue bool) (nodes []round.Node, causes []string) {
	first, t, saved := w.View.FirstState(), w.turnover(), *w.depositions.saved.Load()
	if !w.roll(nil, nil).WasLarge(t.left) {
		return nil, nil
	}
	nodes, causes = w.toAsk(), t.causes
	for _, node := range nodes {
		if drain := first.DrainOrder(node.Name); drain != 0 {
			causes = append(causes, fmt.Sprint("order ", drain))
		}
	}
	if areAllDue {
		return nodes, causes
	}
	return slices.DeleteFunc(nodes, func(node round.Node) bool {
		return saved[node.Name].follows(causes) && saved[node.Name].DrainOrder >= first.DrainOrder(node.Name)
	}), causes
}

// depositionsToKeep returns a copy without the receipts of the rounds that this node has forgotten.
func (w *Service) depositionsToKeep() (kept map[round.NodeName]deposition, hasChanged bool) {
	kept, over := map[round.NodeName]deposition{}, w.memory.of(0).Over
	for name, d := range *w.depositions.saved.Load() {
		rounds := len(d.Receipts)
		d.Receipts = maps.Clone(d.Receipts)
		maps.DeleteFunc(d.Receipts, func(n round.Number, _ map[round.Bank]round.Hash) bool { return n <= over })
		kept[name], hasChanged = d, hasChanged || len(d.Receipts) < rounds
	}
	return kept, hasChanged
}
