package witness

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/witness/decide"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A revocation ends a liar's false claims, but it would also end an honest witness's true ones. So when a node leaves,
// each of the others collects what the rest have witnessed, and passes over none that it has not heard since.
// A node that drains stops witnessing and is heard first, so nobody need be waited for. Package decide has the rules.

var errAwaitsWitnesses = errors.New("a node has left, and not all the others have said what they have witnessed")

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
	// causeOf has the one that concerns each of left.
	causeOf map[round.NodeName]round.Revocation
	// leftFew has those that are not in left, since this node saw them leave a cluster of fewer than five.
	leftFew []round.NodeName
}

func (w *Service) turnover() turnover {
	t := w.turnoverAtAnySize()
	if len(t.left) > 0 && !w.roll(nil, nil).WasLarge(t.left) {
		return turnover{leftFew: t.leftFew}
	}
	return t
}

func (w *Service) turnoverAtAnySize() turnover {
	first, in := w.View.FirstState(), &w.inquiries
	state, _ := w.View.State()
	if len(first.Revoked) == 0 {
		return turnover{}
	}
	revoked := state.DeparturesAfter(w.ordersBeforeRound(state), &first.Policy)
	if len(revoked) == 0 {
		return turnover{}
	}
	saved := *w.depositions.saved.Load()
	t := turnover{left: decide.Departures{}, causeOf: map[round.NodeName]round.Revocation{}}
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, name := range slices.AppendSeq(w.Orders.KitNames(), maps.Keys(in.known)) {
		met, cause, drain := in.known[name], round.RevocationOfNode(name), first.DrainOrder(name)
		if !first.Revoked.Has(cause) && revoked.Bars(met.By) {
			cause, drain = round.Revocation{Serial: met.By.Serial}, 0
		} else if !revoked.Has(cause) {
			continue
		}
		if saved[name].LeftFewBy == cause {
			t.leftFew = append(t.leftFew, name)
			continue
		}
		t.causes, t.causeOf[name] = append(t.causes, cause.String()), cause
		t.left[name] = decide.Departure{
			IsDrained: drain != 0, HasToldAll: drain != 0 && saved[name].DrainOrder == drain, WasLost: met.IsLost,
		}
	}
	slices.Sort(t.causes)
	t.causes = slices.Compact(t.causes)
	return t
}

// awaited returns the nodes of a roll that this one has yet to hear, because others have left.
func (w *Service) awaited(t turnover, roll decide.Roll) []round.NodeName {
	saved, asked := *w.depositions.saved.Load(), decide.Roll{}
	for _, node := range w.toAsk() { // A kit may name a node that has never run.
		if peer, counts := roll[node.Name]; counts && !w.isBarred(node.Name) {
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

// excusingNone is for what a node had said before it left, which would have counted although it was lost.
func (t turnover) excusingNone() turnover {
	left := decide.Departures{}
	for name, gone := range t.left {
		left[name] = decide.Departure{IsDrained: gone.IsDrained, HasToldAll: gone.HasToldAll}
	}
	t.left = left
	return t
}

// settled is as in api.Testimony.
func (w *Service) settled() []round.NodeName {
	t := w.turnover()
	names := t.leftFew
	if !w.isUnsettled(t) {
		names = slices.AppendSeq(names, maps.Keys(t.left))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// noteLeavingFew marks the nodes that this process has seen leave a cluster of fewer than five, so that their
// replacements do not make it five. Of a departure before its start it cannot know, since its disk may be old.
func (w *Service) noteLeavingFew(kept map[round.NodeName]deposition) (hasChanged bool) {
	d := &w.depositions
	if t := w.turnoverAtAnySize(); len(t.left) > 0 && !w.mayBeLarge(t) {
		maps.Copy(d.leftFew, t.causeOf)
	}
	for name, cause := range d.leftFew {
		if last := kept[name]; last.LeftFewBy != cause && !d.revokedAtStart.Has(cause) {
			last.LeftFewBy = cause
			kept[name], hasChanged = last, true
		}
	}
	return hasChanged
}

// WitnessesOfReceipt is Witnesses, but a cluster that has shrunk needs three until this node has heard the rest.
// It may have missed a close that relied on that.
func (w *Service) WitnessesOfReceipt() int {
	if w.isUnsettled(w.turnover().excusingNone()) {
		return round.MostWitnesses
	}
	return w.Witnesses()
}

// hasStoppedWitnessing is true while this node drains, so that what it tells the others is all there will be.
func (w *Service) hasStoppedWitnessing() bool {
	return (w.mayBeDraining() || w.View.FirstState().DrainOrder(w.self) != 0) && w.Witnesses() == round.MostWitnesses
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
	for name, seen := range w.deposed(t) {
		add(name, seen)
	}
	for name, gone := range t.left {
		add(name, w.lastHandover(name))
		add(name, (*w.depositions.saved.Load())[name].Seen)
		if peer := roll[name]; peer.HasAnswered && !peer.IsInDoubt && f.Lasting[name] == "" {
			gone.HasToldAll = true // The question has bound it.
		}
		gone.IsSettledByOthers = q.countSettled(name) >= round.VouchersNeeded
		t.left[name] = gone
	}
	for _, name := range slices.Sorted(maps.Keys(f.Lasting)) {
		_, hasLeft := t.left[name]
		if t.left.IsHeeded(name) {
			return fmt.Errorf("round %d: %s said, before it left, that it %s; abandon the round",
				q.about.Round, name, f.Lasting[name])
		}
		if unheard := w.awaited(t.excusingNone(), roll); hasLeft && len(unheard) > 0 {
			return fmt.Errorf("round %d: %s said, before it left, that it %s, and %s may know: bring that back or revoke it",
				q.about.Round, name, f.Lasting[name], unheard[0])
		}
		if !hasLeft && !w.isRevoked(name) {
			return fmt.Errorf("round %d: %s says that it %s", q.about.Round, name, f.Lasting[name])
		}
	}
	if len(w.awaited(t, roll)) > 0 {
		q.mayPass.CompareAndSwap(false, len(q.findings.Lasting) == 0) // Others may settle it.
		return errAwaitsWitnesses
	}
	return nil
}

func (q *Inquiry) countSettled(name round.NodeName) (nodes int) {
	for _, settled := range q.settled {
		if slices.Contains(settled, name) {
			nodes++
		}
	}
	return nodes
}
