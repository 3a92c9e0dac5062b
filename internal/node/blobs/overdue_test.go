package blobs

import (
	"cmp"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestADiskThatHangsForOneFileIsUnfitUntilThatEnds(t *testing.T) {
	for _, use := range []func(*fixture){
		func(x *fixture) { must.Get(x.Load(theResult, nil)) }, func(x *fixture) { must.Do(x.Put(theResult, content)) },
	} {
		onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
			disk.Intercept(func(_ blobstest.Operation, name string) error {
				if name == theResult.name() {
					time.Sleep(3 * hungFileAfter)
				}
				return nil
			})
			go use(x)
			for i, isUnfit := range []bool{false, true, false} {
				time.Sleep(hungFileAfter)
				synctest.Wait()
				must.Do(x.Trial(content))
				if err := cmp.Or(x.ReadError(), x.WriteError()); (err != nil) != isUnfit {
					t.Errorf("at look %d, the disk's state is %v", i, err)
				}
			}
		})
	}
}

// linkingDisk makes a link by copying.
type linkingDisk struct{ *blobstest.Disk }

func (d linkingDisk) Link(name, existing string) error {
	return d.Put(name, must.Get(d.Get(existing, nil)))
}

func TestADiskIsUnfitWhicheverKindOfCallHangs(t *testing.T) {
	earlier, later := record.PartialSum{Receipts: 1, Hash: round.HashOf(nil)}, record.PartialSum{Receipts: 2, Hash: hash}
	for name, use := range map[string]func(*fixture) error{
		"a link":      func(x *fixture) error { return x.linkSum(theResult, content) },
		"some pieces": func(x *fixture) error { return x.PutPieces([]File{firstShard.Piece(earlier.Hash)}, [][]byte{nil}) },
		"a hint":      func(x *fixture) error { return x.Hints().Files.Put("note", content) },
		"a note":      func(x *fixture) error { return durable.Overwrite(x.Notes().Files, "note", 0, content) },
		"a listing":   func(x *fixture) error { x.keeps(1); return nil },
		"an old sum":  func(x *fixture) error { x.DeleteEarlierPartials(theSum, later); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			onMemoryDisk(t, round.Open, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
				x.disk.Disk = linkingDisk{disk}
				must.Do(x.PutPartial(theSum, earlier, nil))
				must.Do(x.PutPartial(theSum, later, content))
				must.Do(disk.Put("note", content))
				must.Do(disk.Remove(theResult.name()))
				mended := make(chan struct{})
				disk.Intercept(func(op blobstest.Operation, _ string) error {
					if op != blobstest.Get {
						<-mended
					}
					return nil
				})
				go func() { must.Do(use(x)) }()
				time.Sleep(2 * hungFileAfter)
				if cmp.Or(x.ReadError(), x.WriteError()) == nil {
					t.Error("the node keeps its shards, and the round may wait for it for ever")
				}
				close(mended)
				synctest.Wait()
				if err := cmp.Or(x.ReadError(), x.WriteError()); err != nil {
					t.Errorf("after the call has ended: %v", err)
				}
			})
		})
	}
}

func TestARemovalThatHangsHoldsUpNoRepairAndShowsInTheHealth(t *testing.T) {
	onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
		x.listReplicas()
		x.remote[theResult] = content
		mended := make(chan struct{})
		defer close(mended)
		var hasHung atomic.Bool
		disk.Intercept(func(op blobstest.Operation, name string) error {
			if op == blobstest.Remove && strings.HasSuffix(name, PiecesFolder) {
				hasHung.Store(true)
				<-mended
			}
			return nil
		})
		go x.Run(t.Context())
		time.Sleep(time.Second)
		x.rot(theResult)
		time.Sleep(2 * hungFileAfter)
		if _, err := x.Load(theResult, nil); err != nil || !hasHung.Load() {
			t.Errorf("the removal has hung: %t, and the result gives %v", hasHung.Load(), err)
		}
		time.Sleep(hungRemovalAfter)
		if x.WriteError() == nil {
			t.Error("the node is called fit, and its disk will fill")
		}
	})
}
