package rules

import (
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// closeIfDue returns the next step towards the close of an open round, or nil.
//
// A round closes with nothing pending. A pending entry counts for the deadline all the same: if the deadline finds one,
// or a group of which the view cannot tell, the round first stops taking entries, and closes once the rest are saved.
func (s *State) closeIfDue(r *round.Round, clock Clock) *Change {
	in := s.ReceiptCount(r)
	meetsTerms, isComplete := in >= r.Quorum && !s.isLopsided(r), in >= s.Reachable(r)
	switch {
	case r.IsClosing && !s.isSettled(r):
		return nil
	case r.IsClosing && meetsTerms:
		clock.Overdue = r.Overdue
		return s.close(r, clock)
	case r.IsClosing: // Only now is every group's weight known.
		c := s.edit()
		edited := c.editRound(r)
		edited.IsClosing, edited.Overdue = false, nil
		return c
	case !meetsTerms, !isComplete && clock.SinceOpening < r.Deadline && !(s.HasWholeJob(r) && s.isSettled(r)):
		return nil
	case isComplete && len(s.Pending(r)) == 0:
		return s.close(r, clock)
	case isComplete:
		return nil
	case s.isSettled(r):
		c := s.close(r, clock)
		c.UnlessEntriesCame = true
		return c
	}
	c := s.edit()
	edited := c.editRound(r)
	edited.IsClosing, edited.Overdue = true, clock.Overdue
	return c
}

// isSettled reports whether the view knows of every group that it has nothing pending.
// While a round is closing, a group writes its summary only when that is so.
func (s *State) isSettled(r *round.Round) bool {
	for group, banks := range r.GroupBanks {
		summary := s.SummaryOf(round.GroupID{Round: r.Number, Group: group})
		if !s.Follows(group) && summary.Banks < banks && !(r.IsClosing && summary.Revision > r.Revision) {
			return false
		}
	}
	return len(s.Pending(r)) == 0
}

// close keeps the statement of a close that lacked its proof, as an earlier version's does. Nodes may be bound by it.
func (s *State) close(r *round.Round, clock Clock) *Change {
	c := s.edit()
	closed := c.editRound(r)
	closed.Phase, closed.IsClosing, closed.Overdue = round.Closed, false, clock.Overdue
	if r.Salt == (round.Hash{}) || s.CheckOrdersOf(r) != nil {
		closed.ClosedAt, closed.Orders, closed.Salt = clock.Now, uint64(len(s.Orders)), newSalt(&s.Head, r.Number)
	}
	return c
}
