package backup

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// registered returns the backups that any node which answers has been told of.
func registered(ctx context.Context, c *remote.Cluster) ([]api.Backup, error) {
	var mu sync.Mutex
	var all []api.Backup
	err := onAllNodes(ctx, c, func(ctx context.Context, conn *api.Conn) error {
		list, err := conn.Backups(ctx)
		mu.Lock()
		defer mu.Unlock()
		all = append(all, list...)
		return err
	})
	return all, err
}

func register(ctx context.Context, c *remote.Cluster, b api.Backup) error {
	return onAllNodes(ctx, c, func(ctx context.Context, conn *api.Conn) error { return conn.NoteBackup(ctx, b) })
}

// onAllNodes calls them all at once, and succeeds if two answer.
func onAllNodes(ctx context.Context, c *remote.Cluster, call func(context.Context, *api.Conn) error) error {
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Transfer)
	defer cancel()
	var conns []*api.Conn
	for _, node := range status.Nodes {
		if conn := c.Conn(node.Name); conn != nil && (node.Health != nil || !node.Down) {
			conns = append(conns, conn)
		}
	}
	failures := make([]error, len(conns))
	var wg sync.WaitGroup
	for i, conn := range conns {
		wg.Go(func() { failures[i] = call(ctx, conn) })
	}
	wg.Wait()
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	if len(conns)-len(failures) < min(round.VouchersNeeded, len(status.Nodes)) {
		mayPass := func(err error) bool { return !refusal.Is(err, refusal.Forbidden) }
		if len(failures) > 0 && !slices.ContainsFunc(failures, mayPass) {
			return failures[0]
		}
		return refusal.New(refusal.Unavailable, "fewer than two nodes answer about backups; try again: %v",
			errors.Join(failures...))
	}
	return nil
}
