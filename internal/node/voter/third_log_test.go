package voter

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestALogThatIsCutOffMakesItsNodeUnfitUntilItIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var applied atomic.Int64
		third := &thirdLog{
			life: t.Context(), log: slog.New(slog.DiscardHandler),
			has: func(_ context.Context, revision int64) bool { return applied.Load() >= revision },
		}
		for revision := int64(1); revision <= 2; revision++ {
			ctx, cancel := context.WithTimeout(t.Context(), logPatience/2)
			if third.await(ctx, revision) || third.isStuck.Load() {
				t.Error("a log that may only be slow is passed over, or called stuck")
			}
			cancel()
			time.Sleep(logPatience)
			if !third.isStuck.Load() {
				t.Error("the node stays fit, so the receipts wait for ever")
			}
			applied.Store(revision)
			time.Sleep(time.Second)
			if third.isStuck.Load() || !third.await(t.Context(), revision) {
				t.Error("the log is back, and the node is not")
			}
		}
	})
}

func TestNoReceiptIsSignedThatTheLogOfAWorkingVoterLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		third := &thirdLog{
			life: t.Context(), log: slog.New(slog.DiscardHandler), has: func(context.Context, int64) bool { return false },
		}
		for range 100 {
			ctx, cancel := context.WithTimeout(t.Context(), logPatience)
			if third.await(ctx, 1) {
				t.Error("the receipt is signed, and in only two logs")
			}
			cancel()
		}
	})
}
