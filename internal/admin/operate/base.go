package operate

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/base"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// GiveFirstBase gives the nodes the initial weights of a model of differences, as a bank has sealed them in its store.
// It returns once two nodes have them. Banks take them only if they have the model's digest.
func GiveFirstBase(ctx context.Context, c *remote.Cluster, from base.Store) error {
	var s *base.State
	if names := from.List(); len(names) == 1 && names[0].Round == 0 {
		s = from.Open(names[0])
	}
	if s == nil {
		return fmt.Errorf("%s does not have just the sealed initial weights", from)
	}
	defer s.Close()
	pin, err := snapshot.PinFirst(c.Credentials(), &s.Index)
	if err != nil {
		return err
	}
	const fewestAttempts = 20 // A model that has just been added is still starting on some nodes.
	for i, began := 0, time.Now(); i < fewestAttempts || time.Since(began) < c.Patience; i++ {
		err = giveToKeepers(ctx, c, pin, s.Chunk)
		if refusal.Is(err, refusal.BadRequest) {
			return refusal.From(err)
		}
		if err == nil || !clock.Sleep(ctx, timing.Retry) {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("the nodes did not take the initial weights, so give them with 'sealedsum base': %w", err)
	}
	return nil
}

func giveToKeepers(ctx context.Context, c *remote.Cluster, pin *snapshot.Pin, read func(int) ([]byte, error)) error {
	keepers, failures := c.BaseKeepers(ctx)
	given := 0
	for _, keeper := range keepers {
		held, err := c.HeldBaseAt(ctx, keeper)
		if err == nil && len(held.Keepers) == 0 {
			err = errStarting()
		}
		if err == nil {
			err = c.GiveBase(ctx, keeper, pin, read)
		}
		if err == nil {
			given++
		}
		failures = errors.Join(failures, err)
	}
	if given >= round.ActiveReplicas {
		return nil
	}
	if failures == nil {
		return errStarting()
	}
	return failures
}

// errStarting is for a node that names too few keepers, since it does not know a new model's nodes yet.
func errStarting() error {
	return refusal.New(refusal.Unavailable, "the model is still starting on the nodes; try again")
}
