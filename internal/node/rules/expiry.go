package rules

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/custody"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Needs says which of a state's rounds other rounds are rebuilt from, in a model of differences.
type Needs func(*State) (isNeeded func(round.Number) bool)

// Sparing returns a step of [State.Next], unless it would expire a round that another needs. It then returns the expiry
// of one that none needs, or nil. So the rounds between two snapshots go once all are past their retention, the newest
// first, and whatever has a record can be rebuilt. Expiry is the last of the steps, so no other waits for it.
func (s *State) Sparing(c *Change, needs *Needs) *Change {
	isStep := func(n round.Number) bool {
		r := s.Rounds[n]
		return r != nil && r.IsPublished() && r.Key.Residue.Differences
	}
	if c == nil || !slices.ContainsFunc(c.Drop, isStep) {
		return c
	}
	if needs == nil {
		return nil
	}
	isNeeded := (*needs)(s)
	for _, r := range s.PastRetention() {
		if !isNeeded(r.Number) {
			return s.expireRound(r)
		}
	}
	return nil
}

// expire drops the oldest round beyond retention.
func (s *State) expire() *Change {
	if past := s.PastRetention(); len(past) > 0 {
		return s.expireRound(past[0])
	}
	return nil
}

// expireRound leaves only the manifest. Until the round retires, its receipts are what that is made from.
func (s *State) expireRound(r *round.Round) *Change {
	if r.Phase != round.Retired && !s.IsManifestSafe(r) {
		return nil
	}
	c := s.edit()
	c.Retire, c.Drop = []round.Number{r.Number}, []round.Number{r.Number}
	return c
}

// IsManifestSafe reports whether enough nodes say that they have stored the manifest of a round that has yet to retire.
func (s *State) IsManifestSafe(r *round.Round) bool {
	return custody.Of(s.Outlook(r), s.reporters(r, hasManifest)...).AreSafe()
}

// PastRetention returns the rounds that enough later ones have followed, and that no order spares, the oldest first.
func (s *State) PastRetention() (past []*round.Round) {
	published := slices.DeleteFunc(s.SortedRounds(), func(r *round.Round) bool { return !r.IsPublished() })
	for i, r := range published {
		if s.Spares(r.Number, s.Latest) {
			continue
		}
		if len(published)-i <= s.RetentionOf(r.Number) {
			break
		}
		past = append(past, r)
	}
	return past
}
