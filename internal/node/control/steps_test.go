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

func TestARoundClosesAtItsDeadlineWhateverTheCadence(t *testing.T) {
	for _, cadence := range []time.Duration{0, 30 * time.Second, time.Minute, 80 * time.Second} {
		withCluster(t, 3, func(s *policy.Settings) { s.Cadence = cadence }, func(x *cluster) {
			a := x.start("a")
			a.RunLoops(a.keepTime, a.watchDeadline, a.takeSteps)
			x.Receive(0)
			x.ExpectAfter(time.Minute, "the close with a cadence of "+cadence.String(), isIn(round.Closed))
			a.ExpectLogged(1, "number=1 phase=closed")
		})
	}
}

func TestEachRoundIsTimedFromItsOwnOpening(t *testing.T) {
	for _, cadence := range []time.Duration{30 * time.Second, 80 * time.Second} {
		withCluster(t, 3, func(s *policy.Settings) { s.Cadence = cadence }, func(x *cluster) {
			a := x.start("a")
			a.RunLoops(a.keepTime, a.watchDeadline, a.takeSteps)
			for n := range round.Number(2) {
				x.Abandon()
				x.ExpectAfter(cadence, "the next opening", func(s *rules.State) bool { return s.Newest == n+2 })
			}
			x.Receive(0)
			x.ExpectAfter(time.Minute, "the close", func(s *rules.State) bool { return s.Rounds[3].Phase == round.Closed })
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
		"the disk was wiped":   {func(a *node) { must.Do(a.Disk.Remove(openingFile)) }, 0, 0},
		"the note has rotted":  {func(a *node) { must.Do(a.Disk.Put(openingFile, []byte("{}"))) }, 0, 1},
		"a later round opened": {func(a *node) { a.x.Abandon(); a.x.Step() }, 0, 0},
		"the clock was set back": {func(a *node) {
			must.Do(a.openingNote().Write(reading{Round: 1, At: time.Now().Add(time.Hour)}))
		}, 0, 0},
		"the ledger was restored": {func(a *node) {
			must.Do(a.openingNote().Write(reading{Round: 7, At: time.Now().Add(-time.Hour)}))
		}, 0, 0},
	} {
		withCluster(t, 3, nil, func(x *cluster) {
			a := x.start("a")
			if n, age := a.NewestSeen(); n != 0 || age != 0 {
				t.Errorf("before it has looked, a node has seen round %d for %v", n, age)
			}
			stop := a.RunLoops(a.keepTime, a.saveReadings)
			pass(ran)
			stop()
			c.meanwhile(a)
			again := x.prepare("a", a.Disk)
			again.Recall(x.State())
			if age := again.RoundAge(x.State()); age != c.age {
				t.Errorf("%s, and the round's age is %v, want %v", what, age, c.age)
			}
			again.ExpectLogged(c.warnings, "a note on the disk is damaged")
		})
	}
}

func TestOnlyTheFirstLiveNodeTriesAStep(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a, b := x.start("a"), x.start("b")
		stopA := a.RunLoops(a.takeSteps)
		b.RunLoops(b.takeSteps)
		isOpen := func(s *rules.State) bool { return s.Current() != nil }
		x.Abandon()
		x.ExpectAfter(0, "the next opening", isOpen)
		pass(time.Second)
		a.ExpectWrites(1, "the first node")
		b.ExpectWrites(0, "the second node")

		// Each step has its own turn, even one that follows another at once.
		stopA()
		x.Abandon()
		pass(stepTurns.Length / 2)
		x.Step()
		x.Abandon()
		x.ExpectAfter(stepTurns.Length, "the next opening without the first node", isOpen)
	})
}

func TestAFailedStepIsTriedAgainAndLoggedUnlessTheCauseIsPlain(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		const warning = "cannot take the next step"
		a := x.start("a")
		a.Line.IsFull.Store(true)
		stop := a.RunLoops(a.takeSteps)
		x.Abandon()
		a.ExpectLogged(1, warning)
		a.Line.IsFull.Store(false)
		x.ExpectAfter(timing.Retry, "the second attempt", func(s *rules.State) bool { return s.Newest == 2 })
		a.ExpectLogged(1, warning)
		stop()

		failing := func(*rules.State) (*rules.Change, error) { return nil, errBroken }
		stopped, cancel := context.WithCancel(x.Context())
		cancel()
		a.View.Attempt(stopped, "stop", failing)
		a.Line.IsCut.Store(true)
		pass(2 * timing.MaxStaleness)
		a.View.Attempt(x.Context(), "reach the ledger", failing)
		a.ExpectLogged(1, "cannot")
	})
}

func TestAMiscountIsShownWhileItLastsAndLoggedOnce(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a, b := x.start("a"), x.prepare("b", blobstest.New()).join()
		a.RunLoops(a.takeSteps, a.Witness.Run)
		b.RunLoops(b.Witness.Run)
		x.Receive(0)
		x.Step()
		for _, n := range []*node{a, b} {
			n.StoreResults(func(r *round.Result) { r.Fingerprint[0] = 1 }, 0, 1)
		}
		pass(never)
		if err := a.Miscount(); err == nil || !strings.Contains(err.Error(), "receipts") || x.State().Latest != 0 {
			t.Errorf("promise 2, that a miscount does not publish: %v", err)
		}
		x.Abandon()
		if err := a.Miscount(); err != nil {
			t.Errorf("the round was abandoned, and the node still says: %v", err)
		}
		a.ExpectLogged(1, "refusing to publish")
	})
}
