package witness

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// collectAll has each node that runs collect the others' depositions, as it does after its start.
func (x *cluster) collectAll() {
	for _, n := range x.nodes.Range {
		<-n.(*node).greet(x.Context()).done
		n.(*node).collectOnce(x.Context())
	}
}

func (n *node) expectVoucherAfter(want time.Duration, what string, silent ...round.NodeName) {
	n.x.Helper()
	n.Peers = distantPeers{n, silent}
	n.x.Receive(0)
	n.x.Step()
	n.RunLoops(n.report)
	n.StoreResults(nil, 0, 1)
	n.x.ExpectAfter(want, what, n.vouches)
}

func TestASignerWaitsForTheLastNodeOnlyIfThatMayKnowMore(t *testing.T) {
	type names = []round.NodeName
	for what, c := range map[string]struct {
		before func(x *cluster, a, c *node) (signer *node)
		silent names
		want   time.Duration
	}{
		"one is silent":  {nil, names{"b"}, roundTrip},
		"two are silent": {nil, names{"b", "c"}, timing.ProbeTimeout},
		"another has just started": {
			func(_ *cluster, a, c *node) *node { c.restart(); return a }, names{"b"}, timing.ProbeTimeout,
		},
		"the signer has just started": {
			func(x *cluster, a, _ *node) *node { a = a.restart(); <-a.greet(x.Context()).done; return a },
			names{"b"}, timing.ProbeTimeout,
		},
		"another has started, and collected": {
			func(x *cluster, a, c *node) *node { c.restart(); x.collectAll(); return a }, names{"b"}, roundTrip,
		},
		"another is in doubt": {
			func(x *cluster, a, c *node) *node {
				must.Do(c.saveAcquaintances())
				c.rot(acquaintancesFile)
				x.collectAll()
				return a
			},
			names{"b"}, timing.ProbeTimeout,
		},
		"the ledger lists a stranger": {
			func(x *cluster, a, _ *node) *node {
				x.forgeNodes(func(all []round.Node) []round.Node { return append(all, round.Node{Name: "f"}) })
				return a
			},
			names{"b"}, timing.ProbeTimeout,
		},
	} {
		withFive(t, func(x *cluster, a, _, other, _ *node) {
			x.collectAll()
			if c.before != nil {
				a = c.before(x, a, other)
			}
			a.expectVoucherAfter(c.want, what, c.silent...)
		})
	}
}

func TestOfThreeNodesASignerSkipsNone(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a, _, _ := x.start("a"), x.start("b"), x.start("c")
		x.collectAll()
		a.expectVoucherAfter(timing.ProbeTimeout, "the voucher", "b")
	})
}

// If it were noted at once, a second node could be skipped beside it at the next close.
func TestASkippedNodeIsLostOnlyAfterItsWholeTime(t *testing.T) {
	withFive(t, func(x *cluster, a, _, _, _ *node) {
		x.collectAll()
		a.expectVoucherAfter(roundTrip, "the voucher", "b")
		if a.roll(nil, nil)["b"].IsLost {
			t.Error("the node that was skipped is noted as lost")
		}
		pass(timing.ProbeTimeout)
		if !a.roll(nil, nil)["b"].IsLost {
			t.Error("the question did not go on")
		}
	})
}

// The liar is the third witness, and the slowest node is the only one that still knows of the receipt.
func TestASignerHearsTheLastWitnessOfAReceiptThatAnotherHasLostWithItsDisk(t *testing.T) {
	withFive(t, func(x *cluster, a, b, c, _ *node) {
		x.collectAll()
		x.Receive(0)
		must.Do(errors.Join(b.confirm("bank-0"), c.confirm("bank-0")))
		x.DeleteReceipts()
		x.prepare(c.self, blobstest.New()).join()
		a.Peers = slowPeer{a, b.self}
		x.Receive(1)
		x.Step()
		a.RunLoops(a.report)
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(never, noDroppedReceipt+", a voucher", a.vouches)
	})
}

func TestAnOverrideHasTheNodesCollectDepositionsAgain(t *testing.T) {
	withFive(t, func(x *cluster, a, _, _, _ *node) {
		x.collectAll()
		x.resume(10)
		if names := a.depositions.collected(x.State()); len(names) > 0 {
			t.Errorf("the word of %v still counts, although they may have needed only two witnesses since", names)
		}
		x.collectAll()
		if names := a.depositions.collected(x.State()); len(names) != 4 {
			t.Errorf("only %v were asked again", names)
		}
	})
}

// slowPeer has one node answer late, but in time.
type slowPeer struct {
	Peers
	name round.NodeName
}

func (p slowPeer) Testimony(ctx context.Context, of round.Node, q *api.Inquiry) (*api.Testimony, error) {
	if of.Name == p.name {
		clock.Sleep(ctx, timing.ProbeTimeout/2)
	}
	return p.Peers.Testimony(ctx, of, q)
}
