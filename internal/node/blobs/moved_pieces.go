package blobs

import (
	"context"
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A node that loses a shard in an open round makes no more sums of it, and a piece goes only for a sum on its own disk.
// A node that has lost its shards for a full disk would so stay full. It therefore copies a sum that covers the pieces
// that it still has, into the room that it had kept for that shard's sums.

// movedShards lists the shards of which this node may have pieces, although it is not their replica.
func (s *Store) movedShards(r *round.Round) (ids []round.GroupShard) {
	if r == nil || r.Phase != round.Open || !slices.Contains(r.Former, s.self) {
		return nil
	}
	for group, placement := range r.Groups {
		for shard, replicas := range placement {
			if !replicas.Has(s.self) {
				ids = append(ids, round.GroupShard{GroupID: round.GroupID{Round: r.Number, Group: group}, Shard: shard})
			}
		}
	}
	return ids
}

// coverMovedPieces gets the sums for which [Store.DeleteCoveredPieces] deletes those pieces, until ctx ends.
func (s *Store) coverMovedPieces(ctx context.Context) {
	covered := map[round.GroupShard]int{} // how many of each shard's first entries need no further sum
	for ctx.Err() == nil {
		state, headChanged := s.view.Head()
		moved := s.movedShards(state.Current())
		maps.DeleteFunc(covered, func(id round.GroupShard, _ int) bool { return id.Round != state.Newest })
		for _, id := range moved {
			covered[id] = s.coverMoved(ctx, id, covered[id])
		}
		if moved == nil {
			clock.Await(ctx, headChanged, nil, timing.Idle)
		} else {
			clock.Sleep(ctx, timing.SlowRetry)
		}
	}
}

// coverMoved goes on from so many entries, and returns how far it has come.
func (s *Store) coverMoved(ctx context.Context, id round.GroupShard, from int) int {
	state := s.state()
	r, sums := state.Current(), state.AgreedSums(id, from+1)
	receipts, _ := state.ReceiptsOf(id.GroupID)
	if r == nil || r.Number != id.Round || r.Phase != round.Open {
		return from
	}
	i := slices.IndexFunc(sums, func(sum record.PartialSum) bool {
		return state.ReplacesPieces(id, sum) && sum.IsOf(r, receipts)
	})
	if i < 0 {
		return from
	}
	sum := sums[i]
	mayHave := func(receipt *record.Receipt) bool { return s.mayHave(pieceFile(id, receipt)) }
	if s.Partial(id) == sum || !slices.ContainsFunc(receipts[from:sum.Receipts], mayHave) {
		return sum.Receipts
	}
	if !s.RecoverPartial(id, sum) {
		// The sums of its present shards need the room more.
		if !s.fits(int64(r.Span(id.Shard).Count*r.Params.SumBytes()), s.disk.Free()-s.RoomForSumsToCome(r)) {
			return from
		}
		data, err := s.FetchFrom(ctx, partialFile(id, sum), state.SignersOf(id, sum))
		if err != nil || s.PutPartial(id, sum, data) != nil {
			return from
		}
	}
	s.DeleteEarlierPartials(id, sum)
	return sum.Receipts
}

// mayHave looks on the disk, since a node that has restarted does not know its pieces.
func (s *Store) mayHave(f File) bool {
	if s.Holds(f) {
		return true
	}
	_, err := s.disk.Get(f.name(), nil)
	return durable.OutcomeOf(err) != durable.Absent
}
