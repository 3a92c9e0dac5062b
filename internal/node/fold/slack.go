package fold

import (
	"context"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// An update must be on three disks within 10 s of its receipt. The cheap way is a partial sum, which a
// checkpoint asks for after 5 s. Where that would be late, the pieces themselves go to the third replica.
// In a busy round that would only add to the load, so there the bank is told to wait before it takes its receipt.

const (
	// timelyCheckpoint is the longest that making and copying the sums may take.
	timelyCheckpoint = 4 * time.Second
	// checkpointPasses is about how often a checkpoint reads or writes as much as a node's sums.
	checkpointPasses = 3
	// gatherWhenDue is how long a standby waits for a due sum of a few receipts before it fetches their pieces.
	gatherWhenDue = 2 * time.Second
)

// NeedsThirdCopies reports whether a round's pieces cannot count on a sum to reach a third disk in time.
func (s *Service) NeedsThirdCopies(state *rules.State, r *round.Round) bool {
	_, pace := s.exposure.look()
	return s.Files.IsLarge(state, r) || pace.wasLate ||
		s.Files.WriteTime(checkpointPasses*state.SumBytesPerNode(r)) > timelyCheckpoint
}

// hasPieces reports whether this disk has the shard's piece of each receipt.
func (r *replica) hasPieces(receipts []*record.Receipt) bool {
	return !slices.ContainsFunc(receipts, func(receipt *record.Receipt) bool {
		return r.id.Shard >= len(receipt.Pieces) || !r.Files.Holds(r.files().Piece(receipt.Pieces[r.id.Shard]))
	})
}

// gatherPieces fetches the third copies that this node has missed, of the receipts after those in its sum.
// It says when to try again. A piece that cannot be had is left to the fold, which reports it.
func (r *replica) gatherPieces(
	ctx context.Context, state *rules.State, theRound *round.Round, receipts []*record.Receipt, held int,
) time.Duration {
	// In a small round, to fetch many would cost more than the sum that is late, and make it later still.
	isDear := len(receipts)-held > checkpointPasses && !r.Files.IsLarge(state, theRound)
	since := r.standby.waitingSince
	isWanted := r.NeedsThirdCopies(state, theRound) || !since.IsZero() && time.Since(since) >= gatherWhenDue
	if isDear || theRound.IsPublished() || !isWanted {
		return timing.Idle
	}
	if left := time.Until(r.gatherAfter); left > 0 {
		return left
	}
	for r.gathered = max(r.gathered, held); r.gathered < len(receipts); r.gathered++ {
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
