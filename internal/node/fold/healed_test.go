package fold

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

func TestAReplicaWhoseReadsHaveHealedWaitsForNoPieceThatIsInItsSum(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.coverOneOfTwo()
		x.work(x.c)
		x.c.dead.Store(true)
		sum := x.a.sum()
		for _, n := range []*testNode{x.a, x.b} {
			n.piecesLeft(x.state())
			n.disk.Fail(blobstest.Get, "partials", errBroken)
			n.hasOnDisk(sum)
		}
		x.work(x.a, x.b)
		x.a.disk.Intercept(nil)
		x.b.disk.Intercept(nil)
		must.Get(x.a.Files.File(1, 0, sum.Hash)) // Another node asks for it first, which shows it to be sound.
		time.Sleep(timing.SlowRetry)
		x.close()
		x.work(x.a, x.b)
		x.expectSums(2, x.a, x.b)
	})
}

func TestAReplicaReadsItsOwnCopyOfAMissingPieceAgain(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.upload(5, x.a, x.b)
		x.close()
		x.b.dead.Store(true)
		x.a.disk.Fail(blobstest.Get, "pieces", errBroken)
		x.work(x.a)
		x.a.disk.Intercept(nil)
		for range 2 {
			time.Sleep(timing.SlowRetry)
			x.work(x.a)
		}
		x.expectSums(1, x.a)
	})
}

func TestASumWhoseRewriteFailedIsTakenUpOnceTheDiskHasHealed(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.coverOneOfTwo()
		sum := x.a.sum()
		data := must.Get(x.a.Files.Load(x.a.files().Partial(sum.Hash), nil))
		x.a.disk.Fail(blobstest.Put, "partials", errBroken)
		if x.a.Files.PutPartial(theShard, sum, data) == nil {
			t.Fatal("the write worked")
		}
		x.a.disk.Intercept(nil)
		if !x.a.Files.RecoverPartial(theShard, sum) {
			t.Error("the sum is of no use for good")
		}
	})
}
