package actor

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/lab/history"
)

// On a starved machine a command may need longer than the limit, however sound the cluster is.
func TestACallThatIsAlwaysSlowerThanTheLimitEndsAllTheSame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Recorder{Began: time.Now(), CallLimit: 15 * time.Second}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		outcome := r.Persist(ctx, history.Event{Op: history.Renew}, func(ctx context.Context, _ *history.Event) error {
			clock.Sleep(ctx, 40*time.Second)
			return ctx.Err()
		})
		if first := r.Events()[0]; outcome != history.OK || first.Outcome != history.Unknown || first.End != r.CallLimit {
			t.Fatalf("it ended with %s, after the %s", outcome, first)
		}
	})
}
