package copies

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/custody"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// answerWithin is how long a replica waits for what it lacks, before it says what it has.
const answerWithin = 2 * time.Second

// Held says what this disk has of some updates of one group. It waits a little for what it lacks.
func (s *Service) Held(ctx context.Context, n round.Number, asked []api.CopiesQuestion) (*api.Held, error) {
	if _, err := s.View.Current(); err != nil {
		return nil, err
	}
	if len(asked) == 0 {
		return nil, refusal.New(refusal.BadRequest, "the question names no update")
	}
	s.View.Ledger.Activity().Note() // An idle node's view may be too old.
	s.awaitOwn(ctx, n, asked)
	state, _ := s.View.State()
	if state.Outlook(state.Rounds[n]) == custody.OnTwo {
		// A node that was marked down may be back.
		var err error
		state, err = s.View.Fresh(ctx)
		if err != nil {
			return nil, err
		}
	}
	held, files := s.look(state, n, asked)
	if len(files) > 0 && !(s.canRead(ctx, files[int(binary.BigEndian.Uint16(asked[0].Challenge[:]))%len(files)]) &&
		s.isInEnoughLogs(ctx, state)) {
		held.Shards = nil
	}
	signature, err := s.Signer.Sign(api.PurposeCopies, held.Message(n, api.HashesOf(asked...)))
	held.Signature = signature
	return held, err
}

func (s *Service) awaitOwn(ctx context.Context, n round.Number, asked []api.CopiesQuestion) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	for ctx.Err() == nil {
		stored := s.Blobs.PartialsChanged()
		state, changed := s.View.State()
		r := state.Rounds[n]
		if r == nil && n <= state.Newest || r != nil && r.Phase == round.Retired {
			return
		}
		// Without indexes, an entry is on its way to this view.
		if group, indexes := placesOf(state, r, asked); indexes != nil {
			if !slices.ContainsFunc(r.GroupShardsOf(s.View.Self.Name), func(id round.GroupShard) bool {
				return id.GroupID == group && s.fileOf(state, id, asked, indexes) == blobs.File{}
			}) {
				return
			}
			s.askForSum(ctx, group, slices.Max(indexes))
		}
		clock.Await(ctx, changed, stored, timing.Retry)
	}
}

// fileOf asks more of the disk if a bank can take its receipt on the answer, which needs the bank's challenge.
// A question for a mark or a strike has none, and is only about the updates that it names.
func (s *Service) fileOf(
	state *rules.State, id round.GroupShard, asked []api.CopiesQuestion, indexes []int,
) blobs.File {
	if slices.ContainsFunc(asked, func(q api.CopiesQuestion) bool { return q.Challenge != round.Nonce{} }) {
		return s.Blobs.FileForReceipts(state, id, indexes...)
	}
	return s.Blobs.FileOfUpdates(state, id, indexes...)
}

// askForSum marks a checkpoint for saved entries that this replica lacks, because it is new or has lost a piece.
// A pending entry gets its checkpoint anyway, and a huge round's pieces are fetched.
func (s *Service) askForSum(ctx context.Context, id round.GroupID, index int) {
	_, _ = s.View.Attempt(ctx, "mark a checkpoint", func(state *rules.State) (*rules.Change, error) {
		g, _ := state.Group(id)
		self, _ := state.Node(s.View.Self.Name)
		r, change := state.Rounds[id.Round], state.Checkpoint(id)
		if change == nil || index < g.Checkpoint || index >= state.Saved(id) ||
			!rules.WorksFor(r, self) || s.Blobs.IsHuge(r) || !state.IsCheckpointAgreed(id) {
			return nil, nil
		}
		return change, nil
	})
}

// isInEnoughLogs is about the records of the receipts, and of any sum or result that stands for their pieces.
// Files that outlive two disks are of no use without them.
func (s *Service) isInEnoughLogs(ctx context.Context, state *rules.State) bool {
	if s.AwaitLogs == nil {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	return s.AwaitLogs(ctx, state.Revision)
}

// placesOf finds some updates among the receipts of the first one's group. It gives no index if the view lacks any.
func placesOf(state *rules.State, r *round.Round, asked []api.CopiesQuestion) (group round.GroupID, indexes []int) {
	if r == nil {
		return group, nil
	}
	group = state.GroupOf(r, asked[0].Bank)
	receipts, _ := state.ReceiptsOf(group)
	for _, q := range asked {
		receipt, _ := state.ReceiptOf(r.Number, q.Bank)
		index := slices.Index(receipts, receipt)
		if index < 0 || receipt.Digest != q.Digest {
			return group, nil
		}
		indexes = append(indexes, index)
	}
	return group, indexes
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
func (s *Service) look(
	state *rules.State, n round.Number, asked []api.CopiesQuestion,
) (held *api.Held, files []blobs.File) {
	q := asked[0] // A bank that may have to send something again asks alone.
	held = &api.Held{
		Node: s.View.Self.Name, Incarnation: s.View.Incarnation(), NoThird: state.Outlook(state.Rounds[n]) == custody.OnTwo,
		IsOver: isOver(state, n), IsLacking: len(s.Fold.Lacking(n, q.Bank)) > 0, IsArriving: s.IsArriving(n, q.Bank),
	}
	r := state.Rounds[n]
	if r == nil {
		return held, nil
	}
	held.Of = r.Shards()
	group, indexes := placesOf(state, r, asked)
	for shard := range r.Shards() {
		var f blobs.File
		if r.IsPublished() && s.Blobs.HoldsResult(r, shard) {
			f = blobs.Shard{Round: n, Index: shard}.Result(r.Results[shard].Sum)
		} else if indexes != nil {
			f = s.fileOf(state, round.GroupShard{GroupID: group, Shard: shard}, asked, indexes)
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
