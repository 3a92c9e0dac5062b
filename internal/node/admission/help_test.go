package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
)

func TestANodeAsksForHelpUntilItsLoadIsFarLower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, load := newNode(), new(api.Load)
		a.Supplies.Load = func() *api.Load { return load }
		for i, step := range []struct {
			processor float64
			lasts     time.Duration
			want      bool
		}{
			{0.7, time.Minute, false},
			{0.9, time.Second, true},
			{0.6, time.Minute, true},
			{0.1, helpFor / 2, true},
			{0.6, time.Second, true},
			{0.4, helpFor + time.Second, false},
			{0.7, time.Minute, false},
		} {
			load.Processor = step.processor
			for range step.lasts / time.Second {
				time.Sleep(time.Second)
				a.NeedsHelp()
			}
			if a.NeedsHelp() != step.want {
				t.Errorf("step %d: %v", i, !step.want)
			}
		}
	})
}

func TestABusyNodeAsksOnlyForLargerUpdatesTwice(t *testing.T) {
	a := newNode()
	a.Supplies.Load = func() *api.Load { return &api.Load{Processor: 1} }
	if a.WantsTwice(Round{UpdateBytes: 1e6}) || !a.WantsTwice(Round{UpdateBytes: 14e6}) {
		t.Error("it does not go by their size")
	}
}

func TestANodeThatWasBusyAsksAtTheStartOfTheNextRound(t *testing.T) {
	for pause, want := range map[time.Duration]bool{time.Minute: true, 2 * longestPause: false} {
		synctest.Test(t, func(t *testing.T) {
			a, load := newNode(), &api.Load{Processor: 1}
			a.Supplies.Load = func() *api.Load { return load }
			a.NeedsHelp()
			load = nil
			if time.Sleep(pause); a.NeedsHelp() != want {
				t.Errorf("after %s: %v", pause, !want)
			}
			for range helpFor / leastPause {
				time.Sleep(time.Minute)
				a.NeedsHelp()
			}
			if a.NeedsHelp() {
				t.Error("it asks although only a few pieces have come since")
			}
		})
	}
}

func TestALineMakesANodeAskForHelpUnlessItsDiskIsTheCause(t *testing.T) {
	for name, c := range map[string]struct {
		cause func(*Controller)
		want  bool
	}{
		"link":      {func(*Controller) {}, true},
		"processor": {func(a *Controller) { a.Supplies.ProcessorIsShort = func() bool { return true } }, true},
		"disk":      {func(a *Controller) { a.beginStoring(a.Self) }, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			a := newNode()
			a.NoteCopy("birch", large, pieceBytes)(true)
			c.cause(a)
			defer keepShut(a)()
			if a.NeedsHelp() {
				t.Errorf("%s: it asks while nobody waits", name)
			}
			go awaitTicket(t.Context(), a, visit("alder", large, ""))
			time.Sleep(2 * time.Second)
			if a.NeedsHelp() != c.want {
				t.Errorf("%s: %v, with %v", name, !c.want, a.Queue())
			}
		})
	}
}
