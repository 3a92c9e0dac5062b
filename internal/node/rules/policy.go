package rules

import "github.com/sealedsum/sealedsum/internal/shared/round"

// KeyForUploads is BaseKeyIn for a bank that is about to encrypt, or 0 if the bank must not. An expelled bank
// may hold a key that has been replaced, so that is good only for the round that was under way at the time.
// A lying node could otherwise call an earlier round open, or have an operator date the change far ahead.
func (s *State) KeyForUploads(n round.Number) round.KeyID {
	key, newest := s.BaseKeyIn(n), s.BaseKeyIn(^round.Number(0))
	_, isGivenUp := s.Gaps.Of(n)
	isUnderWay := n == s.Newest && s.Current() != nil && !isGivenUp && n >= s.ResumedAt
	if key == newest || isUnderWay && s.BaseKeyIn(n+1) == newest {
		return key
	}
	return round.KeyID{}
}
