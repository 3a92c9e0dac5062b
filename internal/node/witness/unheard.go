package witness

import (
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/witness/decide"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// AwaitedNodes returns the nodes that a survey found silent or failing, if this one can sign nothing without them.
// It cannot tell their death from being cut off with a liar, so it waits until one answers or is revoked.
func (w *Service) AwaitedNodes(survey []api.NodeStatus) []round.NodeName {
	roll := w.roll(nil, nil)
	for _, node := range survey {
		if peer, counts := roll[node.Name]; counts && node.Health != nil && node.Health.Problem == "" {
			roll[node.Name] = peer.Answering(len(node.Health.NotesInDoubt) > 0)
		}
	}
	if roll.MaySign() && !w.areTooManyDraining(roll) && (!w.isInDoubt() || roll.HasRelearnt()) {
		return w.awaitedSinceDeparture(roll)
	}
	maps.DeleteFunc(roll, func(_ round.NodeName, p decide.Peer) bool { return p.HasAnswered || p.IsGone })
	return slices.Sorted(maps.Keys(roll))
}

// Awaits returns the nodes without whose word this one will not sign for the closed round, because another has left.
// The node that gives the status may not know of that departure, or may have heard them.
func (w *Service) Awaits() []round.NodeName {
	if !w.vouching.awaitsWitnesses.Load() {
		return nil
	}
	return w.awaited(w.turnover(), w.roll(nil, nil))
}

// areTooManyDraining reports whether a receipt would need one of those, which confirm none.
func (w *Service) areTooManyDraining(roll decide.Roll) bool {
	first, working := w.View.FirstState(), []round.NodeName{w.self}
	for name, peer := range roll {
		if peer.HasAnswered {
			working = append(working, name)
		}
	}
	working = slices.DeleteFunc(working, func(name round.NodeName) bool { return first.DrainOrder(name) != 0 })
	if first.DrainOrder(w.self) != 0 && len(working) > 0 {
		// The others say how many must confirm, and do not count this node. So it changes places with one of them.
		roll = maps.Clone(roll)
		roll[slices.Min(working)] = decide.Peer{HasAnswered: true, IsInTransit: true}
	}
	return roll.Witnesses() == round.MostWitnesses && len(working) < round.MostWitnesses
}

// awaitedSinceDeparture names nobody while the open round can take receipts. Others may yet settle it.
func (w *Service) awaitedSinceDeparture(roll decide.Roll) []round.NodeName {
	state, _ := w.View.State()
	t, mayRefuse := w.turnover(), !roll.ShowsLoss()
	for name, said := range w.heard().Beyond(w.ownWord().Commitment) {
		_, hasLeft := t.left[name]
		mayRefuse = mayRefuse || hasLeft && said.Round >= state.Newest
	}
	if mayRefuse {
		return w.awaited(t.excusingNone(), roll)
	}
	if r := state.Current(); r != nil && r.Phase == round.Closed {
		return w.awaited(t, roll)
	}
	return nil
}
