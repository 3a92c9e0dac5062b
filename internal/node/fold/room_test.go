package fold

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestAsManyPiecesFitAfterACheckpointAsBeforeIt(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		r, piece := x.state().Rounds[1], []byte("a piece")
		free := blobs.RoomForSums(r, "a") + int64(len(piece))
		x.coverOneOfTwo()
		x.a.disk.SetFree(free - int64(r.Params.SumBytes()))
		if err := x.a.Files.CheckRoom(len(piece)); err != nil {
			t.Error(err)
		}
		if err := x.a.Files.Put(x.a.files().Piece(round.HashOf(piece)), piece); err != nil {
			t.Error(err)
		}
		if x.a.Files.CheckRoom(len(piece)+1) == nil {
			t.Error("a piece may take the room of the sums to come")
		}
		x.work(x.c)
		x.state()
		if x.a.Files.CheckRoom(len(piece)) == nil {
			t.Error("a sum with three signers may have to stay, and no room is kept for two more")
		}
	})
}
