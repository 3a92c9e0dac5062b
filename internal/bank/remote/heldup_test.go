package remote

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

func TestOnlyADownloadThatIsHeldUpAsksWhatTheClusterNeeds(t *testing.T) {
	for name, tc := range map[string]struct {
		outcomes []error // in every 10 s
		asks     int64   // in 33 s
	}{
		"slow":              {[]error{nil, errLate, refusal.New(refusal.Overloaded, "busy")}, 0},
		"one shard is lost": {[]error{nil, refusal.New(refusal.Unavailable, "lost")}, 3},
		"no node answers":   {nil, 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := &Cluster{env: &network{}}
			var asks atomic.Int64
			stop := c.WhileDownloadIsHeldUp(t.Context(), func(context.Context) { asks.Add(1) })
			time.Sleep(3 * time.Second)
			for range 3 {
				for _, err := range tc.outcomes {
					c.downloads.note(err)
				}
				time.Sleep(10 * time.Second)
			}
			if stop(); asks.Load() != tc.asks {
				t.Errorf("%s: it asked %d times, and not %d", name, asks.Load(), tc.asks)
			}
		})
	}
}
