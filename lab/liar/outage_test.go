package liar

import (
	"sync"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// Bug 146. A bank that trains between its tries has a new encryption each time.
func TestAnOutageOfHoldersDoesNotUseUpABanksUploads(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	e, ctx := newEscrow(t, 4), clustertest.Context(t)
	must.Do(e.Start(ctx))
	must.Do(e.Kill("holder-1", "holder-2"))
	var tries sync.WaitGroup // side by side, since each takes seconds
	for i := range 12 {
		z := e.honest(0)
		tries.Go(func() {
			if err := e.send(0, z, time.Millisecond); !refusal.Is(err, refusal.Unavailable, refusal.Overloaded) {
				t.Errorf("a try during the outage: %v", err)
			}
		})
		if i == 0 {
			tries.Wait() // By then the nodes have missed the holders.
		}
	}
	tries.Wait()
	must.Do(e.Start(ctx, "holder-1", "holder-2"))
	if err := e.send(0, e.honest(0), clustertest.Patience); err != nil {
		t.Errorf("rounds must go on when the holders return: %v", err)
	}
}
