package remote

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// A download that is held up may be waiting for pieces that only the banks still have. One that is merely slow is not,
// and if every bank of a crowd then asked what the cluster needs, the downloads would get slower still.
const (
	// LookAtDownloadEvery is how often a bank considers whether to ask.
	LookAtDownloadEvery = 6 * time.Second
	// After so many looks without a finished request a download is held up, although no node has refused it.
	mostIdleLooks = 3
)

// downloadOutcomes counts the requests of a caller's downloads.
type downloadOutcomes struct{ served, refused atomic.Int64 }

func (d *downloadOutcomes) note(err error) {
	if err == nil {
		d.served.Add(1)
	} else if isRefusal(err) && err != errLate && !refusal.Is(err, refusal.Overloaded) {
		d.refused.Add(1)
	}
}

// WhileDownloadIsHeldUp calls help every few seconds in which that is so, until stop returns.
func (c *Cluster) WhileDownloadIsHeldUp(ctx context.Context, help func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	served, refused := c.downloads.served.Load(), c.downloads.refused.Load()
	var looking sync.WaitGroup
	looking.Go(func() {
		for idleLooks := 0; c.env.Sleep(ctx, LookAtDownloadEvery); {
			servedBefore, refusedBefore := served, refused
			served, refused = c.downloads.served.Load(), c.downloads.refused.Load()
			if idleLooks++; served > servedBefore {
				idleLooks = 0
			}
			if refused > refusedBefore || idleLooks >= mostIdleLooks {
				help(ctx)
			}
		}
	})
	return func() { cancel(); looking.Wait() }
}
