package blobs

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestANodeGivesUpItsShardsIfItStaysAtAModelsQuota(t *testing.T) {
	onMemoryDisk(t, round.Open, func(t *testing.T, x *fixture, _ *blobstest.Disk) {
		x.disk.mayStore = func(_, _ int64) bool { return false }
		expectAfter := func(wait time.Duration, marks int) {
			t.Helper()
			time.Sleep(wait)
			if err := x.CheckRoom(1); err == nil || len(x.Cramped) != marks {
				t.Fatalf("got %v and %d marks, want %d", err, len(x.Cramped), marks)
			}
		}
		expectAfter(0, 0)
		expectAfter(quotaPatience/2, 0)
		must.Do(x.Put(firstShard.Piece(round.HashOf(nil)), nil))
		expectAfter(quotaPatience, 0)
		expectAfter(quotaPatience, 1)
	})
}

func TestOneModelsSumsDoNotFillADiskThatHasNoRoomForItsRound(t *testing.T) {
	for name, isTaken := range map[string]bool{"": false, "it has pieces": true, "it is needed": true} {
		onMemoryDisk(t, round.Open, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
			r := x.ledger.Rounds[1]
			x.ledger.Model, r.Params = "large", must.Get(residue.New(genesis.Settings.Key.Residue))
			r.Key = genesis.Settings.Key
			x.ledger.Nodes[0].Down = name == "it is needed"
			if name != "it has pieces" {
				must.Do(disk.Remove(roundFolder(1)))
			}
			disk.SetFree(RoomForSums(r, "self") - 1)
			for _, err := range []error{
				x.PutPartial(theSum, record.PartialSum{Receipts: 1, Hash: hash}, content), x.Put(theResult, content),
			} {
				isRefused := refusal.Is(err, refusal.Overloaded) && len(x.Cramped) == 1
				if (err == nil) != isTaken || isRefused == isTaken || x.WriteError() != nil {
					t.Errorf("%q: got %v, and the disk's state is %v", name, err, x.WriteError())
				}
			}
		})
	}
}
