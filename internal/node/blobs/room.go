package blobs

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/store"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// CheckRoom refuses a write that would not fit, and counts it as one that failed.
func (s *Store) CheckRoom(bytes int) error {
	// Pieces must leave room for their sums, or a round that has filled the disk could never publish.
	room, kept := s.disk.Free(), s.roomForSums()
	if room < 0 {
		_ = s.disk.write(probeFile, nil) // It fails, and notes why.
		return refusal.New(refusal.Overloaded, "%s cannot reach its disk; try another node", s.self)
	}
	if s.fits(int64(bytes), room-kept) {
		return nil
	}
	state := s.state()
	kept = s.RoomForSumsToCome(state.Current())
	free := max(room-kept, 0)
	// A model that has used up its quota does not make the node unfit for the others.
	if free >= int64(min(bytes, maxProbeBytes)) && !s.isWithinQuota(int64(bytes), free) {
		return s.refuseForQuota(state.Newest)
	}
	if free >= int64(bytes) {
		return nil
	}
	// Nor does one whose sums would not fit. Only its own shards move.
	if sharesDisk(state) && room >= int64(min(bytes, maxProbeBytes)) {
		return s.refuseAsCramped(state.Newest)
	}
	s.disk.noteWrite(store.ErrFull, bytes+int(kept))
	return refusal.New(refusal.Overloaded, "the disk of %s is full; try another node", s.self)
}

func (s *Store) fits(bytes, free int64) bool { return free >= bytes && s.isWithinQuota(bytes, free) }

func (s *Store) isWithinQuota(bytes, free int64) bool {
	return s.disk.mayStore == nil || s.disk.mayStore(bytes, free)
}

// holdRoom sets room aside for pieces until release is called. Many writes may pass CheckRoom
// before any of them has used the disk, and a node also fetches pieces that no bank has sent it.
func (s *Store) holdRoom(bytes int) (release func(), err error) {
	release = func() { s.disk.arriving.Add(-int64(bytes)) }
	arriving := s.disk.arriving.Add(int64(bytes))
	if left := s.disk.Free() - arriving; left < s.roomForSums() && left < s.RoomForSumsToCome(s.state().Current()) {
		release()
		return nil, refusal.New(refusal.Overloaded, "the disk of %s is full; try another node", s.self)
	}
	s.atQuota.Store(nil)
	return release, nil
}

// sumsRoom is some size of the sums, for one version of a round's record.
type sumsRoom struct {
	record *round.Round
	bytes  int64
}

// roomForSums is asked for every piece, so it goes through the shards only when the record has changed.
// RoomForSumsToCome is never more, and is asked only if this much is lacking.
func (s *Store) roomForSums() int64 {
	r, last := s.state().Current(), s.sumsRoom.Load()
	if last == nil || last.record != r {
		last = &sumsRoom{r, RoomForSums(r, s.self)}
		s.sumsRoom.Store(last)
	}
	return last.bytes
}

// sumsAtOnce is how many partial sums of a shard need room: one stays until the next is agreed.
const sumsAtOnce = 2

// RoomForSums is what a node may have to write to publish a round, apart from pieces. The round may be nil.
func RoomForSums(r *round.Round, node round.NodeName) int64 {
	if r == nil || r.Params == nil {
		return 0
	}
	const bytesPerBank = 1 << 10 // its entry in the manifest, and its signature
	bytes := r.Banks * bytesPerBank
	for _, id := range r.GroupShardsOf(node) {
		bytes += sumsAtOnce * r.Span(id.Shard).Count * r.Params.SumBytes()
	}
	for _, shard := range r.ShardsOf(node) {
		bytes += r.Span(shard).Count * (r.Params.SumBytes() + r.Params.ShrunkBytes())
	}
	return int64(bytes)
}

// RoomForSumsToCome is RoomForSums without the partial sums that have taken their room already. So as many
// updates fit after a checkpoint as before it.
func (s *Store) RoomForSumsToCome(r *round.Round) int64 {
	if r == nil || r.Params == nil {
		return 0
	}
	state, bytes := s.state(), RoomForSums(r, s.self)
	for _, id := range r.GroupShardsOf(s.self) {
		sums := slices.DeleteFunc(slices.Compact(s.partials.list(id)), func(sum record.PartialSum) bool {
			return !s.Holds(partialFile(id, sum))
		})
		stored := len(sums)
		if slices.ContainsFunc(sums, func(sum record.PartialSum) bool { return state.IsLasting(id, sum) }) {
			stored-- // If a replica is lost, that one stays beside the two.
		}
		bytes -= int64(min(stored, sumsAtOnce) * r.Span(id.Shard).Count * r.Params.SumBytes())
	}
	return bytes
}
