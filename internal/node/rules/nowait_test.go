package rules_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/rules/rulestest"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

func TestNoOrderLetsOneBankHoldARoundOpenUnlessTheDealAllowedIt(t *testing.T) {
	kits := roundtest.New()
	for _, noWait := range []bool{false, true} {
		g := policy.Genesis{Terms: round.Terms{Quorum: 3, LargestPortion: 33}, Settings: policy.Settings{
			Quorum: 5, Deadline: time.Minute, NoWaitForWeight: noWait, Key: round.Key{Residue: residue.Literal{
				Degree: 16, Primes: []uint64{1099511480321}, BodyBits: 16, MaskBits: 24, Ciphertexts: 2, MaxWeight: 1000,
			}},
		}}
		for i := range 6 {
			g.Members = append(g.Members, policy.Member{Bank: round.Bank(fmt.Sprint("bank-", i)), Least: 10, Cap: 19})
		}
		for what, instruction := range map[string]policy.Instruction{
			"a higher cap":         {Cap: &policy.CapChange{Bank: "bank-0", Cap: 20}},
			"a lower least weight": {Cap: &policy.CapChange{Bank: "bank-0", Cap: 19, Least: 5}},
			"a light new bank":     {Cap: &policy.CapChange{Bank: "new", Cap: 1}},
			"a lower quorum":       {Amend: &policy.Amendment{Quorum: new(4)}},
			"a smaller portion":    {Terms: &round.Terms{Quorum: 5, LargestPortion: 30}},
		} {
			_, err := rulestest.Order(kits, "ops", instruction, rules.Handover{})(&rules.State{Policy: kits.Policy(g)})
			if (err != nil) != noWait || noWait && !strings.Contains(err.Error(), "would stay open") {
				t.Errorf("%s, where the wait is ruled out (%t): %v", what, noWait, err)
			}
		}
	}
}
