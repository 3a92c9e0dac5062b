package rules

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// ComplaintsAbout returns the complaints about round n whose banks really signed
// them and have not been revoked since.
func (s *State) ComplaintsAbout(n round.Number) []*record.Complaint {
	return slices.DeleteFunc(slices.Clone(s.Complaints[n]), func(c *record.Complaint) bool {
		return c.Round != n || s.CheckComplaint(c) != nil
	})
}

// FileComplaint records a bank's first complaint about a round that is retained.
func (s *State) FileComplaint(c *record.Complaint) (*Change, error) {
	if err := s.CheckComplaint(c); err != nil {
		return nil, err
	}
	filed := s.ComplaintsAbout(c.Round)
	if s.Rounds[c.Round] == nil || len(filed) >= record.MaxComplaints ||
		slices.ContainsFunc(filed, func(other *record.Complaint) bool { return other.Bank == c.Bank }) {
		return nil, nil
	}
	// Rewriting the head makes complaints take turns, so that each has counted those before it.
	change := s.edit()
	change.Complaint = c
	return change, nil
}
