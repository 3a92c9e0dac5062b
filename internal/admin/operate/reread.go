package operate

import (
	"context"
	"fmt"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Reread has every node read all its files again, in every model, and returns the status once they have mended what
// they found. Only such a status says that one disk may be taken away. It tells waiting why it has not returned yet.
func Reread(ctx context.Context, c *remote.Cluster, waiting func(why string)) (*api.Status, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	if status.Disks == nil {
		return nil, refusal.New(refusal.BadRequest, "that takes an operator's kit and no --model, for it covers every model")
	}
	if err := tellEveryModel(ctx, c, status); err != nil {
		return nil, err
	}
	// A status rests on a survey of the nodes that began after it was asked for.
	for why, pause := "", timing.QuickRetry/4; clock.Sleep(ctx, pause); pause = min(2*pause, timing.ProbeEvery) {
		status, err := c.Status(ctx)
		switch {
		case err != nil:
			return nil, err
		case status.Disks == nil:
		case status.Disks.Complete:
			status.Disks.SafeToRemoveOne, status.Disks.Why = true, ""
			return status, nil
		case status.Disks.Why != why:
			why = status.Disks.Why
			waiting(why)
		}
	}
	return nil, ctx.Err()
}

// RereadIfQuick returns the answer on the disks for a status that was not asked to wait for one. It has the files read
// if they are so few that this takes a moment. Otherwise the answer is no.
func RereadIfQuick(ctx context.Context, c *remote.Cluster, disks *api.Disks) *api.Disks {
	const mostBytes, patience = 256 << 20, 2 * time.Second // A disk that reads 128 MiB a second can do that.
	if disks == nil {
		return nil
	}
	unread := *disks
	unread.SafeToRemoveOne = false // No node's word counts for it.
	if !disks.Complete || disks.BytesToRead > mostBytes || c.Credentials().Self().Role != identity.Operator {
		return &unread
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	status, err := Reread(ctx, c, func(why string) { unread.Complete, unread.Why = false, why })
	if err != nil {
		return &unread
	}
	return status.Disks
}

func tellEveryModel(ctx context.Context, c *remote.Cluster, status *api.Status) error {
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
	return nil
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
