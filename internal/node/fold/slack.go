package fold

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// An update must be on three disks within 10 s of its receipt. The cheap way is a partial sum, which a
// checkpoint asks for after 5 s. Where that would be late, the pieces themselves go to the third replica.

const (
	// timelyCheckpoint is the longest that making and copying the sums may take.
	timelyCheckpoint = 4 * time.Second
	// checkpointPasses is about how often a checkpoint reads or writes as much as a node's sums.
	checkpointPasses = 3
)

// NeedsThirdCopies reports whether a round's pieces cannot count on a sum to reach a third disk in time.
func (s *Service) NeedsThirdCopies(state *rules.State, r *round.Round) bool {
	return s.Files.IsLarge(state, r) || s.stopwatch.wasLate.Load() ||
		s.Files.WriteTime(checkpointPasses*state.SumBytesPerNode(r)) > timelyCheckpoint
}

// stopwatch times checkpoints, for what neither the model's size nor this node's disk foretells, such as a slow link.
type stopwatch struct {
	wasLate atomic.Bool

	// begun is the state in which the checkpoint that is being timed was first seen, or nil.
	begun   *rules.State
	begunAt time.Time
}

// timeCheckpoint is called by one goroutine, at each news. A node that fails says nothing of the others' pace.
func (s *Service) timeCheckpoint(state *rules.State) {
	w := &s.stopwatch
	isSameRun := func(a, b round.Node) bool { return a.Incarnation == b.Incarnation && a.TakesWork() && b.TakesWork() }
	if w.begun != nil && !slices.EqualFunc(w.begun.Nodes, state.Nodes, isSameRun) {
		w.begun = nil
		w.wasLate.Store(false)
	}
	if w.begun != nil && s.areOnThreeDisks(w.begun, state) {
		took := time.Since(w.begunAt)
		if isLate := took > timelyCheckpoint; !w.wasLate.Swap(isLate) && isLate {
			s.Log.Info("sums are slow to reach three disks, so pieces get a third copy for now", "took", took)
		}
		w.begun = nil
	}
	if w.begun == nil && !s.areOnThreeDisks(state, state) {
		w.begun, w.begunAt = state, time.Now()
	}
}

// areOnThreeDisks reports whether the sums of this node's shards that were due in one state have three signers in another.
func (s *Service) areOnThreeDisks(asked, now *rules.State) bool {
	r := asked.Current()
	if r == nil || now.Rounds[r.Number] == nil || now.Rounds[r.Number].Phase == round.Retired {
		return true
	}
	return !slices.ContainsFunc(r.GroupShardsOf(s.self), func(id round.GroupShard) bool {
		due, _ := asked.DueSum(id.GroupID)
		isLasting := func(sum record.PartialSum) bool { return now.IsLasting(id, sum) }
		return due > 0 && !slices.ContainsFunc(now.AgreedSums(id, due), isLasting)
	})
}

// gatherPieces fetches the third copies that this node has missed, of the receipts after those in its sum.
// It says when to try again. A piece that cannot be had is left to the fold, which reports it.
func (r *replica) gatherPieces(
	ctx context.Context, state *rules.State, theRound *round.Round, receipts []*record.Receipt, held int,
) time.Duration {
	// In a small round, to fetch many would cost more than the sum that is late, and make it later still.
	isDear := len(receipts)-held > checkpointPasses && !r.Files.IsLarge(state, theRound)
	if isDear || theRound.IsPublished() || !r.NeedsThirdCopies(state, theRound) {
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
