package control

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// failIf has a node's trials find those slow whose names are in a text.
func (n *node) failIf(slow func() string) {
	n.Failing = func(_ context.Context, nodes []round.Node) []round.Node {
		isQuick := func(n round.Node) bool { return !strings.Contains(slow(), string(n.Name)) }
		return slices.DeleteFunc(slices.Clone(nodes), isQuick)
	}
}

// awaitStandby closes the round, and has all the replicas report their results but the first shard's standby.
func (x *cluster) awaitStandby() round.NodeName {
	x.Receive(0)
	x.Forge(func(r *round.Round) { r.ResultReplicas = slices.Repeat(r.ResultReplicas[:1], 2) })
	x.Step()
	replicas := x.State().Current().ResultReplicas[0]
	for _, name := range replicas.Active() {
		n, _ := x.nodes.Load(name)
		n.(*node).RunLoops(n.(*node).Witness.Run)
		n.(*node).StoreResults(nil, 0, 1)
	}
	return replicas.Standby()
}

func TestALaggardsZoneSitsOutIfItIsSlowTooAndUntilItIsQuickAgain(t *testing.T) {
	for _, isSiteSlow := range []bool{false, true} {
		withCluster(t, 6, nil, func(c *cluster) {
			x, slow := &watching{cluster: c}, new(atomic.Value)
			var all []*node
			for _, record := range x.State().Nodes {
				n := x.prepare(record.Name, blobstest.New())
				n.View.Self.Zone = zoneOf(record.Name)
				n.failIf(func() string { return slow.Load().(string) })
				all = append(all, n.join())
			}
			late := x.awaitStandby()
			out := marked(x.State(), func(n round.Node) bool { return n.Name == late || isSiteSlow && n.Zone == zoneOf(late) })
			slow.Store(out)
			for _, n := range all {
				n.RunLoops(n.trackNodes, n.setLaggardsAside)
			}
			x.expect(timing.DiskSync, "", "")
			x.expect(2*timing.DiskSync, out, "")
			x.Abandon()
			x.expect(time.Minute, out, "")
			slow.Store("")
			x.expect(2*quietProbeEvery, "", "")
		})
	}
}

func TestWhatAReplicaLosesInManyShortWaitsAddsUp(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		for _, record := range x.State().Nodes {
			x.start(record.Name)
		}
		x.awaitStandby()
		pass(time.Second)
		var w wait
		waitFor := func(looks int) (lost time.Duration) {
			s := x.State().Copy()
			s.HeadRevision = w.head + 1
			for range looks {
				w.note(s, 0)
				pass(timing.Retry)
			}
			return w.note(s, 0)
		}
		if waitFor(2); waitFor(2) != 4*timing.Retry {
			t.Errorf("two waits of %v have cost %v", 2*timing.Retry, w.lost)
		}
		w.note(&rules.State{}, 0)
		if pass(2 * forgivenAfter); waitFor(2) != 2*timing.Retry {
			t.Errorf("after a long time without one, a wait has cost %v", w.lost)
		}
	})
}

func TestASlowNodesAnswersDoNotLengthenItsOwnAllowance(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.start("a")
		usual := a.patience()
		a.lags.note("b", time.Second/2)
		if a.patience("b") != usual || a.patience("c") != usual+lagFactor*time.Second/2 {
			t.Errorf("b has %v, and c has %v", a.patience("b"), a.patience("c"))
		}
	})
}
