package witness

import (
	"context"
	"errors"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A signer must hear every node that answers in time. These are the attacks on one that does not wait for the last.
// In each, the liar is a receipt's third witness, and the slowest node is the only one that can tell of the receipt.

// collectAll has each node that runs collect the others' depositions, as it does after its start.
func (x *cluster) collectAll() {
	for _, n := range x.nodes.Range {
		<-n.(*node).greet(x.Context()).done
		n.(*node).collectOnce(x.Context())
	}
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

// expectNoVoucher has the liar delete the receipts, and close the round with another bank's.
func (n *node) expectNoVoucher(slowest *node) (stop func()) {
	n.x.Helper()
	n.x.DeleteReceipts()
	n.Peers = slowPeer{n, slowest.self}
	n.x.Receive(1)
	n.x.Step()
	stop = n.RunLoops(n.report)
	n.StoreResults(nil, 0, 1)
	n.x.ExpectAfter(never, noDroppedReceipt+", a voucher", n.vouches)
	return stop
}

func TestASignerHearsTheLastWitnessOfAReceiptThatAnotherHasLostWithItsDisk(t *testing.T) {
	withFive(t, func(x *cluster, a, b, c, _ *node) {
		x.collectAll()
		x.Receive(0)
		must.Do(errors.Join(b.confirm("bank-0"), c.confirm("bank-0")))
		x.DeleteReceipts()
		x.prepare(c.self, blobstest.New()).join()
		a.expectNoVoucher(b)
	})
}

// One process of c confirms the receipt to the bank, and the other answers the signer.
func TestASignerHearsTheLastWitnessOfAReceiptWhileAnotherRunsTwice(t *testing.T) {
	withFive(t, func(x *cluster, a, b, c, _ *node) {
		x.prepare(c.self, blobstest.New()).join()
		x.collectAll()
		x.Receive(0)
		must.Do(errors.Join(b.confirm("bank-0"), c.confirm("bank-0")))
		a.expectNoVoucher(b)
	})
}

// c crashes before it has noted the signer's question, and so can still become a witness. No disk is lost.
func TestASignerHearsTheOnlyWitnessOfAReceiptThatAnotherConfirmsAfterACrash(t *testing.T) {
	withFive(t, func(x *cluster, a, b, c, _ *node) {
		x.collectAll()
		x.Receive(0)
		must.Do(b.confirm("bank-0"))
		a.expectNoVoucher(b)()
		x.nodes.Delete(a.self)
		x.Forge(func(r *round.Round) { r.Phase = round.Open })
		x.Receive(0)
		if err := c.restart().confirm("bank-0"); err != nil {
			t.Errorf("the test does not show that the bank could get its receipt: %v", err)
		}
	})
}
