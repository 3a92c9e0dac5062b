package status

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const mostAwaited = 20

// awaited names banks that an open summed round lacks, since the others cannot go on without them.
// Nodes cannot tell a summed model, except that each of its banks weighs 1.
func awaited(state *rules.State, r *round.Round) (banks []round.Bank) {
	receipts := state.ReceiptsInView(r.Number)
	if len(receipts) == 0 || slices.ContainsFunc(receipts, func(in *record.Receipt) bool { return in.Weight != 1 }) {
		return nil
	}
	for _, bank := range state.RosterIn(r.Number) {
		if receipt, known := state.ReceiptOf(r.Number, bank); known && receipt == nil {
			if banks = append(banks, bank); len(banks) == mostAwaited {
				break
			}
		}
	}
	return banks
}
