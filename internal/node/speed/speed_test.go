package speed

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const quick, slow, stopped = 20 * time.Millisecond, 3 * time.Second, time.Hour

// cluster is twelve judges who suspect everyone all the time, and hear their next three.
type cluster struct {
	mu      sync.Mutex
	state   *rules.State
	changed chan struct{}
	marks   int
	// takes says how long a trial takes between two nodes.
	takes func(from int, of round.Node) time.Duration
}

func name(i int) round.NodeName { return round.NodeName(fmt.Sprintf("node-%02d", i)) }

func (c *cluster) Head() (*rules.State, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state, c.changed
}

func (c *cluster) Update(_ context.Context, rule ledger.Rule) (*rules.Change, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change, err := rule(c.state)
	if change != nil {
		close(c.changed)
		c.state, c.changed, c.marks = &rules.State{Head: *change.Head}, make(chan struct{}), c.marks+1
	}
	return change, err
}

type fakePeers struct {
	*cluster
	from int
}

func (p fakePeers) Health(ctx context.Context, of round.Node) (*api.Health, error) {
	if p.takes(p.from, of) == stopped {
		<-ctx.Done()
	}
	return &api.Health{}, ctx.Err()
}

func (p fakePeers) Trial(ctx context.Context, of round.Node, _ int) error {
	clock.Sleep(ctx, p.takes(p.from, of))
	return ctx.Err()
}

// play returns the nodes that are marked in the end, and how often a mark changed.
func play(
	t *testing.T, length time.Duration, takes func(from int, of round.Node, now time.Duration) time.Duration,
) (marked []int, marks int) {
	synctest.Test(t, func(t *testing.T) {
		c, began := &cluster{state: &rules.State{}, changed: make(chan struct{})}, time.Now()
		c.takes = func(from int, of round.Node) time.Duration { return takes(from, of, time.Since(began)) }
		ctx, cancel := context.WithTimeout(t.Context(), length)
		defer cancel()
		var judges []*Judge
		for i := range 12 {
			c.state.Nodes = append(c.state.Nodes, round.Node{Name: name(i)})
			judges = append(judges, New(Config{
				Self: name(i), View: c, Peers: fakePeers{c, i}, Log: slog.New(slog.DiscardHandler),
			}))
		}
		var running sync.WaitGroup
		for _, j := range judges {
			running.Go(func() { j.Run(ctx) })
		}
		for clock.Sleep(ctx, time.Second) {
			for i, j := range judges {
				for k := 1; k <= 3; k++ {
					j.Suspect(name((i + k) % len(judges)))
					other := judges[(i+k)%len(judges)]
					j.Hear(other.Self, &api.Health{FindsSlow: other.Findings()})
				}
			}
		}
		running.Wait()
		for i, node := range c.state.Nodes {
			if node.Slow {
				marked = append(marked, i)
			}
		}
		marks = c.marks
	})
	return marked, marks
}

func when(condition bool, d time.Duration) time.Duration {
	if condition {
		return d
	}
	return quick
}

func TestWhoIsMarked(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var drawing sync.Mutex
	for what, c := range map[string]struct {
		takes  func(from int, of round.Node, now time.Duration) time.Duration
		marked []int
		marks  int
	}{
		"two neighbours have slow links": {func(from int, of round.Node, _ time.Duration) time.Duration {
			return when(from == 4 || from == 5 || of.Name == name(4) || of.Name == name(5), slow)
		}, []int{4, 5}, 2},
		"one recovers": {func(_ int, of round.Node, now time.Duration) time.Duration {
			return when(of.Name == name(4) && now < time.Minute, slow)
		}, nil, 2},
		"one has stopped": {
			func(_ int, of round.Node, _ time.Duration) time.Duration { return when(of.Name == name(4), stopped) }, nil, 0,
		},
		"one node alone finds another slow": {func(from int, of round.Node, _ time.Duration) time.Duration {
			return when(from == 3 && of.Name == name(4), slow)
		}, nil, 0},
		"all are overloaded": {func(int, round.Node, time.Duration) time.Duration {
			drawing.Lock()
			defer drawing.Unlock()
			return time.Duration(200+random.IntN(2000)) * time.Millisecond
		}, nil, 0},
	} {
		if marked, marks := play(t, 5*time.Minute, c.takes); !slices.Equal(marked, c.marked) || marks != c.marks {
			t.Errorf("%s: %v are marked after %d changes", what, marked, marks)
		}
	}
}

func TestANodeThatIsSlowOnlyUnderLoadStopsFlapping(t *testing.T) {
	_, marks := play(t, 30*time.Minute, func(_ int, of round.Node, _ time.Duration) time.Duration {
		return when(of.Name == name(4) && !of.Slow, slow)
	})
	if marks < 2 || marks > 22 {
		t.Errorf("its mark changed %d times in half an hour", marks)
	}
}

func TestATrialThatFindsNothingIsChargedAndOneThatFindsASlowNodeIsNot(t *testing.T) {
	for takes, isCharged := range map[time.Duration]bool{quick: true, slow: false} {
		synctest.Test(t, func(t *testing.T) {
			c := &cluster{state: &rules.State{}, changed: make(chan struct{})}
			c.takes = func(_ int, of round.Node) time.Duration { return when(of.Name == name(1), takes) }
			for i := range 5 {
				c.state.Nodes = append(c.state.Nodes, round.Node{Name: name(i)})
			}
			j := New(Config{Self: name(0), View: c, Peers: fakePeers{c, 0}, Log: slog.New(slog.DiscardHandler)})
			j.investigate(t.Context(), c.state.Nodes[1])
			if got := j.Pace.IsOverspent(); got != isCharged {
				t.Errorf("after trials of %v, the budget is overspent: %v", takes, got)
			}
		})
	}
}

func TestTrialsBecomeRareWhileAllLinksAreFull(t *testing.T) {
	var calls atomic.Int64
	play(t, 30*time.Minute, func(int, round.Node, time.Duration) time.Duration { calls.Add(1); return slow })
	// A judge may begin on its three suspects at once. Each takes a health check, and three other nodes.
	if trials := calls.Load() / 12 / 4; trials > 3*25 {
		t.Errorf("each judge held %d trials in half an hour", trials)
	}
}

func TestNoTrialIsHeldOnLinksThatCouldNotCarryItInTime(t *testing.T) {
	for takes, want := range map[time.Duration]bool{quick: false, slow: true} {
		synctest.Test(t, func(t *testing.T) {
			j := New(Config{Self: name(0), View: &cluster{state: &rules.State{}}})
			for _, takes := range []time.Duration{slow, takes, slow} {
				_, transfer := j.Pace.Begin(t.Context(), name(1), api.TrialBytes, time.Second)
				time.Sleep(takes)
				transfer.End(nil)
			}
			if got := j.isCrowded(name(2)); got != want {
				t.Errorf("with a best copy of %v, crowded is %v", takes, got)
			}
		})
	}
}
