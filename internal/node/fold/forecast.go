package fold

import (
	"cmp"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// journal/held-receipts.md has the measurements behind these.
const (
	// A checkpoint takes as long as so many copies of a piece in turn. The least is to store, report, copy and store.
	// Until one has been timed, it is one more for each bytesPerTrip of the node's sums and unfolded pieces.
	leastTrips, mostTrips, bytesPerTrip = 4, 24, 1 << 20
	// margin is how many times as long as its forecast a checkpoint may take.
	margin = 2
	// stuckAfter is the age at which an update on two disks shows a fault, and not load.
	stuckAfter = 2 * timing.Transfer
)

// forecast is how long a checkpoint would take now. Pieces use the same links, disks
// and processors, and so show a slowdown before any checkpoint has been late.
func (s *Service) forecast(state *rules.State, r *round.Round, pace checkpointPace, isUnpaced bool) time.Duration {
	sums := state.SumBytesPerNode(r)
	trips := min(cmp.Or(pace.trips, mostTrips), mostTrips,
		leastTrips+float64((sums+s.unfolded.add(r.Number, 0))/bytesPerTrip))
	return max(pace.whole, time.Duration(trips*float64(s.CopyTime(state))),
		s.Files.WriteTime(checkpointPasses*sums+s.toReadBack(r.Number, isUnpaced)))
}

// CheckpointTime is how long to allow for sums to reach three disks, or 0 if no update waits for that.
func (s *Service) CheckpointTime(state *rules.State, r *round.Round) time.Duration {
	if s.NeedsThirdCopies(state, r) {
		return 0
	}
	groups, pace := s.exposure.look()
	var underWay time.Duration
	for _, g := range groups {
		underWay = max(underWay, g.due.age())
	}
	whole := max(s.forecast(state, r, pace, false), underWay)
	if timing.CheckpointAfter+margin*whole <= timing.Slack {
		s.calmAt.Store(new(time.Now()))
	}
	// When a slowdown begins, banks have just taken receipts on a better forecast, and need their sum at once.
	// One that only pieces have shown is put to the test at once too. Later, more checkpoints would only add load.
	calmAt, isUntested := s.calmAt.Load(), underWay == 0 && whole > margin*pace.whole
	if isUntested || calmAt != nil && time.Since(*calmAt) < timing.CheckpointAfter {
		return margin * whole
	}
	return pace.whole
}

// ThirdDiskIn is how long a receipt's update may yet take to reach a third disk, with the margin. It is 0 if no
// wait would help. isUnpaced means that any number of uploads may get their receipts before the next checkpoint.
func (s *Service) ThirdDiskIn(state *rules.State, r *round.Round, bank round.Bank, isUnpaced bool) time.Duration {
	id := state.GroupOf(r, bank)
	groups, pace := s.exposure.look()
	g := groups[id]
	if !s.countsOnSums(state, id) || g.filed.age() > stuckAfter || s.lacksPieces(id) {
		return 0
	}
	receipts, _ := state.ReceiptsOf(id)
	own, _ := state.ReceiptOf(r.Number, bank)
	isAmong := func(first int) bool {
		return own != nil && first > 0 && first <= len(receipts) && own.Revision <= receipts[first-1].Revision
	}
	whole := max(s.forecast(state, r, pace, isUnpaced), g.due.age())
	switch {
	case isAmong(g.lasting):
		return 0
	case isAmong(g.agreed.receipts()) || r.IsPublished():
		return margin * max(pace.copying, g.agreed.age(), s.CopyTime(state), s.Files.WriteTime(state.SumBytesPerNode(r)))
	case isAmong(g.due.receipts()) || r.Phase != round.Open:
		return margin * whole
	}
	waited := g.filed.ageAfter(max(g.due.receipts(), g.lasting))
	return max(timing.CheckpointAfter-waited, 0) + margin*whole
}

// lacksPieces reports whether a group's sums wait for a bank to send a piece again, which it does only with a receipt.
func (s *Service) lacksPieces(id round.GroupID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for t, lacks := range s.lacks {
		if t.GroupID == id && len(lacks) > 0 {
			return true
		}
	}
	return false
}
