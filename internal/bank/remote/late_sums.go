package remote

import (
	"context"
	"iter"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// LateSums yields, unchecked, the key sums of round n that one node after another can get from the holders.
func (c *Cluster) LateSums(ctx context.Context, n round.Number) iter.Seq[[]round.KeySum] {
	return func(yield func([]round.KeySum) bool) {
		for name := range c.nodes.healthyFirst(c.nodes.names()) {
			soon, cancel := context.WithTimeout(ctx, timing.QueueWait+timing.LedgerRequest)
			answer, err := c.nodes.conn(name).(*api.Conn).LateSums(soon, n)
			cancel()
			if err == nil && !yield(answer.Sums) {
				return
			}
		}
	}
}
