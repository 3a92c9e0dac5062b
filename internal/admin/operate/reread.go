package operate

import (
	"context"
	"fmt"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Reread has every node read all its files again, in every model, and returns once they have
// mended what they found. One disk may then be taken away. It tells waiting why it has not returned yet.
func Reread(ctx context.Context, c *remote.Cluster, waiting func(why string)) error {
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	if status.Disks == nil {
		return refusal.New(refusal.BadRequest, "that takes an operator's kit and no --model, for it covers every model")
	}
	if err := tellToReread(ctx, c, status.Nodes); err != nil {
		return err
	}
	for _, summary := range status.Models {
		model, err := c.ForModel(ctx, summary.Name)
		if err == nil {
			defer model.CloseIdle()
			_, err = model.Status(ctx) // to learn of the nodes that the kit does not name
		}
		if err == nil {
			err = tellToReread(ctx, model, status.Nodes)
		}
		if err != nil {
			return fmt.Errorf("model %s: %w", summary.Name, err)
		}
	}
	// Callers share a survey of the nodes, so the pause outlasts any that began before the last node was told.
	for why := ""; clock.Sleep(ctx, 2*timing.ProbeEvery); {
		status, err := c.Status(ctx)
		if err != nil || status.Disks != nil && status.Disks.SafeToRemoveOne {
			return err
		}
		if status.Disks != nil && status.Disks.Why != why {
			why = status.Disks.Why
			waiting(why)
		}
	}
	return ctx.Err()
}

func tellToReread(ctx context.Context, c *remote.Cluster, nodes []api.NodeStatus) error {
	ctx, cancel := context.WithTimeout(ctx, timing.Transfer)
	defer cancel()
	for _, node := range nodes {
		conn := c.Conn(node.Name)
		if conn == nil {
			return refusal.New(refusal.Unavailable, "%s has no known address; take no disk away", node.Name)
		}
		if err := conn.Reread(ctx); err != nil {
			return refusal.New(refusal.Unavailable,
				"%s could not be told to read its files again (%v); take no disk away until it can", node.Name, err)
		}
	}
	return nil
}
