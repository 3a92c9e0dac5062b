package blobs

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/store"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// readAround reads a file, and runs meanwhile when the disk has the bytes and has not yet answered.
func (x *fixture) readAround(f File, meanwhile func()) {
	late := lateDisk{x.disk.Disk, &meanwhile}
	if linker, canLink := x.disk.Disk.(Linker); canLink {
		x.disk.Disk = struct {
			lateDisk
			Linker
		}{late, linker}
	} else {
		x.disk.Disk = late
	}
	must.Get(x.Load(f, nil))
}

func TestALateReadAfterARestartDoesNotOutweighALaterOneThatFailed(t *testing.T) {
	for name, fault := range map[string]func(*blobstest.Disk){
		"the file is gone":    func(disk *blobstest.Disk) { must.Do(disk.Remove(theResult.name())) },
		"it cannot be opened": func(disk *blobstest.Disk) { disk.Fail(blobstest.Get, "", errBroken) },
	} {
		onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
			x.restart()
			x.readAround(theResult, func() { fault(disk); _, _ = x.Load(theResult, nil) })
			if x.Holds(theResult) || len(x.inventory.reads) > 0 {
				t.Errorf("%s, and it counts as sound, so that what it replaces could be deleted", name)
			}
		})
	}
}

func TestALateReadAfterARestartDoesNotHideDamageThatWasFoundUnderTheFilesOtherName(t *testing.T) {
	disk := must.Get(store.Open(t.TempDir(), 0))
	x, twin := newFixtureOn(disk, round.Published), firstShard.Partial(hash)
	must.Do(x.Put(twin, content))
	x.restart()
	x.disk.Disk = disk // which can link
	x.readAround(theResult, func() { x.rot(twin); _, _ = x.Load(twin, nil) })
	if x.Holds(theResult) {
		t.Error("the result counts as sound, so that what it replaces could be deleted")
	}
}

// sumWithOther stores a sum of the fixture's content, which this node and one more have reported.
func (x *fixture) sumWithOther(sum record.PartialSum) {
	must.Do(x.PutPartial(theSum, sum, content))
	for _, node := range []round.NodeName{"self", "other"} {
		report := &record.PartialReport{Round: 1, Node: node, Sums: []record.PartialSum{sum}}
		x.ledger.AddPartialReport(report, identity.Signer{NotAfter: time.Now().Add(time.Hour)})
	}
}

func TestAFileThatIsReadWhileItIsDeletedDoesNotCountAsHeld(t *testing.T) {
	earlier, later := record.PartialSum{Receipts: 0, Hash: round.HashOf(nil)}, record.PartialSum{Receipts: 1, Hash: hash}
	for f, remove := range map[File]func(*fixture){
		partialFile(theSum, earlier): func(x *fixture) { x.DeleteEarlierPartials(theSum, later) },
		firstShard.Piece(hash):       func(x *fixture) { must.Do(x.deleteSummedPieces(1)) },
	} {
		for when, overlap := range map[string]func(*fixture, *blobstest.Disk){
			"around": func(x *fixture, _ *blobstest.Disk) { x.readAround(f, func() { remove(x) }) },
			"within": func(x *fixture, disk *blobstest.Disk) {
				disk.Intercept(func(op blobstest.Operation, _ string) error {
					if op == blobstest.Remove {
						must.Get(x.Load(f, nil))
					}
					return nil
				})
				remove(x)
			},
		} {
			onMemoryDisk(t, round.Published, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
				x.ledger.Nodes = []round.Node{{Name: "gone", Down: true}, {Name: "other"}, {Name: "self"}}
				must.Do(x.PutPartial(theSum, earlier, nil))
				x.sumWithOther(later)
				if overlap(x, disk); x.hasOnDisk(f.name()) || x.Holds(f) {
					t.Errorf("after a read %s its deletion, %s is on the disk: %t, and counts as held: %t",
						when, f.name(), x.hasOnDisk(f.name()), x.Holds(f))
				}
			})
		}
	}
}

func TestAReadForADeletionCountsForNothingIfALaterOneFindsDamage(t *testing.T) {
	onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, _ *blobstest.Disk) {
		f := manifestFile(1)
		meanwhile := func() { x.rot(f); _, _ = x.Load(f, nil) }
		x.disk.Disk = lateDisk{x.disk.Disk, &meanwhile}
		if x.isSoundNow(f) {
			t.Error("the manifest counts as sound, so that its draft would be deleted")
		}
	})
}
