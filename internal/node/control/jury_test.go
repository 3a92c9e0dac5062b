package control

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// silence makes each call to a node last until it times out.
func (x *cluster) silence(name round.NodeName) {
	x.answers.Store(name, func() *api.Health { clock.Sleep(x.Context(), timing.ProbeTimeout); return nil })
}

func countDown(s *rules.State) int { return len(s.Nodes) - len(s.UsableNodes()) }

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

// No round can go on then, but only the marks let the status say why.
func TestWithAnExternalLedgerTwoNodesMarkFiveThatHaveGoneAndOneMarksNone(t *testing.T) {
	for gone, want := range map[string]int{"cdefg": 5, "bcdefg": 0} {
		withCluster(t, 7, nil, func(x *cluster) {
			a := x.start("a")
			a.Voters = func() []string { return nil }
			for _, name := range gone {
				x.silence(round.NodeName(name))
			}
			a.RunLoops(a.trackNodes)
			if pass(2*replaceAfter + never); countDown(x.State()) != want {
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
			if got := a.Problem(); strings.Contains(got, "stuck has hung for") != (second > 60 && second <= 75) {
				t.Fatalf("after %d s, its problem is %q", second, got)
			}
		}
	})
}
