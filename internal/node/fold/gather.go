package fold

import (
	"context"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// gatherPiece fetches the next piece that a huge round's standby has missed, since no sum will bring that soon.
// It says when to go on. A piece that cannot be had is left to the fold, which reports it.
func (r *replica) gatherPiece(
	ctx context.Context, state *rules.State, theRound *round.Round, receipts []*record.Receipt, held int,
) (pause time.Duration) {
	if theRound.IsPublished() || !r.Files.IsHuge(theRound) {
		return timing.Idle
	}
	next := r.Files.PiecesEnd(state, r.id, held)
	if next >= len(receipts) || r.checkReceipt(state, theRound, receipts[next]) != nil {
		return timing.Idle
	}
	if left := time.Until(r.gatherAfter); left > 0 {
		return left
	}
	r.lackedAt, pause = time.Now(), timing.SlowRetry
	f := r.files().Piece(receipts[next].Pieces[r.id.Shard])
	if r.CanRead(ctx, f) && r.Files.Holds(f) || r.fetch(ctx, f, sources(theRound, r.id), func(piece []byte) error {
		pause = recheckEvery // a disk that refuses it is likely to stay full
		return r.Files.Put(f, piece)
	}) == nil {
		return 0
	}
	r.gatherAfter = time.Now().Add(pause)
	return pause
}
