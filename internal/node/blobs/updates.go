package blobs

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/custody"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// This file says what of an update would be left if this were the only disk.

// HoldsUpdate reports whether this disk has one shard of the update with some index among its group's receipts.
func (s *Store) HoldsUpdate(state *rules.State, id round.GroupShard, index int) bool {
	return s.FileOfUpdate(state, id, index) != File{}
}

// FileOfUpdate names the piece or the sum that makes HoldsUpdate true, or is zero.
func (s *Store) FileOfUpdate(state *rules.State, id round.GroupShard, index int) File {
	receipts, _ := state.ReceiptsOf(id.GroupID)
	if index >= len(receipts) {
		return File{}
	}
	if f := pieceFile(id, receipts[index]); s.Holds(f) {
		return f
	}
	if sum := s.agreedSum(state, id); sum.Receipts > index {
		return partialFile(id, sum)
	}
	return File{}
}

// HoldsUpdates is HoldsUpdate for all the indexes from from up to to.
func (s *Store) HoldsUpdates(state *rules.State, id round.GroupShard, from, to int) bool {
	return s.PiecesEnd(state, id, max(from, s.agreedSum(state, id).Receipts)) >= to
}

// PiecesEnd is the first index from from on whose piece this disk lacks.
func (s *Store) PiecesEnd(state *rules.State, id round.GroupShard, from int) int {
	receipts, _ := state.ReceiptsOf(id.GroupID)
	for from < len(receipts) && s.Holds(pieceFile(id, receipts[from])) {
		from++
	}
	return from
}

// Covers says what this disk has of one shard of the entries that follow some saved ones.
func (s *Store) Covers(state *rules.State, id round.GroupShard, saved int) (covers []custody.Cover) {
	if end := s.PiecesEnd(state, id, saved); end > saved {
		covers = append(covers, custody.Cover{Shard: id.Shard, Least: saved, Most: end})
	}
	if summed := s.agreedSum(state, id).Receipts; summed > saved {
		covers = append(covers, custody.Cover{Shard: id.Shard, Least: summed, Most: s.PiecesEnd(state, id, summed)})
	}
	return covers
}

// MissingUpdates returns the first few indexes for which HoldsUpdate is false.
func (s *Store) MissingUpdates(state *rules.State, id round.GroupShard, most int) (indexes []int) {
	receipts, _ := state.ReceiptsOf(id.GroupID)
	for index := s.agreedSum(state, id).Receipts; index < len(receipts) && len(indexes) < most; index++ {
		if !s.Holds(pieceFile(id, receipts[index])) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// pieceFile is zero for a forged receipt that lacks the shard.
func pieceFile(id round.GroupShard, receipt *record.Receipt) File {
	if id.Shard >= len(receipt.Pieces) {
		return File{}
	}
	return Shard{id.Round, id.Shard}.Piece(receipt.Pieces[id.Shard])
}

// agreedSum is this disk's newest sum that two nodes have signed. No node would take up any other after a restart.
func (s *Store) agreedSum(state *rules.State, id round.GroupShard) (newest record.PartialSum) {
	for _, sum := range slices.Backward(s.partials.list(id)) {
		if sum.Receipts > newest.Receipts && s.Holds(partialFile(id, sum)) && state.IsAgreed(id, sum) {
			newest = sum
		}
	}
	return newest
}

// HoldsResult reports whether this disk has one shard of a published round.
func (s *Store) HoldsResult(r *round.Round, index int) bool {
	return !slices.ContainsFunc(s.resultFilesOf(r, index), func(f File) bool { return !s.Holds(f) })
}
