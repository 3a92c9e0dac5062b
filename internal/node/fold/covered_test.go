package fold

import (
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// piecesLeft has a node delete what some state lets it, and counts its pieces.
func (n *testNode) piecesLeft(state *rules.State) int {
	n.Files.DeleteCoveredPieces(state)
	return len(must.Get(n.disk.List("rounds/1/pieces/0")))
}

// coverOneOfTwo leaves two pieces on nodes a and b, which have both signed a sum of the first.
func (x *cluster) coverOneOfTwo() {
	x.upload(5, x.a, x.b)
	x.checkpoint()
	x.upload(6, x.a, x.b)
	x.work(x.a, x.b)
}

func TestPiecesGoOnceThreeNodesHaveSignedTheirSumAndAnyOneDiskIsThenEnough(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.coverOneOfTwo()
		if left := x.a.piecesLeft(x.state()); left != 2 {
			t.Fatalf("with two signers, %d pieces of 2 are left", left)
		}
		x.work(x.c)
		if left := x.a.piecesLeft(x.state()); left != 1 {
			t.Fatalf("with three signers, %d pieces are left, want only the one that is in no sum", left)
		}
		x.a.restart()
		x.b.wipe()
		x.c.wipe()
		x.close()
		x.work(x.a, x.b, x.c)
		x.expectSums(2, x.a, x.b, x.c)
	})
}

func TestPiecesStayWithoutTheEvidence(t *testing.T) {
	for name, spoil := range map[string]func(*cluster, *rules.State){
		"the node's own sum is damaged": func(x *cluster, _ *rules.State) {
			x.a.disk.Fail(blobstest.Get, "partials", errBroken)
			x.a.hasOnDisk(x.a.sum())
		},
		"a forged receipt names another piece": func(_ *cluster, s *rules.State) {
			receipts, _ := s.ReceiptsOf(theShard.GroupID)
			receipts[0].Pieces = receipts[1].Pieces
		},
		"the receipts have changed places": func(_ *cluster, s *rules.State) {
			receipts, _ := s.ReceiptsOf(theShard.GroupID)
			receipts[1].Fingerprint = receipts[0].Fingerprint
			slices.Reverse(receipts)
		},
		"the signers are in two sites of three": func(_ *cluster, s *rules.State) {
			s.Nodes = []round.Node{{Name: "a"}, {Name: "b"}, {Name: "c", Zone: "2"}, {Name: "d", Zone: "3"}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, func(t *testing.T, x *cluster) {
				x.coverOneOfTwo()
				x.work(x.c)
				state := *x.state()
				if spoil(x, &state); x.a.piecesLeft(&state) != 2 {
					t.Error("a piece was deleted")
				}
			})
		})
	}
}

func TestSumsOutliveTheirDeletedReportsAndARestart(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.upload(5, x.a, x.b)
		x.checkpoint()
		withoutReports := x.state()
		x.work(x.a, x.b, x.c)
		for _, n := range []*testNode{x.a, x.b} {
			if n.piecesLeft(x.state()) > 0 {
				t.Fatal("the piece stays")
			}
			n.restart()
		}
		for _, n := range []*testNode{x.a, x.b} {
			must.Get(n.step(t.Context(), withoutReports, withoutReports.Rounds[1]))
		}
		x.expectSums(1, x.a, x.b)
	})
}
