package rules

import (
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// jobOf begins the note with which a bank names the members of its job. The [round.Among] of their names follows.
const jobOf = "job of "

// HasWholeJob reports whether a round need not wait for the rest of its roster, since all members of a job are in it.
// The operator must have founded the model for jobs, and the members must be a quorum that have each named just
// themselves. So no node can bring that about, and neither can fewer banks.
func (s *State) HasWholeJob(r *round.Round) bool {
	if !s.Settings.ForJobs || len(r.Groups) != 1 { // No node need have the receipts of several groups.
		return false
	}
	entries, _ := s.GroupEntries(round.GroupID{Round: r.Number})
	jobs := map[string][]round.Bank{}
	for _, e := range entries {
		if named, ok := strings.CutPrefix(e.Note, jobOf); ok {
			jobs[named] = append(jobs[named], e.Bank)
		}
	}
	for named, members := range jobs {
		if len(members) >= r.Quorum && round.Among(members).String() == named {
			return true
		}
	}
	return false
}
