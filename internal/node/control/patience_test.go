package control

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// silence makes each call to a node last until it times out.
func (x *cluster) silence(name round.NodeName) {
	x.answers.Store(name, func() *api.Health { clock.Sleep(x.Context(), timing.ProbeTimeout); return nil })
}

func TestASilentNodeIsMarkedDownAfterALongReplaceAfter(t *testing.T) {
	withCluster(t, 3, func(s *policy.Settings) { s.ReplaceAfter = time.Minute }, func(x *cluster) {
		a := x.start("a")
		x.silence("b")
		a.RunLoops(a.trackNodes)
		pass(time.Minute)
		isEarly := isDown("b")(x.State())
		if pass(longestHoldUp); isEarly || !isDown("b")(x.State()) {
			t.Errorf("it was marked too early: %t; or not at all", isEarly)
		}
	})
}

func TestALongReplaceAfterHoldsOnlyWhileNobodyWaits(t *testing.T) {
	for who, waits := range map[string]func(x *cluster){
		"a bank at another node": func(x *cluster) { x.answerFor("c", &api.Health{BanksWait: true}) },
		"a drain": func(x *cluster) {
			x.Commit(func(s *rules.State) (*rules.Change, error) {
				change := s.MarkAll(s.Nodes[1:2], true)
				change.Head.Nodes[1].Down, change.Head.Nodes[1].Draining = false, true
				return change, nil
			})
		},
	} {
		withCluster(t, 4, func(s *policy.Settings) { s.ReplaceAfter = time.Hour }, func(x *cluster) {
			a := x.start("a")
			a.MayHoldUp = func(name round.NodeName) bool {
				state, _ := a.View.State()
				return state.MayHoldUp(name)
			}
			x.answerFor("b", nil)
			a.RunLoops(a.trackNodes)
			x.ExpectAfter(never, "a mark while nobody waits", isDown("b"))
			waits(x)
			if pass(2 * timing.ProbeEvery); !isDown("b")(x.State()) {
				t.Errorf("%s waits for a dead node", who)
			}
		})
	}
}

func TestWithAnExternalLedgerThreeNodesOutliveFour(t *testing.T) {
	for _, isOnlyCutOff := range []bool{false, true} {
		withCluster(t, 7, nil, func(x *cluster) {
			a := x.start("a")
			a.Voters = func() []string { return nil }
			for _, name := range []round.NodeName{"d", "e", "f", "g"} {
				x.silence(name)
			}
			a.RunLoops(a.trackNodes)
			pass(2 * replaceAfter)
			want := 4
			if isOnlyCutOff {
				x.markDown("a", true)
				want = 1
			}
			if pass(never); countDown(x.State()) != want {
				t.Errorf("%d nodes are marked down, and not %d", countDown(x.State()), want)
			}
		})
	}
}

func TestNodesThatAreMarkedDownOutliveTheRest(t *testing.T) {
	if knownbug.Stands(t, "bug 487", "the survivors stay down") {
		return
	}
	withCluster(t, 7, nil, func(x *cluster) {
		for _, name := range []round.NodeName{"d", "e", "f", "g"} {
			x.answerFor(name, nil)
		}
		for _, name := range []round.NodeName{"a", "b", "c"} {
			n := x.start(name)
			n.Voters = func() []string { return nil }
			x.markDown(name, true)
			n.RunLoops(n.trackNodes)
		}
		if pass(never); isDown("a")(x.State()) {
			t.Error("the survivors stay down")
		}
	})
}

// callerOf makes a node's probes. They get each node's own findings, unless isDropped.
type callerOf struct {
	x         *cluster
	isDropped func(to round.NodeName) bool
}

func (c callerOf) Health(_ context.Context, of round.Node) (*api.Health, error) {
	if c.isDropped(of.Name) {
		return nil, errBroken
	}
	n, _ := c.x.nodes.Load(of.Name)
	return &api.Health{FindsFit: n.(*node).FindsFit()}, nil
}

func TestNodesThatNobodyCanCallDoNotClearEachOthersMarks(t *testing.T) {
	withCluster(t, 5, nil, func(x *cluster) {
		var isHealed atomic.Bool
		var nodes []*node
		for _, name := range []round.NodeName{"a", "b", "c", "d", "e"} {
			n := x.start(name)
			n.Peers = callerOf{x, func(to round.NodeName) bool { return to <= "b" && name > "b" && !isHealed.Load() }}
			nodes = append(nodes, n)
		}
		for _, n := range nodes {
			n.RunLoops(n.trackNodes)
		}
		pass(3 * replaceAfter)
		x.ExpectAfter(never, "a mark is missing", func(s *rules.State) bool { return countDown(s) != 2 })
		isHealed.Store(true)
		if pass(2 * quietProbeEvery); countDown(x.State()) != 0 {
			t.Error("a mark outlasts the cut")
		}
	})
}

func TestEveryNodeIsWatchedFromTwoZones(t *testing.T) {
	state := new(rules.State)
	for i := 1; i <= 30; i++ {
		state.Nodes = append(state.Nodes, round.Node{Name: round.NodeName(fmt.Sprint("node-", i)), Zone: fmt.Sprint(i % 3)})
		zones := map[round.NodeName]map[string]bool{}
		for _, node := range state.Nodes {
			zones[node.Name] = map[string]bool{}
		}
		for _, self := range state.Nodes {
			for _, node := range New(Config{View: &view.View{Self: self}}).neighbours(state) {
				zones[node.Name][self.Zone] = true
			}
		}
		for name, from := range zones {
			if i >= 3 && len(from) < 2 {
				t.Errorf("of %d nodes, %s is watched only from %v", i, name, from)
			}
		}
	}
}

func TestANodeIsUnfitIfOneWriteHangsWhileOthersEnd(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.start("a")
		a.Disk.Intercept(func(_ blobstest.Operation, name string) error {
			if name == "stuck" {
				clock.Sleep(x.Context(), 75*time.Second+time.Millisecond)
			}
			return nil
		})
		go a.Blobs.Notes().Put("stuck", []byte{1})
		for second := 1; second <= 80; second++ {
			pass(time.Second)
			must.Do(a.Blobs.Notes().Put("other", []byte{1}))
			if got := a.Problem(); strings.Contains(got, "one write has not ended") != (second > 60 && second <= 75) {
				t.Fatalf("after %d s, its problem is %q", second, got)
			}
		}
	})
}
