package control

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/nodetest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const replaceAfter = policy.DefaultReplaceAfter

func isDown(name round.NodeName) func(*rules.State) bool {
	return func(s *rules.State) bool {
		node, _ := s.Node(name)
		return node.Down
	}
}

func (x *cluster) markDown(name round.NodeName, down bool) {
	x.Commit(func(s *rules.State) (*rules.Change, error) {
		node, _ := s.Node(name)
		return s.MarkDown(name, node.Incarnation, down), nil
	})
}

func TestANodeSaysWhyItIsUnfit(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.prepare("a", blobstest.New())
		expect := func(want string) {
			t.Helper()
			if got := a.Problem(); !strings.HasSuffix(got, want) || (got == "") != (want == "") {
				t.Errorf("its problem is %q, want %q", got, want)
			}
		}
		expect("has not caught up with the ledger")
		a.join()
		expect("")
		for op, word := range map[blobstest.Operation]string{blobstest.Put: "write", blobstest.Get: "read"} {
			a.hang(op, timing.DiskHung+2*time.Second)
			pass(timing.DiskHung)
			expect("")
			pass(time.Second)
			expect("it has finished no " + word + " for 11s")
			pass(time.Second)
		}
		a.Line.IsCut.Store(true)
		pass(2 * timing.MaxStaleness)
		expect("cannot reach a majority of the ledger")
		a.Line.IsCut.Store(false)
		pass(time.Second)
		a.Disk.Fail(blobstest.Put, "", fmt.Errorf("pieces/%s is broken", round.HashOf(nil)))
		a.Blobs.Notes().Put("note", []byte{1})
		expect("it cannot write: pieces/HASH is broken")
	})
}

func TestANeighbourIsMarkedDownOnceItHasBeenUnfitForLongEnough(t *testing.T) {
	for _, c := range []struct {
		what   string
		health *api.Health
		want   time.Duration
	}{
		{"a silent node", nil, replaceAfter},
		{"one with a problem", &api.Health{Problem: "its disk hangs"}, replaceAfter},
		{"a fit one", &api.Health{}, never},
	} {
		withCluster(t, 3, nil, func(x *cluster) {
			a := x.start("a")
			x.answerFor("b", c.health)
			a.RunLoops(a.trackNodes)
			x.ExpectAfter(c.want, "promise 10, the mark on "+c.what, isDown("b"))
			if isDown("b")(x.State()) {
				a.ExpectLogged(1, "other=b down=true")
			}
		})
	}
}

func TestOneGoodAnswerStartsTheCountAgain(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.start("a")
		x.answerFor("b", nil)
		a.RunLoops(a.trackNodes)
		pass(replaceAfter - 2*timing.ProbeEvery)
		x.answerFor("b", &api.Health{})
		pass(timing.ProbeEvery)
		x.answerFor("b", nil)
		x.ExpectAfter(timing.ProbeEvery+replaceAfter, "the mark", isDown("b"))
	})
}

func TestAnIdleNodeProbesRarelyAndMarksNoLaterForThat(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a, probes := x.start("a"), make(chan time.Time, 100)
		x.answers.Store(round.NodeName("b"), func() *api.Health { probes <- time.Now(); return &api.Health{} })
		a.RunLoops(a.trackNodes)
		pass(20 * time.Second)
		for len(probes) > 0 {
			<-probes
		}
		if last := <-probes; (<-probes).Sub(last) != quietProbeEvery {
			t.Errorf("an idle node probes after %v", time.Since(last))
		}
		x.answerFor("b", nil)
		x.ExpectAfter(timing.ProbeEvery+replaceAfter, "the mark by an idle node", isDown("b"))
	})
}

func TestANodeThatIsUnwellItselfJudgesNobody(t *testing.T) {
	const outage = 30*time.Second + time.Millisecond
	for what, begin := range map[string]func(a *node){
		"its writes hang": func(a *node) { a.hang(blobstest.Put, outage) },
		"its reads hang":  func(a *node) { a.hang(blobstest.Get, outage) },
		"it is cut off": func(a *node) {
			a.Line.IsCut.Store(true)
			time.AfterFunc(outage, func() { a.Line.IsCut.Store(false) })
		},
		"it is paused": func(a *node) {
			until := time.Now().Add(outage)
			a.x.answers.Store(round.NodeName("c"), func() *api.Health { time.Sleep(time.Until(until)); return &api.Health{} })
		},
	} {
		withCluster(t, 3, nil, func(x *cluster) {
			a := x.start("a")
			x.answerFor("b", nil)
			a.RunLoops(a.trackNodes)
			begin(a)
			pass(outage + replaceAfter)
			isEarly := isDown("b")(x.State())
			pass(2 * timing.ProbeEvery)
			if isEarly || !isDown("b")(x.State()) {
				t.Errorf("after %s, a node does not count from when it was well again", what)
			}
		})
	}
}

// Two nodes of five cannot be reached on their main port, and reach only each other. The ledger's ports work.
func TestNodesThatAreCutOffMarkNobodyDownAndNobodyUp(t *testing.T) {
	t.Run("embedded ledger", func(t *testing.T) { cutOffTwoNodes(t, "a", "b", "c", "d", "e") })
	t.Run("external ledger", func(t *testing.T) { cutOffTwoNodes(t) })
}

