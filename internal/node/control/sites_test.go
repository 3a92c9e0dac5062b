package control

import (
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// startInThreeZones deals the nodes to the zones x, y and z, and starts node a, which is in the first.
func (x *cluster) startInThreeZones() *node {
	a := x.prepare("a", blobstest.New())
	a.View.Self.Zone = "x"
	a.join()
	x.Commit(func(s *rules.State) (*rules.Change, error) {
		change := s.MarkAll(s.Nodes, true)
		for i := range change.Head.Nodes {
			change.Head.Nodes[i].Zone, change.Head.Nodes[i].Down = string(rune('x'+i%3)), false
		}
		return change, nil
	})
	return a
}

// withSilentSite has nine nodes in three zones. Node a gets no answer from the zone of its first neighbour.
func withSilentSite(t *testing.T, othersAgree bool, test func(x *cluster, a *node, silent []round.NodeName)) {
	withCluster(t, 9, nil, func(x *cluster) {
		a := x.startInThreeZones()
		zone := slices.DeleteFunc(a.neighbours(x.State()), func(n round.Node) bool { return n.Zone == "x" })[0].Zone
		var silent []round.NodeName
		for _, n := range x.State().Nodes {
			if n.Zone == zone {
				silent = append(silent, n.Name)
				x.answerFor(n.Name, nil)
			} else if othersAgree {
				x.answerFor(n.Name, &api.Health{SilentZones: []string{zone}})
			}
		}
		a.RunLoops(a.trackNodes)
		pass(timing.ProbeTimeout)
		if got := a.View.SilentZones(); !slices.Equal(got, []string{zone}) {
			t.Errorf("the silent zones are %v, and not %s", got, zone)
		}
		test(x, a, silent)
	})
}

func countDown(s *rules.State) int { return len(s.Nodes) - len(s.UsableNodes()) }

func TestACutBetweenTwoOfThreeSitesMarksNobody(t *testing.T) {
	withSilentSite(t, false, func(x *cluster, _ *node, _ []round.NodeName) {
		x.ExpectAfter(never, "a mark that the third site would clear", func(s *rules.State) bool { return countDown(s) > 0 })
	})
}

func TestTheThirdSiteMarksAnyNodeThatDiesBesideACut(t *testing.T) {
	for _, dead := range []round.NodeName{"b", "c", "e", "f", "h", "i"} {
		withCluster(t, 9, nil, func(x *cluster) {
			a := x.startInThreeZones()
			for _, n := range x.State().Nodes {
				x.answerFor(n.Name, &api.Health{SilentZones: map[string][]string{"y": {"z"}, "z": {"y"}}[n.Zone]})
			}
			x.answerFor(dead, nil)
			a.RunLoops(a.trackNodes)
			if pass(2 * replaceAfter); !isDown(dead)(x.State()) || countDown(x.State()) != 1 {
				t.Errorf("%s is dead, and %d nodes are marked down", dead, countDown(x.State()))
			}
		})
	}
}

func TestASiteThatAnswersAgainIsShunnedUntilItIsFit(t *testing.T) {
	withSilentSite(t, true, func(x *cluster, a *node, silent []round.NodeName) {
		for _, problem := range []string{"it cannot reach a majority of the ledger", ""} {
			x.answerFor(silent[0], &api.Health{Problem: problem})
			pass(2 * quietProbeEvery)
			if zones := a.View.SilentZones(); (len(zones) > 0) != (problem != "") {
				t.Errorf("with the problem %q, banks are warned of the zones %v", problem, zones)
			}
		}
	})
}

func TestANodeDoesNotClearItsOwnMarkWithThoseOfItsSite(t *testing.T) {
	withSilentSite(t, true, func(x *cluster, a *node, _ []round.NodeName) {
		x.markDown("a", true)
		pass(timing.QuickRetry)
		mate, _ := x.State().Node("d")
		if marked := a.withItsSite(x.Context(), mate, false); len(marked) != 1 {
			t.Errorf("it would mark %v up", marked)
		}
	})
}

func TestASiteIsMarkedDownAndUpInOneStepEach(t *testing.T) {
	withSilentSite(t, true, func(x *cluster, _ *node, silent []round.NodeName) {
		go func() {
			for x.Context().Err() == nil {
				state, changed := x.Ledger.State()
				if down := countDown(state); down%len(silent) != 0 {
					t.Errorf("%d of the site's nodes are marked down, so shards may move to the others", down)
				}
				clock.Await(x.Context(), changed, nil, timing.Idle)
			}
		}()
		pass(replaceAfter)
		down := countDown(x.State())
		for _, name := range silent {
			x.answerFor(name, &api.Health{})
		}
		pass(2 * quietProbeEvery)
		if down != len(silent) || countDown(x.State()) != 0 {
			t.Errorf("%d nodes were marked down, and %d still are", down, countDown(x.State()))
		}
	})
}
