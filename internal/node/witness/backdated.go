package witness

import (
	"fmt"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// clockSlack is by how much the clock of the node that opens a round may be behind this one's.
const clockSlack = time.Hour

// checkNotBackdated refuses a round that has a receipt by a key which had expired before an earlier round closed.
// A receipt is judged by the round's opening, and any node can write that.
func (seen commitment) checkNotBackdated(state *rules.State, r *round.Round) error {
	earliest := time.UnixMilli(min(seen.ClosedAtMs, time.Now().UnixMilli())).Add(-clockSlack)
	if r.Number <= seen.Round || !r.OpenedAt.Before(earliest) {
		return nil
	}
	redated := *r
	redated.OpenedAt = earliest
	for _, receipt := range state.ReceiptsInView(r.Number) {
		if err := state.CheckReceipt(&redated, receipt); err != nil {
			return fmt.Errorf("round %d is dated before this node saw round %d close: %w", r.Number, seen.Round, err)
		}
	}
	return nil
}
