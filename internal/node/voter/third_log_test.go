package voter

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
)

func TestALogThatIsCutOffCostsOneWaitUntilItIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var applied atomic.Int64
		third := &thirdLog{
			life: t.Context(), log: slog.New(slog.DiscardHandler),
			has: func(_ context.Context, revision int64) bool { return applied.Load() >= revision },
		}
		waitFor := func(revision int64) time.Duration {
			began := time.Now()
			if !third.await(t.Context(), revision) {
				t.Fatal("the wait has ended in a refusal")
			}
			return time.Since(began)
		}
		if took := waitFor(1); took < logPatience {
			t.Errorf("the first receipt has waited only %v", took)
		}
		time.Sleep(time.Hour)
		if took := waitFor(2); took > 0 {
			t.Errorf("a later receipt has waited %v for the same log", took)
		}
		applied.Store(2)
		time.Sleep(time.Second)
		applied.Store(0) // A node without a vote sees nothing of a log that it cannot reach.
		if took := waitFor(3); took < logPatience {
			t.Errorf("the log was back, and in a second cut a receipt has waited only %v", took)
		}
	})
}

// It would pass if the wait had no end, but then a cut that marks nobody down would stop the receipts.
func TestNoReceiptIsSignedThatTheLogOfAWorkingVoterLacks(t *testing.T) {
	if knownbug.Stands(t, "the rest of K2", "the receipt is signed, and in only two logs") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		third := &thirdLog{
			life: t.Context(), log: slog.New(slog.DiscardHandler), has: func(context.Context, int64) bool { return false },
		}
		for range 100 {
			if third.await(t.Context(), 1) {
				t.Fatal("the receipt is signed, and in only two logs")
			}
		}
	})
}
