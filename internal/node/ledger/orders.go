package ledger

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

func orderKey(sequence uint64) string { return fmt.Sprintf("%sorder/%020d", statePrefix, sequence) }

// changesOfOrders splits a whole chain into transactions that are small enough for etcd.
func changesOfOrders(orders []*policy.SignedOrder) (changes []*rules.Change) {
	const textPerTxn = 256 << 10
	text := 0
	for i, order := range orders {
		text += len(order.Text)
		if i%recordsPerTxn == 0 || text > textPerTxn {
			changes, text = append(changes, &rules.Change{FirstOrder: uint64(i) + 1}), len(order.Text)
		}
		last := changes[len(changes)-1]
		last.Orders = append(last.Orders, order)
	}
	return changes
}

// orderRecord is what the ledger says about one place in the chain of orders.
type orderRecord struct {
	sequence uint64
	order    *policy.SignedOrder // nil if it was deleted or cannot be read
}

func (b *builder) noteOrder(sequence uint64, e Entry) {
	record := orderRecord{sequence: sequence}
	if order := new(policy.SignedOrder); !e.Deleted && json.Unmarshal(e.Value, order) == nil {
		record.order = order
	}
	b.orders = append(b.orders, record)
}

// applyOrders extends the policy by the orders that were noted. Any node can write
// to the ledger, so a record that is not the next signed order changes nothing,
// and an order that this process has once accepted is never taken back.
func (b *builder) applyOrders() {
	slices.SortStableFunc(b.orders, func(x, y orderRecord) int { return cmp.Compare(x.sequence, y.sequence) })
	for len(b.orders) > 0 {
		next, first := uint64(len(b.Orders))+1, b.orders[0]
		var run []*policy.SignedOrder
		for _, record := range b.orders {
			if record.order == nil || record.sequence != next+uint64(len(run)) {
				break
			}
			run = append(run, record.order)
		}
		if len(run) == 0 {
			if first.order == nil || !b.Has(first.sequence, first.order) {
				b.Tampering = fmt.Sprintf("order %d in the ledger was deleted, replaced or made up", first.sequence)
			}
			b.orders = b.orders[1:]
			continue
		}
		var err error
		accepted := -len(b.Orders)
		b.Policy, err = b.With(run...)
		if err != nil {
			b.Tampering, accepted = fmt.Sprintf("the ledger holds a forged %v", err), accepted+1
		}
		b.orders = b.orders[accepted+len(b.Orders):]
	}
}
