package blobs

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// drainOf returns the order since which a round's files must have been verified, or
// 0. A draining node may have the last sound copy of a file that has rotted here, but
// only if it was once a replica in that round.
func drainOf(state *round.State, r *round.Round) uint64 {
	for _, name := range r.Former {
		if node, _ := state.Node(name); node.Draining {
			return state.LastDrain()
		}
	}
	return 0
}

// Holding lists what this node has read or written since the last order to drain.
// An operator removes the draining node on the strength of this answer, so it is not
// enough that a file was sound at some earlier time.
func (s *Store) Holding() (round.Holding, error) {
	h := round.Holding{Incarnation: s.view.Incarnation(), Shards: map[round.Number][]int{}, Revisions: map[round.Number]int64{}}
	if h.Incarnation == 0 {
		return h, refusal.New(refusal.Unavailable, "%s is starting; try again", s.self)
	}
	state := s.state()
	h.RereadFor, h.ArchivedAmong = state.LastDrain(), state.UsableNodes()
	isUnverified := func(f File) bool { return !s.inventory.isVerifiedSince(f, h.RereadFor) }
	for _, r := range state.SortedRounds() {
		h.Revisions[r.Number] = r.Revision
		for _, id := range r.GroupShardsOf(s.self) {
			sum, receipts := s.Partial(id), state.Groups[id.GroupID].Receipts
			coversEarlier := sum.Receipts >= len(receipts) || receipts[sum.Receipts].Revision > r.Revision
			// The leaving node's reports lapse with its name, so a sum counts only once this node's own is in the ledger.
			isSafe := !isUnverified(partialFile(id, sum)) && slices.Contains(state.HoldersOf(id, sum), s.self)
			if state.Follows(id.Group) && coversEarlier && (sum.Receipts == 0 || isSafe) {
				h.Summed = append(h.Summed, id)
			}
		}
		for _, index := range r.ShardsOf(s.self) {
			_, hasResult := s.Result(Shard{r.Number, index})
			if (r.Phase != round.Closed || hasResult) && !slices.ContainsFunc(s.resultFilesOf(r, index), isUnverified) {
				h.Shards[r.Number] = append(h.Shards[r.Number], index)
			}
		}
	}
	for _, f := range manifestsToKeep(state, s.self) {
		if isUnverified(f) {
			h.ArchivedAmong = nil
		}
		if e := s.inventory.get(f); !e.sound && !e.failedAt.IsZero() {
			h.Unreadable = f.Round
		}
	}
	return h, nil
}
