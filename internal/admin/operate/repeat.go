package operate

import (
	"context"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// CheckIsNoRepeat is [policy.Reverts.CheckIsNoRepeat] for the signed orders.
func CheckIsNoRepeat(ctx context.Context, c *remote.Cluster, to, bad round.Number) error {
	orders, err := c.Orders(ctx)
	if err != nil {
		return err
	}
	ledger, err := Snapshot(ctx, c)
	if err != nil {
		return err
	}
	return policy.RevertsIn(orders).CheckIsNoRepeat(to, bad, ledger.Head.Latest)
}
