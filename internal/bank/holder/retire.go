package holder

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

// Retire deletes the keys that no round can need any more, and returns their files. Those are the ones from
// before the key under which this holder last unmasked a round, in every model. If another than the newest
// must stay, the error says what that waits for. Call [Holder.RecallOrders] first, since orders name the models.
func (h *Holder) Retire() (deleted []string, err error) {
	newest := slices.MaxFunc(h.keys, func(a, b ownKey) int { return cmp.Compare(a.generation, b.generation) })
	for _, key := range h.keys {
		if key.file == newest.file {
			continue
		}
		if needed := h.checkUnneeded(key); needed != nil {
			err = fmt.Errorf("%s must stay for now: %w", key.file, needed)
			continue
		}
		if err := cmp.Or(h.disk.RemoveAll(key.file), h.disk.Sync(h.disk.path("keys"))); err != nil {
			return deleted, err
		}
		deleted = append(deleted, key.file)
	}
	return deleted, err
}

func (h *Holder) checkUnneeded(key ownKey) error {
	scopes, err := h.disk.rounds()
	if err != nil {
		return err
	}
	models := append(policy.ModelsIn(h.orders.orders), "")
	for _, scope := range scopes {
		if h.disk.isPast(scope) {
			continue // A key that may have been stolen does not wait for that. Its shares are useless without the key.
		}
		if charter := h.disk.readCharter(scope); charter == nil || key.SeatIn(charter.Panel) >= 0 {
			return fmt.Errorf("round %d of model %s has shares under it, and this holder has unmasked no later round there",
				scope.Round, cmp.Or(scope.Model, policy.FirstModel))
		}
	}
	for _, model := range models {
		if used := h.keyWith(h.disk.readUnmasked(model).SignKey); used == nil || used.generation <= key.generation {
			return fmt.Errorf("this holder has unmasked no round of model %s under a newer key",
				cmp.Or(model, policy.FirstModel))
		}
	}
	return nil
}
