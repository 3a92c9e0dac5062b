package rules_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// anyChoiceMeets tries every weight that each missing bank may declare, and its staying away.
func anyChoiceMeets(terms round.Terms, sent round.Weights, missing []policy.Member) bool {
	if len(missing) == 0 {
		return terms.MetBy(sent)
	}
	for weight := missing[0].LeastIn(1); weight <= missing[0].CapIn(1); weight++ {
		with := sent
		if with.Add(weight); anyChoiceMeets(terms, with, missing[1:]) {
			return true
		}
	}
	return anyChoiceMeets(terms, sent, missing[1:])
}

// The view follows no group here, so the answer rests on the receipts that it is given.
func TestARoundNeedsABankWhoseWeightNoOtherCanMakeUp(t *testing.T) {
	needed := 0
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		terms := round.Terms{Quorum: 2 + random.IntN(3), LargestPortion: 25 + random.IntN(30)}
		s := new(rules.State)
		s.Newest, s.Members = 1, map[round.Bank]policy.Member{}
		s.Rounds = map[round.Number]*round.Round{
			1: {Number: 1, Phase: round.Open, Quorum: terms.Quorum, LargestPortion: terms.LargestPortion},
		}
		var (
			receipts []*record.Receipt
			sent     round.Weights
			missing  []policy.Member
		)
		for i := range 5 {
			least := 1 + random.Uint64N(6)
			m := policy.Member{Bank: round.Bank(fmt.Sprint(i)), Least: least, Cap: least + random.Uint64N(4)}
			if s.Members[m.Bank] = m; i == 0 || random.IntN(2) == 0 {
				missing = append(missing, m)
				continue
			}
			receipt := new(record.Receipt)
			receipt.Bank, receipt.Weight = m.Bank, least
			receipts = append(receipts, receipt)
			sent.Add(least)
		}
		want := anyChoiceMeets(terms, sent, missing) && !anyChoiceMeets(terms, sent, missing[1:])
		if got := s.Needs(round.Revocation{Role: "bank", Name: "0"}, receipts); got != want {
			t.Fatalf("seed %d: with %+v, %+v and the missing %+v, the first is needed: %t", seed, terms, sent, missing, got)
		} else if got {
			needed++
		}
	}
	if needed < 100 {
		t.Errorf("only %d cases needed the bank", needed)
	}
}
