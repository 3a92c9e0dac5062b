package operate

import (
	"cmp"
	"context"
	"fmt"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// AbandonRoundsWithoutKey gives up, in every model, an open round that needs more uploads and for which nodes
// name no key any more. Nothing else would ever end it. It returns those rounds, by model.
func AbandonRoundsWithoutKey(ctx context.Context, first *remote.Cluster) (map[string]round.Number, error) {
	abandoned := map[string]round.Number{}
	abandon := func(c *remote.Cluster) error {
		name := cmp.Or(c.Model(), policy.FirstModel)
		n, err := roundWithoutKey(ctx, c)
		if err == nil && n != 0 {
			abandoned[name] = n
			err = Abandon(ctx, c, n, "a revoked bank may hold its key, which has been replaced")
		}
		if err != nil {
			return fmt.Errorf("model %s may have an open round under the old key; see 'sealedsum status': %w", name, err)
		}
		return nil
	}
	orders, err := first.Orders(ctx)
	if err != nil {
		return nil, err
	}
	err = abandon(first)
	return abandoned, cmp.Or(err, InAddedModels(ctx, first, &api.Outcome{Models: policy.ModelsIn(orders)}, abandon))
}

func roundWithoutKey(ctx context.Context, c *remote.Cluster) (round.Number, error) {
	status, err := c.Status(ctx)
	if err != nil || status.OpenRound == 0 {
		return 0, err
	}
	n := status.OpenRound
	key, err := c.BaseKeyOf(ctx, n, ^uint64(0), func(*mail.Bundle) {})
	if err != nil || key != (round.KeyID{}) {
		return 0, err
	}
	// A round that has just closed has no key for uploads either.
	status, err = c.Status(ctx)
	if err != nil || status.OpenRound != n || !status.NeedsUploads() {
		return 0, err
	}
	return n, nil
}
