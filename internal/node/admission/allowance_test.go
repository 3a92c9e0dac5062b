package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestLargeUploadsPassAsFastAsTheProcessorTakesThemAndNeverStop(t *testing.T) {
	small := Round{Number: 1, Deadline: time.Minute, UpdateBytes: 1e6}
	for _, c := range []struct {
		name        string
		round       Round
		isIdle      bool
		least, most time.Duration
	}{
		{"large, at an idle node", large, true, doorPoll, 2 * time.Second},
		{"large, at a busy node", large, false, 20 * time.Second, 40 * time.Second},
		{"small, at a busy node", small, false, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			a, began := newNode(), time.Now()
			a.door.places, a.door.allowance.isIdle = mostPlaces, func() bool { return c.isIdle }
			var all sync.WaitGroup
			for i := range 10 {
				all.Go(func() { awaitTicket(t.Context(), a, visit(bankName(i), c.round, "")) })
			}
			all.Wait()
			if took := time.Since(began); took < c.least || took > c.most {
				t.Errorf("%s: ten banks were let in within %s", c.name, took)
			}
			time.Sleep(doorPoll)
		})
	}
}

func TestOneVerySlowTurnLeavesFewTurns(t *testing.T) {
	s := turnSupply{supply: supply{size: mostTurns}}
	if s.adjust(time.Now(), 8*time.Second, time.Second); s.size > mostTurns/8 {
		t.Errorf("after a turn that took eight times too long, there are %d", s.size)
	}
}
