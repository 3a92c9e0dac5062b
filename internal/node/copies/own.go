package copies

import (
	"context"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/custody"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// answerWithin is how long a replica waits for what it lacks, before it says what it has.
const answerWithin = 2 * time.Second

// Held says what this disk has of an update. It first sets out to get the rest, and waits a little for that.
func (s *Service) Held(ctx context.Context, n round.Number, q api.CopiesQuestion) (*api.Held, error) {
	if _, err := s.View.Current(); err != nil {
		return nil, err
	}
	s.View.Ledger.Activity().Note() // An idle node's view may be too old.
	s.awaitOwn(ctx, n, q)
	state, _ := s.View.State()
	if state.Outlook(state.Rounds[n]) == custody.OnTwo {
		// A node that was marked down may be back.
		var err error
		state, err = s.View.Fresh(ctx)
		if err != nil {
			return nil, err
		}
	}
	held, files := s.look(state, n, q)
	if len(files) > 0 && !s.canRead(ctx, files[uint(q.Challenge)%uint(len(files))]) {
		held.Shards = nil
	}
	if len(held.Shards) > 0 && !s.isInEnoughLogs(ctx, state, n, q.Bank) {
		held.Shards = nil
	}
	signature, err := s.Signer.Sign(api.PurposeCopies, held.Message(n, q))
	held.Signature = signature
	return held, err
}

func (s *Service) awaitOwn(ctx context.Context, n round.Number, q api.CopiesQuestion) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	for ctx.Err() == nil {
		state, changed := s.View.State()
		r := state.Rounds[n]
		if r == nil && n <= state.Newest || r != nil && r.Phase == round.Retired {
			return
		}
		if group, index := placeOf(state, r, q); index >= 0 {
			s.Fold.AwaitCopies(ctx, group, index, index+1)
			return
		}
		clock.Await(ctx, changed, nil, answerWithin) // The receipt is on its way to this view.
	}
}

// isInEnoughLogs is about the receipt's record. Pieces that outlive two disks are of no use without it.
func (s *Service) isInEnoughLogs(ctx context.Context, state *rules.State, n round.Number, bank round.Bank) bool {
	if s.AwaitLogs == nil {
		return true
	}
	revision := state.HeadRevision // The round has retired.
	if receipt, _ := state.ReceiptOf(n, bank); receipt != nil {
		revision = receipt.Revision
	}
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	return s.AwaitLogs(ctx, revision)
}

// placeOf finds an update among its group's receipts. The index is negative if the view lacks it.
func placeOf(state *rules.State, r *round.Round, q api.CopiesQuestion) (_ round.GroupID, index int) {
	if r == nil {
		return round.GroupID{}, -1
	}
	group := state.GroupOf(r, q.Bank)
	receipt, _ := state.ReceiptOf(r.Number, q.Bank)
	if receipt == nil || receipt.Digest != q.Digest {
		return group, -1
	}
	receipts, _ := state.ReceiptsOf(group)
	return group, slices.Index(receipts, receipt)
}

// canRead tries one of the files that the node is about to sign for, unless it has just read another. A standby reads
// nothing otherwise, and would not know that its disk fails every read.
func (s *Service) canRead(ctx context.Context, f blobs.File) bool {
	if s.Blobs.ReadError() != nil {
		return false
	}
	if at := s.readAt.Load(); at != nil && time.Since(*at) < timing.ProbeEvery {
		return true
	}
	if !s.Fold.CanRead(ctx, f) {
		return false
	}
	s.readAt.Store(new(time.Now()))
	return true
}

// look also returns a file for each shard that it lists.
func (s *Service) look(state *rules.State, n round.Number, q api.CopiesQuestion) (held *api.Held, files []blobs.File) {
	held = &api.Held{
		Node: s.View.Self.Name, Incarnation: s.View.Incarnation(), NoThird: state.Outlook(state.Rounds[n]) == custody.OnTwo,
		IsOver: isOver(state, n), IsLacking: len(s.Fold.Lacking(n, q.Bank)) > 0, IsArriving: s.IsArriving(n, q.Bank),
	}
	r := state.Rounds[n]
	if r == nil {
		return held, nil
	}
	held.Of = r.Shards()
	group, index := placeOf(state, r, q)
	for shard := range r.Shards() {
		var f blobs.File
		if r.IsPublished() && s.Blobs.HoldsResult(r, shard) {
			f = blobs.Shard{Round: n, Index: shard}.Result(r.Results[shard].Sum)
		} else if index >= 0 {
			f = s.Blobs.FileOfUpdate(state, round.GroupShard{GroupID: group, Shard: shard}, index)
		}
		if f != (blobs.File{}) {
			held.Shards, files = append(held.Shards, shard), append(files, f)
		} else if r.Phase == round.Retired && r.ResultReplicas[shard].Has(held.Node) {
			held.IsLacking = true
		}
	}
	return held, files
}

// isOver is false for a round whose record a forger has deleted.
func isOver(state *rules.State, n round.Number) bool {
	_, isGivenUp := state.Gap(n)
	return isGivenUp || state.Rounds[n] == nil && n <= state.Latest && !state.LacksRecord(n)
}
