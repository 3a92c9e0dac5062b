package control

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func hasClosed(s *rules.State) bool { return s.Rounds[1].Phase != round.Open }

// Bug 277. The round has its quorum, and the other banks have a minute.
func TestAForgedRecordMovesNoClose(t *testing.T) {
	closeWith := func(n round.Number, signers ...round.NodeName) func(*rules.State, *round.Round) {
		return func(s *rules.State, r *round.Round) {
			r.Phase = round.Closed
			for _, name := range signers {
				r.Overdue = append(r.Overdue, must.Get(s.SignOverdue(kits.Node(name), n)))
			}
		}
	}
	for name, forge := range map[string]func(*rules.State, *round.Round){
		"an early deadline": func(_ *rules.State, r *round.Round) { r.Deadline = time.Second },
		"a late deadline":   func(_ *rules.State, r *round.Round) { r.Deadline = time.Hour },
		"too few banks":     func(_ *rules.State, r *round.Round) { r.Banks, r.GroupBanks = 1, []int{1} },
		"banks called revoked": func(_ *rules.State, r *round.Round) {
			r.Barred = []round.Bank{"bank-1", "bank-2", "bank-3", "bank-4", "bank-5", "bank-6", "bank-7"}
		},
		"a close":                       closeWith(1),
		"a close that it signs twice":   closeWith(1, "c", "c"),
		"the proof for another's close": closeWith(2, "b", "c"),
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, nil, func(x *cluster) {
				a := x.start("a")
				x.Receive(0)
				x.Forge(func(r *round.Round) { r.Overdue = nil; forge(a.View.FirstState(), r) })
				x.answerFor("b", nil) // Two that are ahead would move this node's clock.
				a.RunLoops(a.timeRounds, a.takeSteps)
				if r, err := x.State().OpenTo(1, "bank-1"); err != nil || r.Forgery == nil {
					t.Errorf("a bank is refused, or the forgery goes unnoticed: %v", err)
				}
				x.ExpectAfter(time.Minute, "the close", hasClosed)
			})
		})
	}
}

func TestANeighboursClockCountsOnlyWithItsSignature(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.start("a")
		x.answerFor("b", nil)
		x.answerFor("c", &api.Health{Round: 1, RoundAge: time.Hour, Overdue: identity.Signature{Value: []byte{1}}})
		x.Receive(0)
		a.RunLoops(a.timeRounds, a.takeSteps)
		x.ExpectAfter(never, "the close", hasClosed)
		a.ExpectWrites(0, "with no proof")
	})
}

// The node follows only the first group, which is complete. It learns from the second's list that the close was early.
func TestNoNodeVouchesForAnEarlyCloseOfAnotherGroup(t *testing.T) {
	withCluster(t, 6, func(s *policy.Settings) { s.GroupBanks = 1 }, func(x *cluster) {
		a := x.start(x.State().Current().Groups[0][0][0])
		x.Receive(0, 2, 4, 6, 1)
		x.Step()
		for group := range 2 {
			x.Commit(func(s *rules.State) (*rules.Change, error) {
				return s.Summarize(round.GroupID{Round: 1, Group: group}, true), nil
			})
		}
		s := must.Get(a.View.Fresh(x.Context()))
		r := *s.Current()
		must.Get(s.CheckedStatement(&r))
		r.Overdue = nil
		if _, err := s.CheckedStatement(&r); err == nil {
			t.Error("the node would vouch for a close that lacks three banks, and has no proof")
		}
	})
}

// An earlier version has closed the round, and nodes may have committed to that.
func TestACloseThatGetsItsProofLaterKeepsItsStatement(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		statement := func() round.Hash { return must.Get(x.State().CheckedStatement(x.State().Current())) }
		x.Receive(0)
		x.Step()
		before := statement()
		x.Forge(func(r *round.Round) { r.Overdue = nil })
		a := x.start("a")
		a.RunLoops(a.timeRounds, a.takeSteps)
		if pass(never); statement() != before {
			t.Error("promise 10: the round has closed in a second way, and can never publish")
		}
	})
}

// A node that starts reads the round's record before its receipts.
func TestACloseWithEveryBankNeedsNoProofAtANodeThatStartsLater(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		x.Receive(0, 1, 2, 3, 4, 5, 6, 7)
		x.Commit(func(s *rules.State) (*rules.Change, error) { return s.Next(rules.Clock{}) })
		if s, _ := x.start("a").View.State(); !hasClosed(s) {
			t.Errorf("promise 7: the round is open again: %v", s.Current().Forgery)
		}
	})
}
