package blobs

import (
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A disk that has no room for one model's round may have plenty for the others. Its node is then cramped in that
// round: it gives up those shards, and stays fit.

// quotaPatience is how long a model may be at its quota before its shards move. A checkpoint often frees the room
// sooner, and a move takes room from other nodes, which may have as little.
const quotaPatience = 10 * time.Second

func sharesDisk(state *rules.State) bool { return state.Model != "" || len(state.Models) > 0 }

func (s *Store) refuseForQuota(n round.Number) error {
	if since := s.atQuota.Load(); since == nil {
		s.atQuota.Store(new(time.Now()))
	} else if time.Since(*since) >= quotaPatience {
		s.noteCramped(n)
	}
	return refusal.New(refusal.Overloaded, "this model has used up its quota of the disk of %s; try another node", s.self)
}

func (s *Store) refuseAsCramped(n round.Number) error {
	s.noteCramped(n)
	return refusal.New(refusal.Overloaded, "the disk of %s has no room for this model's sums; try another node", s.self)
}

func (s *Store) noteCramped(n round.Number) {
	if !s.state().MayBecomeCramped(n, s.self) {
		return
	}
	select {
	case s.Cramped <- n:
	default:
	}
}

// CheckRoomForSums refuses a sum or a result of so many bytes, if this model's round would fill the disk for the
// others. Pieces leave room for their sums, so a round that has files here is not held to the quota.
// Nor is one that could not publish without this node.
func (s *Store) CheckRoomForSums(n round.Number, bytes int) error {
	state := s.state()
	r := state.Rounds[n]
	if r == nil || !sharesDisk(state) {
		return nil
	}
	free, all := s.disk.Free(), RoomForSums(r, s.self)
	switch isFull := free < int64(min(bytes, maxProbeBytes)); {
	case isFull, s.fits(all, free): // On a full disk the write fails, and makes the node unfit.
		return nil
	case free >= int64(bytes) && (s.keeps(n, piece, partial, result) || state.CannotDoWithout(r, s.self)):
		return nil
	case free >= all:
		return s.refuseForQuota(n)
	}
	return s.refuseAsCramped(n)
}

// HasRoomFor reports whether the disk could take another update of a round, and its sums.
// A node whose shards have all moved must have room for those of any other.
func (s *Store) HasRoomFor(r *round.Round) bool {
	if !r.Involves(s.self) {
		var most int64
		for _, node := range s.state().Nodes {
			bytes, _ := r.BytesAt(node.Name)
			most = max(most, int64(bytes)+RoomForSums(r, node.Name))
		}
		return s.fits(most, s.disk.Free())
	}
	bytes, _ := r.BytesAt(s.self)
	free, sums := s.disk.Free(), s.RoomForSumsToCome(r)
	return s.fits(int64(bytes), free-sums) && (s.keeps(r.Number, piece, partial, result) || s.fits(sums, free))
}
