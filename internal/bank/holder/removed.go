package holder

import (
	"errors"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

// dropRemovedModels deletes the shares of the models that the orders have removed. No later round would.
// The pledges stay, so an order that a node and an operator have made up can only stop that model's round.
func (h *Holder) dropRemovedModels() {
	removed := policy.RemovedIn(h.orders.orders)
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
