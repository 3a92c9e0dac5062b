package control

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/rules/rulestest"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func (x *cluster) forgeHead(change func(*rules.Change)) {
	x.Commit(func(s *rules.State) (*rules.Change, error) {
		c := &rules.Change{Head: new(s.Head)}
		change(c)
		return c, nil
	})
}

func (x *cluster) writeFounding(founding uint64) {
	x.forgeHead(func(c *rules.Change) { c.Head.Founding = founding })
}

// Bug 277. Two clusters have the same kits. A forger keeps the first one's proof that a round is overdue.
func TestAProofFromAnotherHistoryClosesNoRound(t *testing.T) {
	abandon := func(reason string) func(*cluster) {
		return func(x *cluster) {
			x.Order(policy.Instruction{Abandon: &policy.Abandonment{Round: 1, Reason: reason}})
			x.Step()
		}
	}
	trial := func(x *cluster) { x.writeFounding(3) }
	for name, history := range map[string]struct{ kept, shown func(*cluster) }{
		"a trial":                        {trial, func(x *cluster) { x.writeFounding(5) }},
		"a trial, and a forged founding": {trial, func(x *cluster) { x.writeFounding(5); trial(x) }},
		"other orders, as after a restore or an override": {abandon("one"), abandon("another")},
		"a forged opening, before the last round had published": {
			func(*cluster) {},
			func(x *cluster) { x.Forge(func(r *round.Round) { r.PreviousManifest[0]++ }) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			var proof []identity.Signature
			withCluster(t, 3, nil, func(x *cluster) {
				history.kept(x)
				proof = rulestest.Overdue(kits, x.State())
			})
			withCluster(t, 3, nil, func(x *cluster) {
				history.shown(x)
				x.Receive(0)
				x.Forge(func(r *round.Round) { r.Phase, r.Overdue = round.Closed, proof })
				if r, err := x.State().OpenTo(x.State().Newest, "bank-1"); err != nil || r.Forgery == nil {
					x.Errorf("a bank is refused, or the forgery goes unnoticed: %v", err)
				}
			})
		})
	}
}

// For a moment the forger has the head name the next round, which starts every node's clock.
func TestAnOpeningThatIsTakenBackLeavesTheTrueOneItsDeadline(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.start("a")
		x.answerFor("b", nil) // Two that are ahead would move this node's clock.
		a.RunLoops(a.timeRounds)
		x.Abandon()
		x.forgeHead(func(c *rules.Change) { c.Head.Newest = 2 })
		x.forgeHead(func(c *rules.Change) { c.Head.Newest = 1 })
		pass(2 * time.Minute)
		x.Step()
		x.Receive(0)
		a.RunLoops(a.takeSteps)
		x.ExpectAfter(time.Minute, "the close", func(s *rules.State) bool { return s.Rounds[2].Phase != round.Open })
	})
}

// That happens after an upgrade, if the round is overdue already.
func TestANodeGetsANewProofOnceItKnowsTheFounding(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.start("a")
		a.RunLoops(a.timeRounds, a.takeSteps)
		pass(2 * time.Minute)
		x.writeFounding(3)
		x.Receive(0)
		if pass(time.Second); !hasClosed(x.State()) {
			t.Errorf("promise 10: the round does not close: %v", x.State().Current().Forgery)
		}
	})
}
