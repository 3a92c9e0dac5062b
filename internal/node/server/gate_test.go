package server

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const largeUpdate = 200e6

func never() bool { return false }

func TestIdleGateHoldsNobodyForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, start := newGate(func(int64) bool { return false }), time.Now()
		if err := g.pass(t.Context(), 0, 0, largeUpdate, never); err != nil || time.Since(start) > 0 {
			t.Fatalf("the first upload waited %v: %v", time.Since(start), err)
		}
		var rush sync.WaitGroup
		for range 500 {
			rush.Go(func() {
				if err := g.pass(t.Context(), 0, 0, largeUpdate, never); err != nil {
					t.Error(err)
				}
			})
		}
		if rush.Wait(); time.Since(start) < time.Second || time.Since(start) > 3*time.Second {
			t.Errorf("a rush took %v", time.Since(start))
		}
	})
}

func TestBusyGateRefusesAndThenServesTheLongestWaitFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var busy atomic.Bool
		busy.Store(true)
		g := newGate(func(int64) bool { return busy.Load() })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := g.pass(ctx, 0, 0, largeUpdate, never); !refusal.Is(err, refusal.Overloaded) {
			t.Fatalf("a busy gate said %v", err)
		}
		passed := make(chan time.Duration, 3)
		var line sync.WaitGroup
		for _, waited := range []time.Duration{time.Hour, time.Second, time.Minute} {
			line.Go(func() {
				if g.pass(t.Context(), 0, waited, largeUpdate/10, never) == nil {
					passed <- waited
				}
			})
			synctest.Wait()
		}
		busy.Store(false)
		line.Wait()
		close(passed)
		if order := []time.Duration{<-passed, <-passed, <-passed}; !slices.Equal(order, []time.Duration{time.Hour, time.Minute, time.Second}) {
			t.Errorf("let in %v", order)
		}
	})
}

func TestBusyGateOpensOnceThereIsTimeForAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, start := newGate(func(int64) bool { return true }), time.Now()
		timeForAll := func() bool { return time.Since(start) >= time.Second }
		var line sync.WaitGroup
		for range 100 {
			line.Go(func() {
				if err := g.pass(t.Context(), 0, 0, largeUpdate, timeForAll); err != nil || time.Since(start) != time.Second {
					t.Errorf("after %v: %v", time.Since(start), err)
				}
			})
		}
		line.Wait()
	})
}

func TestBacklogsHoldUpOnlyLaterUploadsAndOnlyForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := backlogs{seen: map[round.NodeName]backlog{}}
		if b.note("a", 10); b.holdUp(20) {
			t.Error("one slow node closed the gate")
		}
		if b.note("b", 10); !b.holdUp(20) || b.holdUp(5) {
			t.Error("two slow nodes must hold up later tickets, and only those")
		}
		if time.Sleep(backlogMemory); b.holdUp(20) {
			t.Error("the gate stayed closed with nothing under way")
		}
	})
}
