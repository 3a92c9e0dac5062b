package fold

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

var errBroken = errors.New("the disk is broken")

func TestOnlyTheBankWhosePieceIsLostIsAskedForIt(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.upload(1, x.a)
		for value := range uint64(fetchesPerStep + 1) {
			x.upload(value + 2)
		}
		must.Get(x.a.try())
		// Nobody has been asked for the last piece yet.
		for bank, want := range map[int][]int{0: nil, 1: {0}, fetchesPerStep + 1: nil} {
			if got := x.a.Lacking(1, bankName(bank)); !slices.Equal(got, want) {
				t.Errorf("promise 2, that a receipted update enters its sum: bank %d is asked for the shards %v", bank, got)
			}
		}
		x.work(x.a)
		x.requests.Store(0)
		if x.work(x.a); x.requests.Load() > 0 {
			t.Error("it asks for a lost piece again without a pause")
		}
		time.Sleep(timing.SlowRetry)
		if x.work(x.a); x.requests.Load() == 0 {
			t.Error("it never asks for a lost piece again")
		}
	})
}

func TestNothingIsFoldedOrCopiedThatTheDiskDidNotTake(t *testing.T) {
	const promise = "promise 11, that an update survives the loss of two disks"
	withCluster(t, func(t *testing.T, x *cluster) {
		x.upload(1, x.b)
		x.checkpoint()
		x.a.disk.Fail(blobstest.Put, "pieces", errBroken)
		if x.work(x.a); x.a.sum().Receipts > 0 {
			t.Errorf("%s: a fetched piece was added, and not stored", promise)
		}
		time.Sleep(timing.SlowRetry)
		x.a.disk.Intercept(nil)
		x.work(x.a, x.b)
		x.c.disk.Fail(blobstest.Put, "", errBroken)
		if _, err := x.c.try(); err == nil || x.c.sum().Receipts > 0 {
			t.Errorf("%s: the third copy could not be stored, and the standby says %v", promise, err)
		}
	})
}

func TestAReplicaDoesNotGoOnFromASumThatItCannotRead(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.upload(1, x.a)
		x.checkpoint()
		x.work(x.a)
		x.upload(2, x.a)
		x.a.running = nil
		x.a.disk.Fail(blobstest.Get, "partials", errBroken)
		if _, err := x.a.try(); !errors.Is(err, errBroken) || x.a.running != nil {
			t.Errorf("%s: it went on, with %v", exactlyOnce, err)
		}
	})
}

func TestAStandbyThatCannotCopyAddsUpThePiecesItself(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.upload(1, x.a, x.b, x.c)
		x.checkpoint()
		x.work(x.a, x.b)
		x.a.dead.Store(true)
		x.b.dead.Store(true)
		x.work(x.c)
		x.expectSums(1, x.a, x.c)
		if x.requests.Load() != 2 {
			t.Errorf("two dead nodes were asked %d times", x.requests.Load())
		}
		if pause := must.Get(x.c.try()); x.c.running != nil || pause != recheckEvery {
			t.Errorf("with the agreed sum it still folds, or looks again after %v", pause)
		}

		x.upload(2, x.a, x.b)
		x.checkpoint()
		x.work(x.a, x.b, x.c)
		x.a.dead.Store(false)
		time.Sleep(timing.SlowRetry)
		x.work(x.c)
		x.expectSums(2, x.a, x.c)
	})
}

func TestACopiedSumReplacesARunningOneOnlyIfThatIsBehind(t *testing.T) {
	for what, c := range map[string]struct {
		before  func(x *cluster)
		isFresh bool
	}{
		"is behind":     {func(x *cluster) { x.work(x.a); x.upload(1, x.b, x.c) }, true},
		"lacks a piece": {func(x *cluster) { x.upload(1, x.b, x.c); x.b.dead.Store(true); x.c.dead.Store(true); x.work(x.a) }, true},
		"is as far":     {func(x *cluster) { x.upload(1, x.a, x.b, x.c); x.work(x.a) }, false},
	} {
		withCluster(t, func(t *testing.T, x *cluster) {
			c.before(x)
			x.b.dead.Store(false)
			x.c.dead.Store(false)
			x.a.dead.Store(true)
			x.checkpoint()
			x.work(x.b, x.c)
			time.Sleep(whileOpen.total)
			x.work(x.c)
			running := x.a.running
			x.fetches.Store(0)
			x.work(x.a)
			x.expectSums(1, x.a, x.b)
			if (x.a.running != running) != c.isFresh || x.fetches.Load() != 1 {
				t.Errorf("a running sum that %s is kept: %v, with %d fetches", what, x.a.running == running, x.fetches.Load())
			}
		})
	}
}

func TestAReplicaFoldsNothingOfAForgedRoundOrReceipt(t *testing.T) {
	const promise = "promise 12, that no node can forge a sum"
	withCluster(t, func(t *testing.T, x *cluster) {
		x.upload(1, x.a)
		x.work(x.a)
		s := x.state()
		for what, change := range map[string]func(*record.Receipt){
			"does not belong": func(r *record.Receipt) { r.Pieces = nil },
			"did not sign":    func(r *record.Receipt) { r.Bank = bankName(1) },
		} {
			forged := *s.ReceiptsInView(1)[0]
			change(&forged)
			err := x.a.foldUpTo(t.Context(), s, s.Rounds[1], append(slices.Clone(s.ReceiptsInView(1)), &forged))
			if err == nil || !strings.Contains(err.Error(), what) {
				t.Errorf("%s: got %v, want %q", promise, err, what)
			}
		}
		x.checkpoint()
		x.forge(func(r *round.Round) { r.Quorum++ })
		if _, err := x.a.try(); err == nil || x.a.sum().Receipts > 0 {
			t.Errorf("%s: a sum was stored under other terms", promise)
		}
	})
}

func TestAStandbyTakesOverAtOnceFromAQuietNodeAndAsksLittle(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.work(x.c)
		time.Sleep(time.Minute / 2)
		if x.work(x.c); x.c.running != nil {
			t.Error("a standby took over while no sum was due")
		}
		x.upload(1, x.a, x.b)
		x.close()
		x.work(x.c)
		time.Sleep(afterClose.total - time.Millisecond)
		if x.work(x.c, x.c); x.c.sum().Receipts > 0 || x.probes.Load() > 0 {
			t.Errorf("of two working replicas it made %d probes, and has the sum %v", x.probes.Load(), x.c.sum())
		}
		x.markQuiet(x.a)
		x.work(x.c)
		x.expectSums(1, x.c)
		if x.requests.Load() != 1 {
			t.Errorf("it asked %d times for one piece, and should ask the working replica first", x.requests.Load())
		}
	})
}

func TestAStandbySparesAReplicaThatIsBehindAndStaysWhileThatOnlyCopies(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.upload(5, x.a, x.b)
		x.checkpoint()
		x.a.disk.Intercept(func(op blobstest.Operation, name string) error {
			if op == blobstest.Get && strings.Contains(name, "pieces") {
				t.Error("the replica that is behind was asked for a piece")
			}
			return nil
		})
		x.work(x.b, x.c)
		time.Sleep(whileOpen.afterFirst)
		x.work(x.c, x.a, x.c)
		x.expectSums(1, x.a, x.b, x.c)
		x.upload(6, x.a, x.b)
		x.checkpoint()
		x.work(x.b, x.c)
		x.expectSums(2, x.b, x.c)
	})
}