func cutOffTwoNodes(t *testing.T, voters ...string) {
	withCluster(t, 5, nil, func(x *cluster) {
		a := x.start("a")
		a.Voters = func() []string { return voters }
		sound := []round.NodeName{"c", "d", "e"}
		for _, name := range sound {
			x.answerFor(name, nil)
		}
		x.markDown("a", true)
		x.markDown("b", true)
		a.RunLoops(a.trackNodes)
		x.ExpectAfter(never, "promise 10, a mark by a node that is cut off", func(s *rules.State) bool {
			return slices.ContainsFunc(s.Nodes, func(n round.Node) bool { return n.Down == slices.Contains(sound, n.Name) })
		})
	})
}

func TestANodeClearsTheMarkOfANeighbourOnceThatIsFit(t *testing.T) {
	withCluster(t, 5, nil, func(x *cluster) {
		a := x.start("a")
		a.Voters = func() []string { return []string{"a", "b", "c", "d", "e"} }
		b := a.neighbours(x.State())[0].Name
		x.answerFor(b, &api.Health{Problem: "its disk hangs"})
		x.markDown(b, true)
		a.RunLoops(a.trackNodes)
		pass(never)
		wasDown := isDown(b)(x.State())
		x.answerFor(b, &api.Health{})
		pass(quietProbeEvery)
		if !wasDown || isDown(b)(x.State()) {
			t.Errorf("it was down while unfit: %t; it is down though fit: %t", wasDown, isDown(b)(x.State()))
		}
	})
}

func TestANodeHearsWhomItsFitNeighboursFindSlow(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.start("a")
		var heard []round.NodeName
		a.Heard = func(_ round.NodeName, h *api.Health) { heard = append(heard, h.FindsSlow...) }
		x.answerFor("b", &api.Health{FindsSlow: []round.NodeName{"c"}})
		x.answerFor("c", &api.Health{FindsSlow: []round.NodeName{"b"}, Problem: "its disk hangs"})
		a.probe(x.Context(), a.neighbours(x.State()))
		if !slices.Equal(heard, []round.NodeName{"c"}) {
			t.Errorf("it heard of %v", heard)
		}
	})
}

func TestANodeHearsThatANeighbourIsStarvedThoughThatHasLostTouch(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a, heard := x.start("a"), map[round.NodeName]time.Duration{}
		a.Heard = func(from round.NodeName, h *api.Health) { heard[from] = h.Starvation }
		x.answerFor("b", &api.Health{})
		x.answerFor("c", &api.Health{Starvation: time.Second, Problem: "it cannot reach a majority of the ledger"})
		a.probe(x.Context(), a.neighbours(x.State()))
		if heard["b"] != 0 || heard["c"] != time.Second {
			t.Errorf("it heard %v", heard)
		}
	})
}

func TestEveryNodeThatIsUpHasThreeWatchers(t *testing.T) {
	state := new(rules.State)
	for i := range 9 {
		state.Nodes = append(state.Nodes, round.Node{Name: round.NodeName(rune('a' + i)), Down: i%4 == 0})
	}
	neighboursOf := func(self round.Node) []round.Node {
		return New(Config{View: &view.View{Self: self}}).neighbours(state)
	}
	watched := map[round.NodeName]int{}
	for _, self := range state.Nodes {
		neighbours := neighboursOf(self)
		if len(neighbours) != watchers || slices.ContainsFunc(neighbours, func(n round.Node) bool { return n.Down }) {
			t.Errorf("%s watches %v", self.Name, neighbours)
		}
		for _, neighbour := range neighbours {
			if !self.Down {
				watched[neighbour.Name]++
			}
		}
	}
	if len(watched) != 6 || slices.Min(slices.Collect(maps.Values(watched))) != watchers {
		t.Errorf("promise 10, that a dead node is noticed: the nodes have so many watchers: %v", watched)
	}
	if watches := neighboursOf(round.Node{Name: "removed"}); watches != nil {
		t.Errorf("a node that is not on the list watches %v", watches)
	}
}

// startModel gives a node an added model, whose ledger shares its line.
func (n *node) startModel() (*Controller, *ledger.Ledger) {
	first := kits.Policy(n.x.Genesis)
	first.Model = "cards"
	l := n.View.Ledger.ForModel(first, n.Log)
	go l.Run(n.x.Context())
	v := view.New(n.View.Self, l, n.Log)
	v.FirstModel = n.View
	must.Do(v.Join(n.x.Context(), func(*rules.State) {}))
	return New(Config{View: v, Peers: n, Witness: n.Witness, Log: n.Log}), l
}

func TestAnAddedModelCopiesTheMarksAndProbesNobody(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		b := x.start("b")
		model, modelsLedger := b.startModel()
		var probes atomic.Int64
		x.answers.Store(round.NodeName("c"), func() *api.Health { probes.Add(1); return nil })
		b.RunLoops(model.trackNodes)
		b.Line.Writes.Store(0)
		cards := &nodetest.Cluster{T: x.T, Ledger: modelsLedger}

		x.markDown("c", true)
		cards.ExpectAfter(stepTurns.Length, "the mark in the added model", isDown("c"))
		x.markDown("c", false)
		cards.ExpectAfter(stepTurns.Length, "its end", func(s *rules.State) bool { return !isDown("c")(s) })
		b.ExpectWrites(2, "two changes")

		b.Line.IsFull.Store(true)
		x.markDown("c", true)
		pass(stepTurns.Length)
		b.Line.IsFull.Store(false)
		cards.ExpectAfter(2*timing.Retry+stepTurns.Length, "the mark after a failed write", isDown("c"))
		if probes.Load() > 0 {
			t.Error("an added model sends probes")
		}
	})
}
