package control

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

func isIn(phase round.Phase) func(*rules.State) bool {
	return func(s *rules.State) bool { return s.Rounds[1].Phase == phase }
}

func (x *cluster) abandon() {
	x.order(policy.Instruction{Abandon: &policy.Abandonment{Round: x.state().Newest, Reason: "a test"}})
}

func TestARoundClosesAtItsDeadlineWhateverTheCadence(t *testing.T) {
	for _, cadence := range []time.Duration{0, 30 * time.Second, time.Minute, 80 * time.Second} {
		withCluster(t, 3, func(s *policy.Settings) { s.Cadence = cadence }, func(x *cluster) {
			a := x.start("a")
			a.run(a.watchDeadline, a.takeSteps)
			x.receive(0)
			x.expectAfter(time.Minute, "the close with a cadence of "+cadence.String(), isIn(round.Closed))
			a.expectLogged(1, "number=1 phase=closed")
		})
	}
}

func TestEachRoundIsTimedFromItsOwnOpening(t *testing.T) {
	for _, cadence := range []time.Duration{30 * time.Second, 80 * time.Second} {
		withCluster(t, 3, func(s *policy.Settings) { s.Cadence = cadence }, func(x *cluster) {
			a := x.start("a")
			a.run(a.watchDeadline, a.takeSteps)
			for n := range round.Number(2) {
				x.abandon()
				x.expectAfter(cadence, "the next opening", func(s *rules.State) bool { return s.Newest == n+2 })
			}
			x.receive(0)
			x.expectAfter(time.Minute, "the close", func(s *rules.State) bool { return s.Rounds[3].Phase == round.Closed })
		})
	}
}

func TestARestartDoesNotRestartTheDeadline(t *testing.T) {
	const ran = 40 * time.Second
	for what, c := range map[string]struct {
		meanwhile func(a *node)
		age       time.Duration
		warnings  int
	}{
		"nothing has happened": {func(*node) {}, ran, 0},
		"the disk was wiped":   {func(a *node) { must.Do(a.disk.Remove(openingFile)) }, 0, 0},
		"the note has rotted":  {func(a *node) { must.Do(a.disk.Put(openingFile, []byte("{}"))) }, 0, 1},
		"a later round opened": {func(a *node) { a.x.abandon(); a.x.step() }, 0, 0},
		"the clock was set back": {func(a *node) {
			must.Do(a.Blobs.WriteNote(openingFile, opening{1, time.Now().Add(time.Hour)}))
		}, 0, 0},
		"the ledger was restored": {func(a *node) {
			must.Do(a.Blobs.WriteNote(openingFile, opening{7, time.Now().Add(-time.Hour)}))
		}, 0, 0},
	} {
		withCluster(t, 3, nil, func(x *cluster) {
			a := x.start("a")
			if n, age := a.NewestSeen(); n != 0 || age != 0 {
				t.Errorf("before it has looked, a node has seen round %d for %v", n, age)
			}
			a.RoundAge(x.state())
			pass(ran)
			c.meanwhile(a)
			again := x.prepare("a", a.disk)
			again.Recall(x.state())
			if age := again.RoundAge(x.state()); age != c.age {
				t.Errorf("%s, and the round's age is %v, want %v", what, age, c.age)
			}
			again.expectLogged(c.warnings, "cannot recall when the round opened")
		})
	}
}

func TestOnlyTheFirstLiveNodeTriesAStep(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a, b := x.start("a"), x.start("b")
		stopA := a.run(a.takeSteps)
		b.run(b.takeSteps)
		isOpen := func(s *rules.State) bool { return s.Current() != nil }
		x.abandon()
		x.expectAfter(0, "the next opening", isOpen)
		pass(time.Second)
		a.expectWrites(1, "the first node")
		b.expectWrites(0, "the second node")

		// Each step has its own turn, even one that follows another at once.
		stopA()
		x.abandon()
		pass(stepTurns.Length / 2)
		x.step()
		x.abandon()
		x.expectAfter(stepTurns.Length, "the next opening without the first node", isOpen)
	})
}

func TestAFailedStepIsTriedAgainAndLoggedUnlessTheCauseIsPlain(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		const warning = "cannot take the next step"
		a := x.start("a")
		a.line.isFull.Store(true)
		stop := a.run(a.takeSteps)
		x.abandon()
		a.expectLogged(1, warning)
		a.line.isFull.Store(false)
		x.expectAfter(timing.Retry, "the second attempt", func(s *rules.State) bool { return s.Newest == 2 })
		a.expectLogged(1, warning)
		stop()

		failing := func(*rules.State) (*rules.Change, error) { return nil, errBroken }
		stopped, cancel := context.WithCancel(x.Context())
		cancel()
		a.update(stopped, "stop", failing)
		a.line.isCut.Store(true)
		pass(2 * timing.MaxStaleness)
		a.update(x.Context(), "reach the ledger", failing)
		a.expectLogged(1, "cannot")
	})
}

func TestAMiscountIsShownWhileItLastsAndLoggedOnce(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a, b := x.start("a"), x.prepare("b", blobstest.New()).join()
		a.run(a.takeSteps, a.report)
		b.run(b.report)
		x.receive(0)
		x.step()
		for _, n := range []*node{a, b} {
			n.storeResults(func(r *round.Result) { r.Fingerprint[0] = 1 }, 0, 1)
		}
		pass(never)
		if err := a.Miscount(); err == nil || !strings.Contains(err.Error(), "receipts") || x.state().Latest != 0 {
			t.Errorf("promise 2, that a miscount does not publish: %v", err)
		}
		x.abandon()
		if err := a.Miscount(); err != nil {
			t.Errorf("the round was abandoned, and the node still says: %v", err)
		}
		a.expectLogged(1, "refusing to publish")
	})
}
