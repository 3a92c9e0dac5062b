package ledger_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestSyncSharedWaitsForOneReadThatBeganAfterItsCall(t *testing.T) {
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
		const trip = 300 * time.Millisecond
		kv, delivers := newFlaky(store), make(chan struct{})
		kv.revision = func(ctx context.Context, key string) (int64, error) {
			defer clock.Sleep(ctx, trip)
			return store.Revision(ctx, key)
		}
		kv.watch = func(ctx context.Context, prefix string, after int64, apply func([]ledger.Entry) error) error {
			clock.Await(ctx, delivers, nil, time.Hour)
			return store.Watch(ctx, prefix, after, apply)
		}
		n := start(t, kv)
		n.sync()
		go n.SyncShared(t.Context(), n.Now())
		time.Sleep(trip / 3)
		began := time.Now()
		must.Get(n.SyncShared(t.Context(), n.Now()))
		if time.Since(began) != trip {
			t.Errorf("with another read under way, it took %v", time.Since(began))
		}

		go n.SyncShared(t.Context(), n.Now())
		synctest.Wait()
		healthy.commit(abandon)
		time.AfterFunc(10*trip, func() { close(delivers) })
		if s := must.Get(n.SyncShared(t.Context(), n.Now())); len(s.Orders) != 1 {
			t.Error("the view lacks an order that was committed before the call")
		}
	})
}
