package blobs

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/store"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestAMovedResultStaysIfAReplicaRestartsWhileTheOthersRead(t *testing.T) {
	onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, _ *blobstest.Disk) {
		x.listReplicas()
		r, view := x.ledger.Rounds[1], &changingView{View: x.view}
		r.ResultReplicas[0][0], r.Former = "successor", []round.NodeName{"self"}
		x.view = view
		view.state.Store(x.ledger)
		later := *x.ledger
		later.Nodes = slices.Clone(later.Nodes)
		later.Nodes[4].Incarnation++
		x.saysItHolds = func(round.NodeName) bool { view.state.Store(&later); return true }
		if x.shed(t.Context(), x.ledger, r, new(move)) || !x.hasOnDisk(theResult.name()) {
			t.Error("the result was deleted, and only two other disks may have it")
		}
	})
}

func TestARetiredRoundsSumsStayIfTheCopiesThatWereCountedAreGone(t *testing.T) {
	onMemoryDisk(t, round.Published, func(t *testing.T, x *fixture, _ *blobstest.Disk) {
		must.Do(x.PutPartial(theSum, record.PartialSum{Receipts: 1, Hash: hash}, content))
		must.Do(x.Put(theResult, content))
		must.Do(x.Put(manifestFile(1), manifestContent))
		x.ledger.Rounds[1].Phase = round.Retired
		x.listReplicas()
		if !x.IsOver(t.Context(), x.ledger, 1) {
			t.Fatal("three nodes hold the result, and the round is not over")
		}
		time.Sleep(time.Minute)
		x.saysItHolds = func(round.NodeName) bool { return false }
		if x.deleteUnneeded(x.ledger); !x.hasOnDisk(firstShard.Partial(hash).name()) {
			t.Error("the sum was deleted on answers of a minute ago")
		}
	})
}

func TestASoundResultIsNotReplacedByALinkToASumThatHasRotted(t *testing.T) {
	disk := must.Get(store.Open(t.TempDir(), 0))
	x := newFixtureOn(disk, round.Published)
	x.disk.Disk = disk // which can link
	twin := firstShard.Partial(hash)
	must.Do(x.Put(twin, content))
	must.Do(x.Put(theResult, content))
	must.Do(disk.Put(twin.name(), []byte("rot")))
	must.Do(x.linkSum(theResult, content))
	if _, err := x.Load(theResult, nil); err != nil {
		t.Error(err)
	}
}

func TestARetiredRoundsSumsStayIfItsResultIsFoundDamagedWhileThePiecesGo(t *testing.T) {
	onMemoryDisk(t, round.Published, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
		must.Do(x.PutPartial(theSum, record.PartialSum{Receipts: 1, Hash: hash}, content))
		x.ledger.Rounds[1].Phase = round.Retired
		x.listReplicas()
		disk.Intercept(func(op blobstest.Operation, _ string) error {
			if op == blobstest.Remove {
				disk.Intercept(nil)
				x.rot(theResult)
				_, _ = x.Load(theResult, nil)
			}
			return nil
		})
		x.deleteUnneeded(x.ledger)
		if x.hasOnDisk(firstShard.Piece(hash).name()) || !x.hasOnDisk(firstShard.Partial(hash).name()) {
			t.Error("the piece should have gone, and the sum, which is this disk's only sound copy, have stayed")
		}
	})
}

func TestARetiredRoundsPiecesStayIfTheCopiesGoWhileASlowDiskIsListed(t *testing.T) {
	for areCopiesLost, want := range map[bool]bool{false: false, true: true} {
		onMemoryDisk(t, round.Published, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
			must.Do(x.PutPartial(theSum, record.PartialSum{Receipts: 1, Hash: hash}, content))
			r := x.ledger.Rounds[1]
			r.Phase, r.ResultReplicas = round.Retired, []round.ReplicaSet{{"other", "successor", "gone"}}
			x.inventory.noteFailedRead(theResult)
			x.listReplicas()
			x.saysItHolds = func(name round.NodeName) bool { return name != "gone" }
			disk.Intercept(func(op blobstest.Operation, _ string) error {
				if op == blobstest.List {
					time.Sleep(time.Minute)
					x.saysItHolds = func(name round.NodeName) bool { return name != "gone" && !areCopiesLost }
				}
				return nil
			})
			if must.Do(x.deleteRetired(x.ledger, r)); x.hasOnDisk(firstShard.Piece(hash).name()) != want {
				t.Errorf("the two copies are lost: %t, and the piece stays: %t", areCopiesLost, !want)
			}
		})
	}
}

func TestNoRoundsFilesGoOnRecordsThatTheLogLacks(t *testing.T) {
	for name, c := range map[string]struct {
		file    File
		prepare func(*fixture, *round.Round)
	}{
		"the result has moved": {theResult, func(x *fixture, r *round.Round) {
			x.listReplicas()
			r.Phase, r.ResultReplicas[0][0], r.Former = round.Retired, "successor", []round.NodeName{"self"}
		}},
		"the round cannot retire": {firstShard.Piece(hash), func(x *fixture, _ *round.Round) {
			x.ledger.Nodes = []round.Node{{Name: "gone", Down: true}, {Name: "other"}, {Name: "self"}}
			x.sumWithOther(record.PartialSum{Receipts: 1, Hash: hash})
			x.vouched.add(1, 1)
		}},
		"the round has expired": {theResult, func(x *fixture, _ *round.Round) {
			x.ledger.Settings.RetainRounds = 1
			x.publishLater(3)
			delete(x.ledger.Rounds, 1)
		}},
	} {
		onMemoryDisk(t, round.Published, func(t *testing.T, x *fixture, _ *blobstest.Disk) {
			r := x.ledger.Rounds[1]
			c.prepare(x, r)
			for _, isLogged := range []bool{false, true} {
				x.awaitLogs = func(context.Context, int64) bool { return isLogged }
				x.shed(t.Context(), x.ledger, r, new(move))
				if x.deleteUnneeded(x.ledger); x.hasOnDisk(c.file.name()) == isLogged {
					t.Errorf("%s: the log has that: %t, and the file stays: %t", name, isLogged, isLogged)
				}
			}
		})
	}
}
