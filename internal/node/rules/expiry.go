package rules

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Sparing returns a step of [State.Next], or nil if it would expire a round that the snapshot of the base needs. In a
// model of differences, that snapshot and the rounds from neededFrom on are the cluster's only copy of the model.
// Expiry is the last of the steps, so no other waits for it.
func (s *State) Sparing(c *Change, neededFrom round.Number) *Change {
	if c != nil && slices.ContainsFunc(c.Drop, func(n round.Number) bool { return s.isNeeded(n, neededFrom) }) {
		return nil
	}
	return c
}

func (s *State) isNeeded(n, neededFrom round.Number) bool {
	r, latest := s.Rounds[n], s.Rounds[s.Latest]
	return r != nil && r.IsPublished() && n >= neededFrom && latest != nil && latest.Key.Residue.Differences
}

// Spared counts the rounds that are past their retention, and that [State.Sparing] keeps.
func (s *State) Spared(neededFrom round.Number) (count int) {
	for _, r := range s.pastRetention() {
		if s.isNeeded(r.Number, neededFrom) {
			count++
		}
	}
	return count
}

// pastRetention returns the rounds that enough later ones have followed, and that no order spares, the oldest first.
func (s *State) pastRetention() (past []*round.Round) {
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
