package speed

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// machine says how late a node's nap is, and how many cores the node uses.
type machine func(nap int) (late time.Duration, cores float64)

func sound(int) (time.Duration, float64)      { return time.Millisecond, 0.1 }
func starved(int) (time.Duration, float64)    { return 75 * time.Millisecond, 0.01 }
func overloaded(int) (time.Duration, float64) { return 200 * time.Millisecond, 2 }
func shared(int) (time.Duration, float64)     { return 15 * time.Millisecond, 0.2 }

func pausedOnce(nap int) (time.Duration, float64) { return when(nap == 3, time.Second) - quick, 0 }

// markedWithinTwoSeconds plays judges whose groups are level, and all of whose trials would pass.
func markedWithinTwoSeconds(t *testing.T, machines []machine) (marked []int) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{state: &rules.State{}, changed: make(chan struct{})}
		c.takes = func(int, round.Node) time.Duration { return quick }
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		var judges []*Judge
		for i := range machines {
			c.state.Nodes = append(c.state.Nodes, round.Node{Name: name(i)})
			judges = append(judges, New(Config{
				Self: name(i), View: c, Peers: fakePeers{c, i}, Log: slog.New(slog.DiscardHandler),
			}))
		}
		var running sync.WaitGroup
		for _, j := range judges {
			running.Go(func() { j.Run(ctx) })
		}
		for n := 1; clock.Sleep(ctx, napEvery); n++ {
			for i, j := range judges {
				late, cores := machines[i](n)
				j.Naps.note(nap{time.Now(), late, time.Duration(cores * float64(n) * float64(napEvery))})
				for k := 1; k <= min(3, len(judges)-1); k++ {
					other := judges[(i+k)%len(judges)]
					j.Hear(other.Self, &api.Health{Starvation: other.Naps.Starvation()})
				}
			}
		}
		running.Wait()
		for i, node := range c.state.Nodes {
			if node.Slow {
				marked = append(marked, i)
			}
		}
	})
	return marked
}

func TestStarvedNodesAreMarkedWithoutATrialOrAReceipt(t *testing.T) {
	some := func(count int, m machine) []machine { return slices.Repeat([]machine{m}, count) }
	for what, c := range map[string]struct {
		first, rest []machine
		marked      []int
	}{
		"one of three groups":        {some(3, starved), some(6, sound), []int{0, 1, 2}},
		"one of two groups":          {some(3, starved), some(3, sound), []int{0, 1, 2}},
		"the others are busy too":    {some(3, starved), some(6, shared), []int{0, 1, 2}},
		"one of three nodes":         {some(1, starved), some(2, sound), []int{0}},
		"all are starved":            {some(3, starved), some(6, starved), nil},
		"a group has too much to do": {some(3, overloaded), some(6, sound), nil},
		"a group was paused once":    {some(3, pausedOnce), some(6, sound), nil},
	} {
		if marked := markedWithinTwoSeconds(t, slices.Concat(c.first, c.rest)); !slices.Equal(marked, c.marked) {
			t.Errorf("%s: %v are marked", what, marked)
		}
	}
}

func TestANodeThatIsBusyOnLittleProcessorTimeMarksNoOther(t *testing.T) {
	for cores, isJudge := range map[float64]bool{0.1: false, 1: true} {
		synctest.Test(t, func(t *testing.T) {
			var naps Naps
			var activity clock.Activity
			began := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), 2*napsKept*napEvery)
			defer cancel()
			activity.Note()
			used := func() time.Duration { return time.Duration(cores * float64(time.Since(began))) }
			naps.Take(ctx, &activity, used, func() bool { return time.Since(began) < time.Second })
			if got := naps.isFarPrompterThan(time.Second); got != isJudge {
				t.Errorf("with prompt naps after a busy second on %v cores, it marks others: %t", cores, got)
			}
		})
	}
}

func TestAnIdleNodeTakesFewNaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute+time.Second)
		defer cancel()
		var activity clock.Activity
		activity.Note()
		naps := 0
		new(Naps).Take(ctx, &activity, func() time.Duration { naps++; return 0 }, func() bool { return false })
		if naps < napsKept || naps > 25 {
			t.Errorf("it took %d", naps)
		}
	})
}

func TestAStarvedNodeHoldsNoTrialsWhileItTurnsBanksAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for late, want := range map[time.Duration]bool{time.Millisecond: false, 2 * starvedLag: true} {
			c := &cluster{state: &rules.State{}}
			c.state.Nodes = []round.Node{{Name: name(0)}, {Name: name(1)}, {Name: name(2)}}
			j := New(Config{Self: name(0), View: c})
			for range napsKept {
				time.Sleep(napEvery)
				j.Naps.note(nap{endedAt: time.Now(), late: late})
			}
			j.NoteCrowd()
			if got := j.isCrowded(name(1)); got != want {
				t.Errorf("with naps that are %v late, trials are put off: %v", late, got)
			}
		}
	})
}
