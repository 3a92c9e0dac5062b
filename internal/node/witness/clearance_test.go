package witness

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

type countedPeers struct {
	Peers
	calls atomic.Int64
}

func (p *countedPeers) Testimony(ctx context.Context, of round.Node, q *api.Inquiry) (*api.Testimony, error) {
	p.calls.Add(1)
	return p.Peers.Testimony(ctx, of, q)
}

// largeCluster has nodes that have met. None looks at the ledger until a test runs its loops.
type largeCluster struct {
	*cluster
	gatherers [round.Replicas]*node
	// signer has the other shard, and bystander has none.
	signer, bystander *node
	calls             *atomic.Int64 // the signer's
}

func withLargeCluster(t *testing.T, test func(x largeCluster)) {
	withNodesThatHaveMet(t, mostAskedByAll+2, test)
}

func withNodesThatHaveMet(t *testing.T, count int, test func(x largeCluster)) {
	withCluster(t, count, nil, func(c *cluster) {
		x, r, nodes := largeCluster{cluster: c}, c.State().Current(), map[round.NodeName]*node{}
		for _, record := range x.Genesis.Nodes {
			nodes[record.Name] = x.start(record.Name)
			if len(r.ShardsOf(record.Name)) == 0 {
				x.bystander = nodes[record.Name]
			}
		}
		for _, n := range nodes {
			<-n.greet(x.Context()).done
		}
		for i, name := range r.ResultReplicas[0] {
			x.gatherers[i] = nodes[name]
		}
		x.signer = nodes[r.ResultReplicas[1][0]]
		counted := &countedPeers{Peers: x.signer.Peers}
		x.signer.Peers, x.calls = counted, &counted.calls
		test(x)
	})
}

// closeWith closes the round, and has the signer and some other nodes look at it.
func (x largeCluster) closeWith(others ...*node) {
	x.Receive(1)
	x.Step()
	for _, n := range append(slices.Clip(others), x.signer) {
		n.RunLoops(n.report)
	}
	x.signer.StoreResults(nil, 1)
}

func TestInALargeClusterASignerAsksOnlyTheGatherersAndWaitsForTwo(t *testing.T) {
	withLargeCluster(t, func(x largeCluster) {
		x.closeWith(x.gatherers[1:]...)
		x.ExpectAfter(0, "the voucher", x.signer.vouches)
		if pass(never); x.calls.Load() != round.Replicas {
			t.Errorf("the signer has made %d calls", x.calls.Load())
		}
		// The bystander has heard only from the gatherers, and that must bind it.
		x.Forge(func(r *round.Round) { r.Phase = round.Open })
		x.Receive(0)
		if x.bystander.confirm("bank-0") == nil {
			t.Error(noDroppedReceipt + ": a node confirms one that the signed list lacks")
		}
	})
}

func TestOneGatherersWordClearsNobody(t *testing.T) {
	withLargeCluster(t, func(x largeCluster) {
		x.Receive(0)
		must.Do(x.bystander.confirm("bank-0"))
		x.DeleteReceipts()
		x.closeWith(x.gatherers[1:]...)
		s := x.State()
		statement := must.Get(s.CheckedStatement(s.Current()))
		x.gatherers[0].clearances.set(api.Clearance{Round: 1, Statement: statement, Orders: s.Position()})
		x.ExpectAfter(never, noDroppedReceipt+", a voucher", x.signer.vouches)
		x.signer.expectObjection("has seen the receipt of bank-0")
	})
}

func TestAClearanceServesOnlyItsOwnStatementAndOrders(t *testing.T) {
	for _, change := range []func(*api.Clearance){
		func(c *api.Clearance) { c.Statement[0]++ }, func(c *api.Clearance) { c.Orders.Count++ },
		func(c *api.Clearance) { c.Round++ },
	} {
		withLargeCluster(t, func(x largeCluster) {
			x.closeWith()
			s := x.State()
			other := api.Clearance{Round: 1, Statement: must.Get(s.CheckedStatement(s.Current())), Orders: s.Position()}
			change(&other)
			for _, n := range x.gatherers {
				n.clearances.set(other)
			}
			x.ExpectAfter(0, "the voucher", x.signer.vouches)
			if x.calls.Load() <= mostAskedByAll {
				t.Errorf("%s: it has signed on a clearance for something else, after %d calls", noForgery, x.calls.Load())
			}
		})
	}
}

func TestASignerAsksEveryNodeIfTwoGatherersFail(t *testing.T) {
	withLargeCluster(t, func(x largeCluster) {
		x.closeWith(x.gatherers[0])
		x.ExpectAfter(clearanceTries*clearanceHold, "the voucher", x.signer.vouches)
	})
}

// Nobody is down or slow here. The liar gives the group to nodes that have not followed it, and says that it is empty.
func TestANodeThatIsGivenAGroupVouchesForNoRoundWithoutAConfirmedReceipt(t *testing.T) {
	for _, isConfirmed := range []bool{false, true} {
		withCluster(t, 6, twoGroups, func(x *cluster) {
			groups := x.State().Current().Groups
			a, b := x.start(groups[0][0][0]), x.start(groups[1][0][0])
			x.Receive(0)
			if isConfirmed {
				must.Do(a.confirm("bank-0"))
			}
			x.DeleteReceipts()
			x.Receive(1)
			x.Forge(func(r *round.Round) { r.Groups = [][]round.ReplicaSet{groups[1], groups[1]} })
			x.Step()
			for group := range groups {
				x.Commit(func(s *rules.State) (*rules.Change, error) {
					return s.Summarize(round.GroupID{Round: 1, Group: group}, true), nil
				})
			}
			pass(time.Second)
			b.RunLoops(b.report)
			b.StoreResults(nil, x.State().Current().ShardsOf(b.self)...)
			if !isConfirmed {
				x.ExpectAfter(0, "the voucher", b.vouches)
				return
			}
			x.ExpectAfter(never, noDroppedReceipt+", a voucher", b.vouches)
			b.expectObjection("has seen the receipt of bank-0")
		})
	}
}
