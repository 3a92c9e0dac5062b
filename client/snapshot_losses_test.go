package client_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	snapshots "github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

func (w *world) pinAt(node round.NodeName) string {
	return filepath.Join(w.diskOf(string(node)), snapshots.FolderName, snapshots.PinName)
}

// unreadable makes every read of a file fail, even root's, until heal is called.
func (w *world) unreadable(path string) (heal func()) {
	aside := filepath.Join(w.TempDir(), "file")
	must.Do(os.Rename(path, aside))
	must.Do(os.Symlink(path, path))
	return func() {
		if _, err := os.Lstat(path); err != nil {
			w.Errorf("a file was deleted because it could not be read: %v", err)
		}
		must.Do(os.Rename(aside, path))
	}
}

func TestNoRoundExpiresWhileTheSnapshotNeedsIt(t *testing.T) {
	spec := specOfDifferences(4, 0)
	spec.Federation.RetainRounds = 24
	inTraining(t, spec, func(w *training) {
		for n := uint64(1); n <= 3; n++ {
			w.round(n, 0, 1, 2)
		}
		must.Get(operate.Amend(w.Context(), w.operator, policy.Amendment{RetainRounds: new(1), ExpireNow: true}))
		if got := w.warningsOfKeepers(); !strings.Contains(got, "keeps 2 more of its rounds") {
			w.Errorf("the status warns %q", got)
		}
		w.joins(3)
		for n := uint64(4); n <= 5; n++ {
			want := w.sendAll(n, 0, 1, 2)
			time.Sleep(30 * time.Second)
			must.Do(os.RemoveAll(w.stateOf(3, "")))
			w.expectAll(n, want, 3, 0, 1, 2)
			w.within(time.Minute, "expiry once the snapshot is renewed", func(s *rules.State) bool {
				return s.Rounds[round.Number(n-1)] == nil
			})
			w.stop("node-2") // Two nodes must not fill their disks.
		}
	})
}

func TestARottenPinIsWrittenAgain(t *testing.T) {
	inTraining(t, specOfDifferences(4, 0), func(w *training) {
		w.round(1, 0, 1, 2)
		keepers := must.Get(w.operator.BaseKeepers(w.Context()))
		for _, node := range keepers {
			must.Do(os.WriteFile(w.pinAt(node), []byte("rot"), 0o600))
		}
		time.Sleep(10 * time.Second)
		w.stop("node-0", "node-1", "node-2")
		for _, node := range keepers {
			w.start(string(node))
		}
		w.joins(3)
	})
}

func TestADrainWaitsForAPinThatCannotBeRead(t *testing.T) {
	spec := specOfDifferences(4, 0)
	spec.Nodes = specOf(4, 0, 0).Nodes
	inTraining(t, spec, func(w *training) {
		w.round(1, 0, 1, 2)
		keepers := must.Get(w.operator.BaseKeepers(w.Context()))
		w.stop(string(keepers[0]))
		w.rotChunk(keepers[1], 0)
		w.rotChunk(keepers[2], 0)
		heal := w.unreadable(w.pinAt(keepers[0]))
		w.start(string(keepers[0]))
		if waiting := w.drain(keepers[0]); !strings.Contains(waiting, "snapshot") {
			w.Fatalf("promise 10: the drain of the only sound snapshot waits for %q", waiting)
		}
		heal()
		if waiting := w.drain(keepers[0]); waiting != "" {
			w.Fatalf("the drain does not end: %s", waiting)
		}
		w.stop(string(keepers[0]))
		w.joins(3)
	})
}

func TestADamagedSnapshotIsKeptWhileANodeThatCouldMendItIsAway(t *testing.T) {
	inTraining(t, specOfDifferences(4, 0), func(w *training) {
		resume := w.withoutCopying()
		for n := uint64(1); n <= 3; n++ {
			w.round(n, 0, 1, 2)
		}
		keepers := must.Get(w.operator.BaseKeepers(w.Context()))
		w.stop(string(keepers[1]))
		time.Sleep(time.Minute)
		w.rotChunk(keepers[0], 0)
		resume()
		time.Sleep(time.Minute)
		if held := must.Get(w.operator.HeldBaseAt(w.Context(), keepers[0])); held.Round != 3 {
			w.Errorf("promise 10: it has gone back to the snapshot of round %d", held.Round)
		}
	})
}

