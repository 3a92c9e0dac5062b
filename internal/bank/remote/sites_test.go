package remote

import (
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

type distant struct {
	Node
	roundTrip time.Duration
	isSilent  bool
}

func (d distant) RoundTrip() time.Duration { return d.roundTrip }
func (d distant) Suspect() bool            { return d.isSilent }

// inThreeSites has two nodes in each of the zones a, b and c, which are so many milliseconds away.
func inThreeSites(ms ...time.Duration) *Cluster {
	c := scripted(nil)
	for i, name := range []round.NodeName{"a1", "a2", "b1", "b2", "c1", "c2"} {
		c.nodes.learn([]api.Address{{Name: name, URL: "https://" + string(name), Zone: string(name[:1])}})
		c.nodes.byName[name].conn = distant{roundTrip: ms[i/2] * time.Millisecond}
	}
	return c
}

func TestAfterOneNodeFailsTheNextIsInAnotherSite(t *testing.T) {
	c := inThreeSites(1, 1, 1)
	var asked []round.NodeName
	for name := range c.nodes.healthyFirst([]round.NodeName{"a1", "a2", "b1", "b2"}) {
		asked = append(asked, name)
		c.nodes.avoid(time.Hour, "a1")
	}
	if !slices.Equal(asked, []round.NodeName{"a1", "b1", "b2", "a2"}) {
		t.Errorf("the bank asked %v", asked)
	}
}

func TestANodeThatWasOnlyLateComesBeforeOneThatIsSilent(t *testing.T) {
	c := inThreeSites(1, 1, 1)
	c.nodes.byName["a1"].conn = distant{isSilent: true}
	c.nodes.avoid(time.Hour, "b1", "c1")
	if asked := slices.Collect(c.nodes.healthyFirst([]round.NodeName{"a1", "b1", "c1"})); asked[2] != "a1" {
		t.Errorf("the bank asks %v", asked)
	}
}

func TestABankUsesASiteThatIsMuchNearer(t *testing.T) {
	info := &api.RoundInfo{PieceReplicas: []round.ReplicaSet{{"a1", "b1", "c1"}}}
	for _, c := range []struct {
		ms         []time.Duration
		isDownload bool
		want       round.NodeName
	}{
		{[]time.Duration{60, 30, 30}, false, "a1"},
		{[]time.Duration{150, 80, 10}, false, "b1"}, // The standby takes no pieces.
		{[]time.Duration{150, 80, 10}, true, "c1"},
	} {
		transfer := inThreeSites(c.ms...).newTransfer(info, nil)
		slices.Sort(transfer.nodes.order)
		transfer.isDownload = c.isDownload
		if r, _ := transfer.schedule([]int{0}, window{1, 1}).next(info.PieceReplicas); r.node != c.want {
			t.Errorf("%+v: the bank uses %s", c, r.node)
		}
	}
}

func TestASingleShardGoesToTheReplicaThatTheBankHasJustCalled(t *testing.T) {
	info := &api.RoundInfo{PieceReplicas: []round.ReplicaSet{{"a1", "b1", "c1"}}}
	for _, called := range info.PieceReplicas[0].Active() {
		transfer := inThreeSites(1, 1, 1).newTransfer(info, nil)
		transfer.firstReplica = 0
		transfer.nodes.prefer(func(name round.NodeName) bool { return name == called || name == "c1" })
		if r, _ := transfer.schedule([]int{0}, window{1, 1}).next(info.PieceReplicas); r.node != called {
			t.Errorf("after %s and the standby, the bank uses %s", called, r.node)
		}
	}
}
