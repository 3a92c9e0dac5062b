package blobs

import (
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// This file says what of an update would be left if this were the only disk.

// FileOfUpdates names a piece or a sum, if this disk has one shard of the updates with some indexes among their
// group's receipts. Otherwise it is zero.
func (s *Store) FileOfUpdates(state *rules.State, id round.GroupShard, indexes ...int) File {
	f, _ := s.fileOfUpdates(state, id, indexes)
	return f
}

// FileForReceipts is FileOfUpdates, if the disk also has every saved update before those. A round publishes with all
// of them or not at all, so a receipt is no safer than they are.
func (s *Store) FileForReceipts(state *rules.State, id round.GroupShard, indexes ...int) File {
	f, inSums := s.fileOfUpdates(state, id, indexes)
	if f == (File{}) {
		return f
	}
	receipts, _ := state.ReceiptsOf(id.GroupID)
	for _, receipt := range receipts[inSums:max(inSums, min(slices.Max(indexes), state.Saved(id.GroupID)))] {
		if !s.Holds(pieceFile(id, receipt)) {
			return File{}
		}
	}
	return f
}

// fileOfUpdates also says how many of the first updates are in a sum that counts. A strike could void a sum with a
// pending entry, so that counts only for an entry that waits for a mark, which will save the whole sum.
func (s *Store) fileOfUpdates(state *rules.State, id round.GroupShard, indexes []int) (f File, inSums int) {
	receipts, _ := state.ReceiptsOf(id.GroupID)
	saved := state.Saved(id.GroupID)
	newest := sync.OnceValue(func() record.PartialSum { return s.checkedSum(state, id, len(receipts)) })
	newestSaved := s.checkedSum(state, id, saved)
	for _, index := range indexes {
		sum := newestSaved
		if index >= saved && index < len(receipts) && receipts[index].NeedsMark {
			sum = newest()
		}
		inSums = max(inSums, sum.Receipts)
		switch {
		case index < len(receipts) && s.Holds(pieceFile(id, receipts[index])):
			f = pieceFile(id, receipts[index])
		case index < sum.Receipts:
			f = partialFile(id, sum)
		default:
			return File{}, 0
		}
	}
	return f, inSums
}

// HeldPrefix is how many of a group's first updates this disk has of one shard.
func (s *Store) HeldPrefix(state *rules.State, id round.GroupShard) int {
	receipts, _ := state.ReceiptsOf(id.GroupID)
	// Its sum is checked only with those of the other shards, and this disk is not to blame if they are late.
	sum := s.agreedSum(state, id, len(receipts), func(record.PartialSum) bool { return true })
	return s.PiecesEnd(state, id, sum.Receipts)
}

// PiecesEnd is the first index from from on whose piece this disk lacks.
func (s *Store) PiecesEnd(state *rules.State, id round.GroupShard, from int) int {
	receipts, _ := state.ReceiptsOf(id.GroupID)
	for from < len(receipts) && s.Holds(pieceFile(id, receipts[from])) {
		from++
	}
	return from
}

// pieceFile is zero for a forged receipt that lacks the shard.
func pieceFile(id round.GroupShard, receipt *record.Receipt) File {
	if id.Shard >= len(receipt.Pieces) {
		return File{}
	}
	return Shard{id.Round, id.Shard}.Piece(receipt.Pieces[id.Shard])
}

// checkedSum is agreedSum for those whose fingerprint is right. No round publishes with any other.
func (s *Store) checkedSum(state *rules.State, id round.GroupShard, most int) record.PartialSum {
	return s.agreedSum(state, id, most, func(sum record.PartialSum) bool { return s.addsUp(state, id, sum) })
}

// agreedSum is this disk's newest sum of at most so many entries that two nodes have signed. No node would take up
// any other after a restart.
func (s *Store) agreedSum(
	state *rules.State, id round.GroupShard, most int, counts func(record.PartialSum) bool,
) (newest record.PartialSum) {
	for _, sum := range slices.Backward(s.partials.list(id)) {
		isNewer := sum.Receipts > newest.Receipts && sum.Receipts <= most
		if isNewer && s.Holds(partialFile(id, sum)) && state.IsAgreed(id, sum) && counts(sum) {
			newest = sum
		}
	}
	return newest
}

// HoldsResult reports whether this disk has one shard of a published round.
func (s *Store) HoldsResult(r *round.Round, index int) bool {
	return !slices.ContainsFunc(s.resultFilesOf(r, index), func(f File) bool { return !s.Holds(f) })
}
