package blobs

import (
	"math"
	"reflect"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// This file answers one question, for the operator who is about to take a disk away and
// for a drain alike: what must this node hold, that it has not found sound on its disk?
// The answer is worked out from the ledger at each call, but for what is settled. A count that a loop kept would
// be 0 until that loop had first run, and out of date after each change of the ledger.

// Reread makes the node read all its files again. It is unfinished until it has.
func (s *Store) Reread() {
	s.inventory.reread()
	s.damageFound.Raise()
}

// Unfinished counts what this node must hold by some state, and has not verified since it started
// or was told to reread. It leaves out the files that are lost.
func (s *Store) Unfinished(state *rules.State) int {
	count := s.countUnverified(s.unsettledManifests(state), 0)
	for _, r := range state.Rounds {
		count += s.unfinishedIn(state, r, math.MaxInt64, 0)
	}
	return count
}

// settled says that every manifest up to a round was verified. That holds while the other fields are the same.
type settled struct {
	through    round.Number
	setbacks   uint64
	orders     round.Position
	restoredAt round.Number
	nodes      []round.Node
}

// unsettledManifests is manifestsDue, less the oldest if they are all verified. Manifests are kept for good,
// and each health check would otherwise go through them all.
func (s *Store) unsettledManifests(state *rules.State) []File {
	now := settled{0, s.inventory.setbacks.Load(), state.Position(), state.RestoredAt, state.Nodes}
	if last := s.inventory.settled.Load(); last != nil {
		now.through = last.through
		if !reflect.DeepEqual(now, *last) {
			now.through = 0
		}
	}
	files := s.manifestsDueAfter(state, now.through)
	// Only the latest is due while that is unproven, which says nothing of those before it.
	for len(files) > 1 && s.inventory.isVerifiedSince(files[len(files)-1], 0) {
		now.through, files = files[len(files)-1].Round, files[:len(files)-1]
	}
	s.inventory.settled.Store(&now)
	return files
}

// unfinishedIn counts what this node lacks of one round. Its partial sums must cover the receipts
// up to a revision of the ledger, and its files must have been verified since an order.
func (s *Store) unfinishedIn(state *rules.State, r *round.Round, revision int64, since uint64) int {
	if r.IsPublished() {
		return s.countUnverified(s.filesOf(r), since)
	}
	// Until publication, filesOf can name only the files that this node has already made or copied.
	count := 0
	for _, id := range r.GroupShardsOf(s.self) {
		sum := s.savedSum(state, id)
		receipts, known := state.ReceiptsOf(id.GroupID)
		isBehind := sum.Receipts < len(receipts) && receipts[sum.Receipts].Revision <= revision
		// A leaving node's reports lapse with its name, so a sum counts only once this node's own is in the ledger.
		isUnreported := sum.Receipts > 0 && !slices.Contains(state.SignersOf(id, sum), s.self)
		isUnread := sum.Receipts > 0 && sum != s.Partial(id) && !s.isVerifiedSince(partialFile(id, sum), since)
		if !known || isBehind || isUnreported || isUnread {
			count++
		}
	}
	for _, index := range r.ShardsOf(s.self) {
		if _, hasResult := s.Result(Shard{r.Number, index}); r.Phase == round.Closed && !hasResult {
			count++
		}
	}
	return count + s.countUnverified(s.filesOf(r), since)
}

// savedSum is this disk's newest sum that no strike can void. A later one may be all that it has of saved entries too,
// but that is no reason to let another disk go.
func (s *Store) savedSum(state *rules.State, id round.GroupShard) record.PartialSum {
	for _, sum := range slices.Backward(s.partials.list(id)) {
		if sum.Receipts <= state.Saved(id.GroupID) && s.Holds(partialFile(id, sum)) {
			return sum
		}
	}
	return record.PartialSum{}
}

func (s *Store) countUnverified(files []File, since uint64) (count int) {
	for _, f := range files {
		if !s.isVerifiedSince(f, since) && !s.isLostSince(f, since) {
			count++
		}
	}
	return count
}

// drainOf returns the order since which a round's files must have been verified, or
// 0. A draining node may have the last sound copy of a file that has rotted here, but
// only if it was once a replica in that round.
func drainOf(state *rules.State, r *round.Round) uint64 {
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
	h := round.Holding{Incarnation: s.view.Incarnation(), Finished: map[round.Number]int64{}}
	if h.Incarnation == 0 {
		return h, refusal.New(refusal.Unavailable, "%s is starting; try again", s.self)
	}
	state := s.state()
	h.RereadFor = state.LastDrain()
	for _, r := range state.Rounds {
		// A later receipt rests on two nodes that stay, and under load there always is a later one.
		if s.unfinishedIn(state, r, r.Revision, h.RereadFor) == 0 {
			h.Finished[r.Number] = r.Revision
		}
	}
	manifests := s.manifestsDue(state)
	if s.countUnverified(manifests, h.RereadFor) == 0 {
		h.ManifestsCompleteFor = state.UsableNodes()
	}
	for _, f := range manifests {
		if e := s.inventory.get(f); !e.sound && !e.failedAt.IsZero() && !s.isLostSince(f, h.RereadFor) {
			h.Unreadable = f.Round
		}
	}
	return h, nil
}
