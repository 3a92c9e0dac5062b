package rules

import (
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Base returns the round from which banks train now: the latest, or the one that a revert has named since.
func (s *State) Base() round.Number { return s.Reverts.BaseAfter(s.Latest) }

// revert gives up the round under way, whose updates are from the discarded base. If the next round is due at once it
// opens in the same step, so that whoever hears of the revert finds a round to send to.
func (s *State) revert(to round.Number, now time.Time) (*Change, error) {
	if err := s.checkIsRetained(to); err != nil {
		return nil, err
	}
	c := s.edit()
	if s.Current() != nil || s.LacksNewestRound() {
		c.Retire, c.Drop = []round.Number{s.Newest}, []round.Number{s.Newest}
	}
	if s.isOpeningDue(Clock{Now: now}) {
		return c, s.open(c, now)
	}
	return c, nil
}

func (s *State) checkIsRetained(n round.Number) error {
	if r := s.Rounds[n]; r == nil || !r.IsPublished() {
		return refusal.New(refusal.Expired,
			"round %d is no longer retained; 'sealedsum status --json' lists the rounds that are", n)
	}
	return nil
}
