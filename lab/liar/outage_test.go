package liar

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/bank/holder"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/patience"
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

// Two holders pass the nodes' probe, and can save no share. The other two count each of the bank's tries.
// This returns how a ninth try ends, once all can save again.
func afterEightUnsavedShares(t *testing.T, e *escrow) error {
	ctx, cancel := patience.WithLimit(t.Context(), 3*clustertest.Patience) // The tries can take over a minute.
	defer cancel()
	must.Do(e.Start(ctx))
	var blocked []string
	for _, h := range e.Holders()[:2] {
		folder := filepath.Join(h.Dir, holder.DataDir, "shares")
		must.Do(os.RemoveAll(folder))
		must.Do(os.WriteFile(folder, nil, 0o600))
		blocked = append(blocked, folder)
	}
	var tries sync.WaitGroup // side by side, since each takes seconds
	for range 8 {
		z := e.honest(0)
		tries.Go(func() {
			for clock.Sleep(ctx, 100*time.Millisecond) {
				said := fmt.Sprint(e.send(0, z, time.Millisecond))
				if strings.Count(said, "not a directory") >= 2 &&
					!strings.Contains(said, "holder-3") && !strings.Contains(said, "holder-4") {
					return // All four were given this upload.
				}
			}
		})
	}
	tries.Wait()
	for _, folder := range blocked {
		must.Do(os.Remove(folder))
		must.Do(os.Mkdir(folder, 0o700))
	}
	// The nodes have a limit too. It rises a minute after the deadline, and a restart saves that wait.
	for _, node := range e.Nodes() {
		must.Do(e.Kill(node.Name))
	}
	must.Do(e.Start(ctx))
	return e.send(0, e.honest(0), clustertest.Patience)
}

func TestHoldersThatCannotSaveSharesDoNotUseUpABanksUploads(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	spec := clustertest.Small()
	spec.Holders = 4
	if err := afterEightUnsavedShares(t, escrowOf(t, spec)); err != nil {
		t.Errorf("rounds must go on once the holders are mended: %v", err)
	}
}

// Bug 146. Each challenge is one more chance to cheat the screen, so these tries must leave some.
func TestWithAScreenUnsavedSharesDoNotUseUpABanksUploads(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	if err := afterEightUnsavedShares(t, newEscrow(t, 4)); err != nil {
		t.Fatalf("rounds must go on once the holders are mended: %q", err)
	}
}
