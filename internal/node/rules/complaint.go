package rules

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// ComplaintsAbout returns the complaints about round n whose banks really signed
// them and have not been revoked since.
func (s *State) ComplaintsAbout(n round.Number) []*record.Complaint { return s.filedAbout(n, false) }

// Declines counts the banks that have signed that they will not train from round n, up to [record.MaxDeclines].
func (s *State) Declines(n round.Number) int { return len(s.filedAbout(n, true)) }

func (s *State) filedAbout(n round.Number, areDeclines bool) []*record.Complaint {
	return slices.DeleteFunc(slices.Clone(s.Complaints[n]), func(c *record.Complaint) bool {
		return c.Round != n || (c.Fault == record.Declined) != areDeclines || s.CheckComplaint(c) != nil
	})
}

// FileComplaint records a bank's first complaint about a round that is retained, or that it declines the round.
func (s *State) FileComplaint(c *record.Complaint) (*Change, error) {
	if err := s.CheckComplaint(c); err != nil {
		return nil, err
	}
	isDecline, most := c.Fault == record.Declined, record.MaxComplaints
	if isDecline {
		if err := s.Readable(c.Round); err != nil {
			return nil, err
		}
		most = record.MaxDeclines
	}
	filed := s.filedAbout(c.Round, isDecline)
	if s.Rounds[c.Round] == nil || len(filed) >= most ||
		slices.ContainsFunc(filed, func(other *record.Complaint) bool { return other.Bank == c.Bank }) {
		return nil, nil
	}
	if isDecline { // All the banks may decline at once, and must not hold up each other or the receipts.
		return &Change{Complaint: c}, nil
	}
	// Rewriting the head makes complaints take turns, so that each has counted those before it.
	change := s.edit()
	change.Complaint = c
	return change, nil
}
