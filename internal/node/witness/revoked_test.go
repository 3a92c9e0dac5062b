package witness

import (
	"errors"
	"fmt"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Bug 275. In each test one node lies, one is out of reach, and an operator revokes an honest one in mid-round.

// expectNoLateReceipt has the first gatherer lie, and the second revoked once the signer has vouched.
// The signer says no more, and the liar still has its voucher.
func (x largeCluster) expectNoLateReceipt() {
	x.Helper()
	x.closeWith(x.gatherers[1])
	s := x.State()
	statement := must.Get(s.CheckedStatement(s.Current()))
	x.gatherers[0].clearances.set(api.Clearance{Round: 1, Statement: statement, Orders: s.Position()})
	x.ExpectAfter(0, "the voucher", x.signer.vouches)
	pass(timing.ProbeTimeout) // for its last question to end
	x.Forge(func(r *round.Round) { r.Phase = round.Open })
	x.Order(policy.Instruction{Revoke: new(round.RevocationOfNode(x.gatherers[1].self))})
	x.Receive(0)
	if x.bystander.confirm("bank-0") == nil {
		x.Error(noDroppedReceipt + ": a node confirms one that the signed list lacks")
	}
}

func TestAVoucherBindsTheWitnessesAfterItsGathererIsRevoked(t *testing.T) {
	if knownbug.Stands(t, "bug 275", "confirms one that the signed list lacks") {
		return
	}
	withLargeCluster(t, largeCluster.expectNoLateReceipt)
}

func TestInventedNodesMakeNoSmallClusterUseGatherers(t *testing.T) {
	withNodesThatHaveMet(t, mostAskedByAll, func(x largeCluster) {
		x.forgeNodes(func(nodes []round.Node) []round.Node {
			for i := range mostAskedByAll {
				nodes = append(nodes, round.Node{Name: round.NodeName(fmt.Sprintf("z-%02d", i)), Down: true})
			}
			return nodes
		})
		x.expectNoLateReceipt()
	})
}

// The receipt's third witness is the liar.
func TestAReceiptOutlastsTheRevocationOfOneWitnessWhileAnotherIsAway(t *testing.T) {
	if knownbug.Stands(t, "bug 275", "vouches for a list without it") {
		return
	}
	withNodesThatHaveMet(t, 9, func(x largeCluster) {
		revoked, away := x.gatherers[0], x.gatherers[1]
		x.Receive(0)
		must.Do(errors.Join(revoked.confirm("bank-0"), away.confirm("bank-0")))
		x.DeleteReceipts()
		x.Order(policy.Instruction{Revoke: new(round.RevocationOfNode(revoked.self))})
		x.without([]*node{away}, func() {
			x.closeWith()
			if pass(never); x.signer.vouches(x.State()) {
				t.Error(noDroppedReceipt + ": a node vouches for a list without it")
			}
		})
	})
}
