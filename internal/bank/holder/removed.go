package holder

import (
	"errors"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

// dropRemovedModels deletes the shares of the models that the orders have removed. No later round would.
// The pledges stay, so an order that a node and an operator have made up can only stop that model's round.
// It does the same for those that a restore has lost: the given ones, and those that its confirmation names.
func (h *Holder) dropRemovedModels(lost ...string) {
	removed, present := append(policy.RemovedIn(h.orders.orders), lost...), policy.ModelsIn(h.orders.orders)
	for _, signed := range h.orders.orders {
		if c := signed.Peek().Confirmation; c != nil {
			removed = append(removed, c.LostModels...)
		}
	}
	removed = slices.DeleteFunc(removed, func(name string) bool { return slices.Contains(present, name) })
	if len(removed) == 0 {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	scopes, err := h.disk.rounds()
	for _, scope := range scopes {
		if slices.Contains(removed, scope.Model) {
			delete(h.rounds, scope)
			err = errors.Join(err, h.disk.endRound(roundName(scope)))
		}
	}
	if err != nil {
		h.Log.Warn("the shares of a removed model could not be deleted", "error", err)
	}
}
