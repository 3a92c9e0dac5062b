package blobs

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestAResultThatHasMovedGoesOnlyOnceThreeOthersHoldIt(t *testing.T) {
	x := newFixtureOn(blobstest.New(), round.Retired)
	r, name := x.ledger.Rounds[1], Shard{1, 0}.Result(hash).name()
	r.ResultReplicas, r.Former = []round.ReplicaSet{{"leaving", "other", "successor"}}, []round.NodeName{"self"}
	if x.shed(t.Context(), x.ledger, r) || !x.hasOnDisk(name) {
		t.Fatal("the result went on the word of two nodes")
	}
	x.listReplicas()
	if !x.shed(t.Context(), x.ledger, r) || x.hasOnDisk(name) {
		t.Error("the result stays, though three other nodes hold it")
	}
}

func TestRetiredPiecesGoThoughAReplicaIsBeyondACut(t *testing.T) {
	for second, stay := range map[round.NodeName]bool{"leaving": false, "silent": true} {
		x := newFixtureOn(blobstest.New(), round.Retired)
		x.ledger.Rounds[1].ResultReplicas = []round.ReplicaSet{{"other", second, "cut-off"}}
		id := Shard{1, 0}
		must.Do(x.real.Remove(id.Result(hash).name()))
		must.Do(x.real.Put(id.Partial(hash).name(), content))
		x.restart()
		x.deleteUnneeded(x.ledger)
		if x.hasOnDisk(id.Piece(hash).name()) != stay {
			t.Errorf("with %s as the second replica, the pieces stay: %v", second, !stay)
		}
	}
}

func TestAReaderDoesNotWaitForAReadThatHangs(t *testing.T) {
	onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
		f := Shard{1, 0}.Result(hash)
		x.remote[f] = content
		disk.Intercept(func(blobstest.Operation, string) error { <-t.Context().Done(); return nil })
		if data, err := x.ReadResult(t.Context(), f); err != nil || string(data) != string(content) {
			t.Errorf("got %q, %v", data, err)
		}
	})
}
