package fold

import (
	"cmp"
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
	// lately is how long they have taken, in nanoseconds.
	lately atomic.Int64
	// wasLate is set only for a checkpoint of a few receipts. One of many is more likely late for the
	// load, which third copies would add to. It helps more to begin the next one sooner.
	wasLate atomic.Bool

	// last is the state at the last look, and pending has the checkpoints that are being timed, the oldest first.
	last    *rules.State
	pending []timedCheckpoint
}

type timedCheckpoint struct {
	// before is the last state without it, and first the first with it.
	before, first *rules.State
	seenAt        time.Time
}

// maxTimed bounds the states that are kept while checkpoints do not end.
const maxTimed = 8

// timeCheckpoints is called by one goroutine, at each news. A node that fails says nothing of the others' pace.
func (s *Service) timeCheckpoints(state *rules.State) {
	w := &s.stopwatch
	before := cmp.Or(w.last, state)
	w.last = state
	isSameRun := func(a, b round.Node) bool { return a.Incarnation == b.Incarnation && a.TakesWork() && b.TakesWork() }
	if !slices.EqualFunc(before.Nodes, state.Nodes, isSameRun) {
		w.pending = nil
		w.wasLate.Store(false)
		w.lately.Store(0)
		return
	}
	if newlyDue, _ := receiptsAfter(before, state); newlyDue > 0 && len(w.pending) < maxTimed {
		w.pending = append(w.pending, timedCheckpoint{before, state, time.Now()})
	}
	for ; len(w.pending) > 0 && s.areOnThreeDisks(w.pending[0].first, state); w.pending = w.pending[1:] {
		c := w.pending[0]
		took := time.Since(c.seenAt)
		_, atFirst := receiptsAfter(c.before, c.first)
		_, atLast := receiptsAfter(c.before, state)
		w.lately.Store(max(int64(took), w.lately.Load()*3/4))
		isLate := took > timelyCheckpoint && max(atFirst, atLast) <= checkpointPasses
		if !w.wasLate.Swap(isLate) && isLate {
			s.Log.Info("sums are slow to reach three disks, so pieces get a third copy for now", "took", took)
		}
	}
}

// receiptsAfter counts the receipts of which no sum was due in an earlier state: those of which one is now, and all.
func receiptsAfter(before, now *rules.State) (due, all int) {
	for id := range now.GroupsInView() {
		receipts, _ := now.ReceiptsOf(id)
		dueNow, _ := now.DueSum(id)
		dueBefore, _ := before.DueSum(id)
		due, all = due+dueNow-dueBefore, all+len(receipts)-dueBefore
	}
	return due, all
}

// CheckpointTime is how long sums have lately taken to reach three disks, or 0 if no update waits for that.
func (s *Service) CheckpointTime(state *rules.State, r *round.Round) time.Duration {
	if s.NeedsThirdCopies(state, r) {
		return 0
	}
	return time.Duration(s.stopwatch.lately.Load())
}

// areOnThreeDisks reports whether the sums of this node's shards that were due in one state have three
// signers in another. A large round's updates do not wait for that.
func (s *Service) areOnThreeDisks(asked, now *rules.State) bool {
	r := asked.Current()
	if r == nil || s.Files.IsLarge(asked, r) ||
		now.Rounds[r.Number] == nil || now.Rounds[r.Number].Phase == round.Retired {
		return true
	}
	return !slices.ContainsFunc(r.GroupShardsOf(s.self), func(id round.GroupShard) bool {
		due, _ := asked.DueSum(id.GroupID)
		isLasting := func(sum record.PartialSum) bool { return now.IsLasting(id, sum) }
		return due > 0 && !slices.ContainsFunc(now.AgreedSums(id, due), isLasting)
	})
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
