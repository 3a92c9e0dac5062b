// Package rulestest lets tests and the simulation give an operator's order as a rule.
package rulestest

import (
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// Order returns a rule that has an operator sign an order for the state that the
// rule is given, and carries it out. An order to resume gets the authority's confirmation, unless it has one.
func Order(
	f *roundtest.Federation, operator string, what policy.Instruction, h rules.Handover,
) func(*rules.State) (*rules.Change, error) {
	signer := f.Operator(operator)
	return func(s *rules.State) (*rules.Change, error) {
		now, what := time.Now(), what
		if what.Resume && what.Confirmation == nil {
			what = f.Resume(&s.Policy, s.Newest+1)
		}
		order, err := s.Tip().Sign(signer, now, what)
		if err != nil {
			panic(err) // the test is wrong
		}
		return s.CarryOut(order, now, h)
	}
}

// Overdue returns two nodes' signatures that the newest round has reached its deadline.
func Overdue(f *roundtest.Federation, s *rules.State) (signatures []identity.Signature) {
	for _, name := range []round.NodeName{"clock-1", "clock-2"} {
		signature, err := s.SignOverdue(f.Node(name), s.Newest)
		if err != nil {
			panic(err) // the test is wrong
		}
		signatures = append(signatures, signature)
	}
	return signatures
}