func TestAKeeperDoesNotCallAGiftDoneThatItHasForgotten(t *testing.T) {
	inTraining(t, specOfDifferences(3, 0), func(w *training) {
		_, err := w.operator.Conn("node-0").PutBaseChunk(w.Context(), round.Hash{1}, 1, []byte("the second chunk"))
		if !refusal.Is(err, refusal.NotHeld) {
			w.Errorf("the giver is told %v", err)
		}
	})
}

func TestAQuickRoundDoesNotExpireTheOneThatTheFirstSnapshotNeeds(t *testing.T) {
	spec := specOfDifferences(4, 0)
	spec.Federation.RetainRounds, spec.Federation.Quorum = 1, 4 // No round waits for its deadline.
	inMemory(t, spec, func(world *world) {
		w := &training{world: world, base: initialWeights()}
		for bank := range 4 {
			must.Do(w.bank(bank).GiveBase(w.Context(), client.Update{Round: 1, Source: initialWeights(), Parameters: len(w.base)}))
		}
		time.Sleep(30 * time.Second) // The keepers find that there is no snapshot.
		// Their next look takes long, so what they have found stands for both rounds.
		w.intercept(func(e *exchange) {
			if e.from.Role == identity.Node && strings.Contains(e.URL.Path, "/base") {
				<-e.Context().Done()
				return
			}
			e.deliver()
		})
		w.round(1, 0, 1, 2, 3)
		want := w.sendAll(2, 0, 1, 2, 3)
		time.Sleep(10 * time.Second)
		w.intercept(nil)
		time.Sleep(30 * time.Second)
		must.Do(os.RemoveAll(w.stateOf(3, "")))
		w.expectAll(2, want, 3)
	})
}

func TestAKeeperThatCouldNotReadItsPinHoldsUpNoLaterDrain(t *testing.T) {
	spec := specOfDifferences(4, 0)
	spec.Nodes = specOf(5, 0, 0).Nodes
	inTraining(t, spec, func(w *training) {
		w.round(1, 0, 1, 2)
		keepers := must.Get(w.operator.BaseKeepers(w.Context()))
		w.stop(string(keepers[0]))
		time.Sleep(2 * time.Minute)
		standIn := must.Get(w.operator.BaseKeepers(w.Context()))[2]
		must.Do(os.Remove(w.pinAt(standIn)))
		must.Do(os.Mkdir(w.pinAt(standIn), 0o700)) // So it cannot be written again either.
		time.Sleep(10 * time.Second)
		w.start(string(keepers[0]))
		time.Sleep(time.Minute) // The stand-in hands the snapshot back.
		if waiting := w.drain(standIn); waiting != "" {
			w.Fatalf("the drain does not end: %s", waiting)
		}
	})
}

func TestADiskThatCannotReadTheSnapshotIsUnfit(t *testing.T) {
	inTraining(t, specOfDifferences(3, 0), func(w *training) {
		w.round(1, 0, 1, 2)
		time.Sleep(10 * time.Second)
		node := w.node("node-0")
		tag := must.Get(w.operator.HeldBaseAt(w.Context(), "node-0")).Tag
		node.unreadable.Store(new(tag.String()))
		_, _ = node.keeper.Chunk(tag, 0) // as its scrub would
		time.Sleep(time.Minute)
		if node.Blobs.FailedReads() == 0 || node.Blobs.ReadError() == nil {
			w.Errorf("it counts %d failed reads, and reports %v", node.Blobs.FailedReads(), node.Blobs.ReadError())
		}
		node.unreadable.Store(nil)
		time.Sleep(time.Minute)
		if err := node.Blobs.ReadError(); err != nil || !must.Get(w.operator.HeldBaseAt(w.Context(), "node-0")).IsSound() {
			w.Errorf("it has not healed with its disk: %v", err)
		}
	})
}
