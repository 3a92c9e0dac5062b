package rules

import (
	"errors"
	"slices"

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

// maxRoundsWithLateSums bounds what a bank can add to the ledger by asking for late sums that it does not need.
// It is more rounds than are retained by default.
const maxRoundsWithLateSums = 32

// RecordLateSums is the rule that keeps a published round's further sums in its record, and so in backups.
// The round then no longer needs the holders that gave them. It keeps one sound sum of each seat that m lacks.
func (s *State) RecordLateSums(m *record.Manifest, sums []round.KeySum) (*Change, error) {
	r, others := s.Rounds[m.Round], 0
	if r == nil || !r.IsPublished() || r.Key.Holders == nil {
		return nil, nil
	}
	for _, other := range s.Rounds {
		if other != r && other.LateSums != nil {
			others++
		}
	}
	kept := LateSumsOf(m, r.LateSums)
	all := LateSumsOf(m, slices.Concat(kept, sums))
	if len(all) == len(kept) || others >= maxRoundsWithLateSums {
		return nil, nil
	}
	c := s.edit()
	c.editRound(r).LateSums = all
	return c, nil
}

// LateSumsOf picks from some sums the first sound one of each seat that a manifest lacks.
func LateSumsOf(m *record.Manifest, sums []round.KeySum) (late []round.KeySum) {
	list := record.BankList(m.Banks)
	for _, sum := range sums {
		hasItsSeat := func(other round.KeySum) bool { return other.Seat == sum.Seat }
		if !slices.ContainsFunc(m.KeySums, hasItsSeat) && !slices.ContainsFunc(late, hasItsSeat) &&
			m.Key.Holders.IsSoundSum(m.Round, list, sum) {
			late = append(late, sum)
		}
	}
	return late
}
