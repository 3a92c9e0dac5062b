package control

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// openEarly opens round 2 as any node can, and gives it its quorum.
func (x *cluster) openEarly() {
	x.Abandon()
	x.Commit(func(s *rules.State) (*rules.Change, error) {
		unbound := *s
		unbound.Settings.Manual = false
		return unbound.Next(rules.Clock{Now: time.Now().UTC(), SinceOpening: time.Hour})
	})
	x.Receive(0)
}

// expectCloseNear allows for the seconds by which nodes' clocks may differ.
func (x *cluster) expectCloseNear(want time.Duration) {
	x.Helper()
	if pass(want - 3*ageSlack); x.State().Rounds[2].Phase != round.Open {
		x.Fatal("the round has closed before its time, so punctual banks are refused")
	}
	if pass(6 * ageSlack); x.State().Rounds[2].Phase == round.Open {
		x.Fatal("promise 10: the round does not close")
	}
}

// Bug 277.
func TestARoundThatOpensBeforeItsCadenceClosesNoSooner(t *testing.T) {
	withCluster(t, 3, func(s *policy.Settings) { s.Cadence = 10 * time.Minute }, func(x *cluster) {
		a := x.start("a")
		x.answerFor("b", nil)                              // Two that are ahead would move this node's clock.
		a.RoundAge(&rules.State{Policy: x.State().Policy}) // It ran before the first round opened.
		a.RunLoops(a.timeRounds, a.takeSteps)
		pass(2 * time.Minute)
		x.openEarly()
		x.expectCloseNear(9 * time.Minute)
	})
}

// Bug 277.
func TestARoundThatNoOperatorHasOpenedWaitsForOne(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		x.Order(policy.Instruction{Amend: &policy.Amendment{Manual: new(true)}})
		a := x.start("a")
		x.answerFor("b", nil)
		a.RunLoops(a.timeRounds, a.takeSteps)
		x.openEarly()
		if pass(10 * time.Minute); x.State().Current().Forgery == nil {
			t.Error("the forgery goes unnoticed")
		}
		x.Order(policy.Instruction{Open: 2})
		x.expectCloseNear(time.Minute)
	})
}

func TestANodeThatMissedTheLastOpeningClosesNoRoundEarly(t *testing.T) {
	withCluster(t, 3, func(s *policy.Settings) { s.Cadence = 10 * time.Minute }, func(x *cluster) {
		a := x.start("a")
		x.answerFor("b", nil)
		a.RunLoops(a.timeRounds, a.takeSteps)
		pass(2 * time.Minute)
		x.openEarly()
		x.expectCloseNear(9 * time.Minute)
	})
}

func TestANodeThatMissedBothOpeningsClosesNoRoundEarly(t *testing.T) {
	withCluster(t, 3, func(s *policy.Settings) { s.Cadence = 10 * time.Minute }, func(x *cluster) {
		x.openEarly()
		a := x.start("a")
		x.answerFor("b", nil)
		a.RunLoops(a.timeRounds, a.takeSteps)
		x.expectCloseNear(11 * time.Minute)
	})
}

func TestANodeThatMissedBothOpeningsPutsNoCloseOffIfTwoOthersAnswer(t *testing.T) {
	withCluster(t, 3, func(s *policy.Settings) { s.Cadence = 10 * time.Minute }, func(x *cluster) {
		x.openEarly()
		a := x.start("a")
		a.RunLoops(a.timeRounds, a.takeSteps)
		if pass(time.Minute + 3*ageSlack); x.State().Rounds[2].Phase == round.Open {
			t.Error("promise 10: the round does not close")
		}
	})
}
