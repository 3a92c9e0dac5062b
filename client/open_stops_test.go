package client_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
)

func TestRoundsWithKeyHoldersGoOnFromAManifestThatNobodyHas(t *testing.T) {
	t.Parallel()
	if knownbug.Stands(t, "the rest of bug 176", "no later round can start: unavailable") {
		return
	}
	t.Run("one bank is away", func(t *testing.T) {
		inMemory(t, specOf(3, 4, 4), func(w *world) {
			w.submit(1, 0, 1, 2, 3)
			w.within(wait, "the retirement", isRetired(1))
			time.Sleep(time.Minute)
			w.stop(nodeName(0), nodeName(1), nodeName(2))
			for i := range 3 {
				for _, folder := range []string{"rounds", "manifests"} {
					must.Do(os.RemoveAll(filepath.Join(w.diskOf(nodeName(i)), folder)))
				}
				w.start(nodeName(i))
			}
			ctx, cancel := context.WithTimeout(w.Context(), wait)
			defer cancel()
			bank := w.bank(0)
			if _, err := bank.Submit(ctx, 2, 1, constant(bank, 0.02)); err != nil {
				w.Fatal("no later round can start:", err)
			}
		})
	})
}

// The true cluster must stop in just this way if it is the one that a real restore has replaced.
func TestARoundOfARehearsalDoesNotStopTheTrueCluster(t *testing.T) {
	t.Parallel()
	if knownbug.Stands(t, "the rest of bug 235", "the ledger has lost writes of round 100") {
		return
	}
	t.Run("a bank shows it", func(t *testing.T) {
		inMemory(t, specOf(3, 4, 0), func(w *world) {
			w.play(1, 0, 1, 2, 3)
			rehearsed := w.forge(1, func(m *record.Manifest) { m.Round, m.Detail = 100, record.Bare })
			k := must.Get(kit.Open(dealer.BankDir(w.dir, bankName(0))))
			must.Do(remote.New(k, w.networkOf(k)).Show(w.Context(), 100, record.Proof{Manifest: rehearsed.Bytes()}))
			if err := w.state().Stopped(); err != nil {
				w.Fatal(err)
			}
		})
	})
}

func TestADeadNodeIsDrainedWhileARoundLacksSignatures(t *testing.T) {
	t.Parallel()
	if knownbug.Stands(t, "the rest of bug 210", "the drain waits") {
		return
	}
	t.Run("no disk has them", func(t *testing.T) {
		inMemory(t, specOf(4, 4, 0), func(w *world) {
			w.submit(1, 0, 1, 2, 3)
			w.within(wait, "the retirement", isRetired(1))
			time.Sleep(time.Minute) // The drafts go.
			replicas := w.state().Rounds[1].Groups[0][0]
			for i := range 4 {
				for _, file := range must.Get(filepath.Glob(filepath.Join(w.diskOf(nodeName(i)), "rounds/1/consents*"))) {
					must.Do(os.Remove(file))
				}
			}
			w.stop(string(replicas[0]))
			if waiting := w.drain(replicas[0]); waiting != "" {
				w.Fatal("the drain waits:", waiting)
			}
		})
	})
}

func TestARunningBankFindsTheNodesThatItsKitHasGained(t *testing.T) {
	t.Parallel()
	t.Run("after a refresh", func(t *testing.T) {
		inMemory(t, specOf(3, 4, 0), func(w *world) {
			dir := dealer.BankDir(w.dir, bankName(0))
			refreshed := must.Get(kit.ReadFederation(dir))
			old := refreshed
			old.Nodes = old.Nodes[:1]
			w.stop(old.Nodes[0].Name)
			must.Do(old.Write(dir))
			running := w.bank(0)
			must.Do(refreshed.Write(dir))
			ctx, cancel := context.WithTimeout(w.Context(), wait)
			defer cancel()
			_, err := running.OpenRound(ctx)
			must.Get(w.bank(0).OpenRound(w.Context())) // A restart helps.
			if err != nil {
				w.Fatal("the bank still calls the old nodes:", err)
			}
		})
	})
}
