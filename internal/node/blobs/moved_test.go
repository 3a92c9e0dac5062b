package blobs

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

func TestAResultThatHasMovedIsDeletedOnlyWithTheEvidence(t *testing.T) {
	for name, spoil := range map[string]func(*fixture, *round.Round){
		"": func(*fixture, *round.Round) {},
		"only two say that they hold it": func(x *fixture, _ *round.Round) {
			x.saysItHolds = func(name round.NodeName) bool { return name != "successor" }
		},
		"the disk is unreadable": func(x *fixture, _ *round.Round) {
			x.Store.disk.unreadable.Store(&unreadable{err: errChecksum})
		},
		"one copy has rotted unseen": func(x *fixture, _ *round.Round) { x.hasUnseenRot = "successor" },
		"the node is draining":       func(x *fixture, _ *round.Round) { x.ledger.Nodes[3].Draining = true },
		"the round has not retired":  func(_ *fixture, r *round.Round) { r.Phase = round.Published },
		"it has moved back":          func(_ *fixture, r *round.Round) { r.ResultReplicas[0][0] = "self" },
		"the record is forged":       func(_ *fixture, r *round.Round) { r.Results[0].Aggregate = round.Hash{1} },
	} {
		onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, _ *blobstest.Disk) {
			x.listReplicas()
			r := x.ledger.Rounds[1]
			r.ResultReplicas[0][0], r.Former = "successor", []round.NodeName{"self"}
			x.remote[theResult] = content
			x.saysItHolds = func(round.NodeName) bool {
				if len(x.HeldResults(1, nil))+len(x.HeldResults(1, new(0))) > 0 {
					t.Errorf("%s: another node could delete its copy on this one's word", name)
				}
				return true
			}
			spoil(x, r)
			go x.shedResults(t.Context())
			synctest.Wait()
			if stays := name != ""; x.hasOnDisk(theResult.name()) != stays || x.Holds(theResult) != stays {
				t.Errorf("%q: the result should stay: %t", name, stays)
			}
		})
	}
}

func TestAReplicaThatIsAskedToRereadFindsItsRot(t *testing.T) {
	onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, _ *blobstest.Disk) {
		if len(x.HeldResults(1, new(0))) == 0 || len(x.HeldResults(1, new(1))) > 0 {
			t.Fatal("it should speak of the shard that was named, and of no other")
		}
		x.rot(theResult)
		if len(x.HeldResults(1, new(0))) > 0 || x.Holds(theResult) {
			t.Error("it went by an earlier read")
		}
	})
}

func TestARetiredRoundsPiecesGoThoughAReplicaIsBeyondACut(t *testing.T) {
	for reached, want := range map[int]bool{1: true, 2: false} {
		onMemoryDisk(t, round.Published, func(t *testing.T, x *fixture, _ *blobstest.Disk) {
			must.Do(x.PutPartial(theSum, record.PartialSum{Receipts: 1, Hash: hash}, content))
			m := must.Get(record.ParseManifest(manifestContent))
			own := round.HashOf(nil)
			m.Shards, m.Key.Residue.Ciphertexts, m.Vouchers = []round.Result{{Sum: own, Aggregate: own}, m.Shards[0]}, 2, nil
			r := x.ledger.Rounds[1]
			r.Phase, r.Results, r.Manifest = round.Retired, m.Shards, m.Hash()
			r.ResultReplicas = append(r.ResultReplicas, round.ReplicaSet{"other", "successor", "gone"})
			x.restart()
			must.Do(x.Put(manifestFile(1), roundtest.Vouch(m, kits.Node("a"), kits.Node("b")).Bytes()))
			must.Do(x.Put(firstShard.Result(own), nil))
			x.listReplicas()
			x.saysItHolds = func(name round.NodeName) bool { return name == "other" || reached == 2 && name == "successor" }
			x.deleteUnneeded(x.ledger)
			if x.hasOnDisk(firstShard.Piece(hash).name()) != want || !x.hasOnDisk(firstShard.Partial(hash).name()) {
				t.Errorf("with %d replicas of another shard in reach, the sum should stay, and the piece: %t", reached, want)
			}
		})
	}
}

// changingView is a view whose state a test replaces while a loop runs.
type changingView struct {
	View
	state atomic.Pointer[rules.State]
}

func (v *changingView) Head() (*rules.State, <-chan struct{}) { return v.state.Load(), nil }

func TestAResultThatMovesBackAndForthStaysUntilThatHasEnded(t *testing.T) {
	onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, _ *blobstest.Disk) {
		x.listReplicas()
		r, view := x.ledger.Rounds[1], &changingView{View: x.view}
		r.ResultReplicas[0][0], r.Former = "successor", []round.NodeName{"self"}
		x.view, x.remote[theResult] = view, content
		view.state.Store(x.ledger)
		go x.shedResults(t.Context())
		synctest.Wait()
		must.Do(x.Put(theResult, content))
		for revision := range int64(30) {
			state, moved := *x.ledger, *r
			state.Rounds, moved.Revision = map[round.Number]*round.Round{1: &moved}, revision+1
			view.state.Store(&state)
			time.Sleep(20 * time.Second)
		}
		if !x.hasOnDisk(theResult.name()) {
			t.Fatal("it was deleted again")
		}
		time.Sleep(3 * settledAfter)
		if x.hasOnDisk(theResult.name()) {
			t.Error("it stays for good")
		}
	})
}

func TestAResultWhoseWriteFailedStaysInDoubtIfItsDeletionIsPutOff(t *testing.T) {
	onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, _ *blobstest.Disk) {
		x.listReplicas()
		r := x.ledger.Rounds[1]
		r.ResultReplicas[0][0], r.Former = "successor", []round.NodeName{"self"}
		x.remote[theResult] = content
		_ = x.put([]File{theResult}, func() error { return errChecksum }) // It can be read, and is not synced.
		x.inventory.beginWrite(firstShard.Result(round.Hash{1}))
		x.shed(t.Context(), x.ledger, r, new(move))
		must.Get(x.Load(theResult, nil))
		if x.Holds(theResult) {
			t.Error("a read has made it count as durable")
		}
	})
}
