package etcdconn

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// KeepCompacted drops, after each pause, the history from before that pause. It is for an etcd that
// somebody else runs, which by default keeps all its history until its quota stops every write.
func (c *Conn) KeepCompacted(ctx context.Context, pause time.Duration, log *slog.Logger) {
	for old, compacted := int64(0), int64(0); ctx.Err() == nil; clock.Sleep(ctx, pause) {
		attempt, cancel := context.WithTimeout(clock.Routine(ctx), timing.Transfer)
		err := c.Do(attempt, func(ctx context.Context, client *clientv3.Client) error {
			if old > compacted {
				// Another node may have been quicker, or etcd may have been restored.
				_, err := client.Compact(ctx, old)
				if err != nil && !errors.Is(err, rpctypes.ErrCompacted) && !errors.Is(err, rpctypes.ErrFutureRev) {
					return err
				}
				compacted = old
			}
			now, err := client.Get(ctx, "sealedsum/", clientv3.WithCountOnly())
			if err == nil {
				old = now.Header.Revision
				compacted = min(compacted, old)
			}
			return err
		})
		cancel()
		if err != nil && ctx.Err() == nil {
			log.Warn("could not compact the ledger", "error", err)
		}
	}
}
