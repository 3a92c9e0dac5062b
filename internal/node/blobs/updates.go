package blobs

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// This file says what of an update would be left if this were the only disk.

// HoldsUpdate reports whether this disk has one shard of the update with some index among its group's receipts.
func (s *Store) HoldsUpdate(state *rules.State, id round.GroupShard, index int) bool {
	receipts, _ := state.ReceiptsOf(id.GroupID)
	return index < len(receipts) && (s.holdsPiece(id, receipts[index]) || s.summed(state, id) > index)
}

// MissingUpdates returns the first few indexes for which HoldsUpdate is false.
func (s *Store) MissingUpdates(state *rules.State, id round.GroupShard, most int) (indexes []int) {
	receipts, _ := state.ReceiptsOf(id.GroupID)
	for index := s.summed(state, id); index < len(receipts) && len(indexes) < most; index++ {
		if !s.holdsPiece(id, receipts[index]) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (s *Store) holdsPiece(id round.GroupShard, receipt *record.Receipt) bool {
	return id.Shard < len(receipt.Pieces) && s.Holds(Shard{id.Round, id.Shard}.Piece(receipt.Pieces[id.Shard]))
}

// summed counts the receipts in this disk's newest agreed sum. No node would take up any other after a restart.
func (s *Store) summed(state *rules.State, id round.GroupShard) (receipts int) {
	for _, sum := range slices.Backward(s.partials.list(id)) {
		if sum.Receipts > receipts && s.Holds(partialFile(id, sum)) && state.IsAgreed(id, sum) {
			receipts = sum.Receipts
		}
	}
	return receipts
}

// HoldsResult reports whether this disk has one shard of a published round.
func (s *Store) HoldsResult(r *round.Round, index int) bool {
	return !slices.ContainsFunc(s.resultFilesOf(r, index), func(f File) bool { return !s.Holds(f) })
}
