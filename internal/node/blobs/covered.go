package blobs

import (
	"errors"
	"maps"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/store"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A piece is covered once this disk has a sound sum that includes it, and three nodes have signed that they hold
// that sum. To delete it then takes the update off no disk, whatever the other two signers have lost or lied about.
// journal/covered-pieces.md has the argument.

// DeleteCoveredPieces frees the room of the covered pieces. Only one goroutine may call it.
// It leaves alone a round that has closed, since banks are waiting for the disk then, and all its pieces go soon.
func (s *Store) DeleteCoveredPieces(state *rules.State) {
	r := state.Current()
	if r == nil || r.Phase != round.Open {
		return
	}
	maps.DeleteFunc(s.cleared, func(id round.GroupShard, _ int) bool { return id.Round != r.Number })
	sums, pieces := s.newlyCovered(state, r)
	if len(pieces) == 0 || !s.isViewLogged() {
		return
	}
	// A crash after this leaves a note of sums whose pieces are still there. A full disk needs the room more.
	if err := s.noteCovering(r.Number, sums); err != nil && !errors.Is(err, store.ErrFull) {
		s.log.Warn("cannot note which sums take the place of pieces", "error", err)
		return
	}
	// A bank may send a piece again at any time, and it must not be taken for held while it is being deleted.
	defer s.turns.take(pieces...)()
	for id, sum := range sums {
		if !s.Holds(partialFile(id, sum)) {
			return // it was found damaged during that wait
		}
	}
	names := make([]string, len(pieces))
	for i, f := range pieces {
		names[i] = f.name()
		s.inventory.forgetFile(f)
	}
	err := s.disk.RemoveAll(names)
	for _, f := range pieces {
		s.inventory.forgetFile(f) // a reader may have found it sound meanwhile
	}
	if err != nil {
		s.log.Warn("cannot delete pieces that are in a sum", "error", err)
		return
	}
	for id, sum := range sums {
		s.cleared[id] = sum.Receipts
	}
}

// newlyCovered returns the sums on this disk that cover more pieces than have been deleted, and those pieces.
func (s *Store) newlyCovered(
	state *rules.State, r *round.Round,
) (sums map[round.GroupShard]record.PartialSum, pieces []File) {
	type list struct {
		group, receipts int
		entries         round.Hash
	}
	sums, matches := map[round.GroupShard]record.PartialSum{}, map[list]bool{}
	for _, id := range append(r.GroupShardsOf(s.self), s.movedShards(r)...) {
		sum := s.coveringSum(state, id)
		receipts, _ := state.ReceiptsOf(id.GroupID)
		if sum.Receipts == 0 || sum.Receipts > len(receipts) {
			continue
		}
		covered := list{id.Group, sum.Receipts, sum.Entries}
		if _, isKnown := matches[covered]; !isKnown {
			matches[covered] = namesPiecesOf(r, sum, receipts[:sum.Receipts])
		}
		if !matches[covered] || !s.addsUp(state, id, sum) {
			continue
		}
		sums[id] = sum
		for _, receipt := range receipts[s.cleared[id]:sum.Receipts] {
			pieces = append(pieces, Shard{id.Round, id.Shard}.Piece(receipt.Pieces[id.Shard]))
		}
	}
	return sums, pieces
}

// coveringSum returns the newest sum of a shard that lets more pieces go, or one of no receipts.
func (s *Store) coveringSum(state *rules.State, id round.GroupShard) (newest record.PartialSum) {
	for _, sum := range s.partials.list(id) {
		isNews := sum.Receipts > max(newest.Receipts, s.cleared[id])
		if isNews && s.Holds(partialFile(id, sum)) && state.ReplacesPieces(id, sum) {
			newest = sum
		}
	}
	return newest
}

// namesPiecesOf reports whether some receipts name just the pieces that are in a sum. A node that forges
// the ledger could otherwise name any piece in a receipt, and so have it deleted.
func namesPiecesOf(r *round.Round, sum record.PartialSum, receipts []*record.Receipt) bool {
	for _, receipt := range receipts {
		if len(receipt.Pieces) != r.Shards() || receipt.Digest != record.Digest(receipt.Pieces) {
			return false
		}
	}
	return sum.Entries == record.HashEntries(record.ConditionsOf(r), record.EntriesOf(receipts))
}
