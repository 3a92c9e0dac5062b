package fold

import (
	"context"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A bank waits until its update is on three disks. A standby that lacks only a few pieces fetches those, which is the
// quickest way. If it lacks more, it is cheaper to have a checkpoint at once, and to copy one sum of them all.

// fewPieces is about how often a checkpoint reads or writes as much as one update.
const fewPieces = 3

// gatherPieces fetches the third copies that this node has missed, of the receipts after those in its sum.
// It says when to try again. A piece that cannot be had is left to the fold, which reports it.
func (r *replica) gatherPieces(
	ctx context.Context, state *rules.State, theRound *round.Round, receipts []*record.Receipt, held int,
) time.Duration {
	wanted := r.worthGathering(state, theRound, len(receipts))
	if max(r.gathered, held) >= wanted {
		return timing.Idle
	}
	if left := time.Until(r.gatherAfter); left > 0 {
		return left
	}
	for r.gathered = max(r.gathered, held); r.gathered < wanted; r.gathered++ {
		receipt := receipts[r.gathered]
		if r.checkReceipt(state, theRound, receipt) != nil {
			break
		}
		f := r.files().Piece(receipt.Pieces[r.id.Shard])
		if r.Files.Holds(f) {
			continue
		}
		if pause := r.gather(ctx, theRound, f); pause > 0 {
			r.gatherAfter = time.Now().Add(pause)
		} else {
			r.gathered++
		}
		return 0 // That took time, and a sum may have come.
	}
	return timing.Idle
}

// worthGathering is how many of the group's first receipts should get here as pieces, and not in a sum.
func (r *replica) worthGathering(state *rules.State, theRound *round.Round, receipts int) int {
	awaited := min(r.awaited(), receipts)
	switch {
	case theRound.IsPublished():
		return 0
	case r.Files.IsLarge(theRound):
		return receipts
	case theRound.Phase != round.Open || awaited <= r.gathered: // At the close, the last sum is on its way.
		return 0
	}
	missing := r.Files.MissingUpdates(state, r.id, fewPieces+1)
	if len(missing) <= fewPieces {
		return awaited
	}
	r.Hurry(r.id.GroupID, awaited)
	return 0
}

// gather gets one piece onto the disk, or says how long to wait.
func (r *replica) gather(ctx context.Context, theRound *round.Round, f blobs.File) (pause time.Duration) {
	_ = r.work(ctx, func(buf []byte) []byte { // the fetch sees that ctx has ended
		_, _ = r.Files.Load(f, buf) // an earlier process may have stored it
		return buf
	})
	if r.Files.Holds(f) {
		return 0
	}
	pause = timing.SlowRetry
	if r.fetch(ctx, f, sources(theRound, r.id), func(piece []byte) error {
		pause = recheckEvery // a disk that refuses it is likely to stay full
		return r.Files.Put(f, piece)
	}) != nil {
		return pause
	}
	return 0
}
