package rules

import (
	"errors"

	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// RecordKeySums is the rule that gives a closed round its holders' sums, once.
func (s *State) RecordKeySums(n round.Number, sums []round.KeySum) (*Change, error) {
	r := s.Rounds[n]
	if r == nil || !r.LacksKeySums() {
		return nil, nil
	}
	if s.Stage(r) == AwaitingLists {
		return nil, errors.New("not every group has listed its banks yet")
	}
	if err := record.CheckKeySums(r.Key.Holders, n, s.Entries(r), sums); err != nil {
		return nil, err
	}
	c := s.edit()
	c.editRound(r).KeySums = sums
	return c, nil
}
