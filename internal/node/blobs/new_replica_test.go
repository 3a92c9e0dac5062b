package blobs

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Bug 214. A published round waits for a replica that is down. This node has summed its one shard, so its pieces
// may go. It is given the dead node's place in a second shard at some step of that, and fetches a piece of it.
func TestANewReplicaKeepsThePiecesThatItHasNotSummed(t *testing.T) {
	for when, step := range map[string]blobstest.Operation{
		"before the pass looks at the disk": "",
		"while it lists the files":          blobstest.List,
		"while it deletes the pieces":       blobstest.Remove,
	} {
		t.Run(when, func(t *testing.T) { becomeAReplicaAt(t, step) })
	}
}

func becomeAReplicaAt(t *testing.T, step blobstest.Operation) {
	fetched := []byte("a piece of the second shard")
	newPiece, oldPiece := Shard{1, 1}.Piece(round.HashOf(fetched)), firstShard.Piece(hash)
	onMemoryDisk(t, round.Published, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
		x.ledger.Nodes = []round.Node{{Name: "gone", Down: true}, {Name: "other"}, {Name: "self"}, {Name: "third"}}
		r, sum := x.ledger.Rounds[1], record.PartialSum{Receipts: 1, Hash: hash}
		r.ResultReplicas = []round.ReplicaSet{{"self", "other", "third"}, {"gone", "other", "third"}}
		r.Groups, r.Results = [][]round.ReplicaSet{r.ResultReplicas}, append(r.Results, r.Results[0])
		must.Do(x.PutPartial(theSum, sum, content))
		for _, node := range []round.NodeName{"self", "other"} {
			report := &record.PartialReport{Round: 1, Node: node, Sums: []record.PartialSum{sum}}
			x.ledger.AddPartialReport(report, identity.Signer{NotAfter: time.Now().Add(time.Hour)})
		}
		x.vouched.add(1, 1)
		before, isStored := x.ledger, false
		replace := func() {
			disk.Intercept(nil)
			after := *r
			after.ResultReplicas = []round.ReplicaSet{r.ResultReplicas[0], {"self", "other", "third"}}
			after.Groups, after.Former = [][]round.ReplicaSet{after.ResultReplicas}, []round.NodeName{"gone"}
			x.ledger = before.Copy()
			x.ledger.Rounds[1] = &after
			isStored = x.Put(newPiece, fetched) == nil
		}
		disk.Intercept(func(op blobstest.Operation, _ string) error {
			if op == step {
				replace()
			}
			return nil
		})
		if step == "" {
			replace()
		}
		if x.deleteUnneeded(before); x.ledger == before {
			t.Fatal("the pass never came to that step")
		}
		if isStored && !x.hasOnDisk(newPiece.name()) {
			t.Error("promise 1, that data stays: it deleted a piece that it has not summed")
		}
		for _, f := range []File{oldPiece, newPiece} {
			if x.Holds(f) != x.hasOnDisk(f.name()) {
				t.Errorf("it is wrong about holding %s", f.name())
			}
		}
		if err := x.Put(newPiece, fetched); err != nil || !x.hasOnDisk(newPiece.name()) {
			t.Errorf("it does not store the piece afterwards: %v", err)
		}
	})
}
