package witness

import (
	"errors"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/witness/decide"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// heal restarts a node with some notes damaged, and returns it once it has made up for them.
func (n *node) heal(files ...string) *node {
	n.x.Helper()
	for _, file := range files {
		n = n.rot(file)
	}
	if n.RunLoops(n.Run)(); n.isInDoubt() {
		n.x.Fatalf("%s is still in doubt", n.self)
	}
	return n
}

// The witnesses are the liar, a and b. Node b has healed by the time that a goes down.
func TestOfFiveAHealedWitnessStillKeepsOthersFromSigningWithoutItsReceipt(t *testing.T) {
	withFive(t, func(x *cluster, a, b, _, d *node) {
		x.Receive(0)
		must.Do(errors.Join(a.confirm("bank-0"), b.confirm("bank-0")))
		x.DeleteReceipts()
		b.heal(witnessFile).restart()
		x.nodes.Delete(a.self)
		x.Receive(1)
		x.Step()
		d.RunLoops(d.report)
		d.StoreResults(nil, 0, 1)
		x.ExpectAfter(never, noDroppedReceipt+", a voucher", d.vouches)
		d.expectObjection("b says that it has heard from a of the receipt of bank-0")
	})
}

// The notes of both honest witnesses are damaged, one after the other. No node is down.
func TestOfFiveTwoWitnessesThatHealInTurnLoseNoReceipt(t *testing.T) {
	for _, signer := range []round.NodeName{"a", "b", "d"} {
		withFive(t, func(x *cluster, a, b, _, d *node) {
			x.Receive(0)
			must.Do(errors.Join(a.confirm("bank-0"), b.confirm("bank-0")))
			x.DeleteReceipts()
			b = b.heal(witnessFile)
			a = a.heal(witnessFile)
			a.leave() // The liar has it hand over what it has now.
			n := map[round.NodeName]*node{"a": a.restart(), "b": b, "d": d}[signer]
			x.Receive(1)
			x.Step()
			n.RunLoops(n.report)
			n.StoreResults(nil, 0, 1)
			x.ExpectAfter(never, noDroppedReceipt+", a voucher", n.vouches)
			n.expectObjection("b says that it has heard from a of the receipt of bank-0")
		})
	}
}

func TestAReceiptThatALiarHasHandedOverHoldsUpOthersOnlyUntilItsRevocation(t *testing.T) {
	withFive(t, func(x *cluster, a, b, _, _ *node) {
		madeUp := decide.RoundSeen{Receipts: map[round.Bank]round.Hash{"bank-1": {1}}}
		x.start("e").memory.Rounds = map[round.Number]decide.RoundSeen{1: madeUp}
		b.heal(witnessFile)
		x.start("e") // It does not say so to anybody else.
		x.Receive(0)
		x.Step()
		a.RunLoops(a.Run)
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(never, "a voucher", a.vouches)
		x.Order(policy.Instruction{Revoke: new(round.RevocationOfNode("e"))})
		if pass(2 * greetAgainAfter); !a.vouches(x.State()) {
			t.Errorf("promise 10: the round still waits: %v", a.Objection())
		}
	})
}

// The restore is long past, and all five have met since. After a full stop, a is the first to start.
func TestInAClusterThatWasOnceRestoredANodeDoesNotHealWithoutAnAnswer(t *testing.T) {
	withFive(t, func(x *cluster, a, b, c, d *node) {
		x.resume(10)
		a.survey(x.Context(), a.toAsk(), api.Lists{}, round.Position{})
		must.Do(a.saveAcquaintances())
		x.without([]*node{b, c, d}, func() {
			a = a.rot(witnessFile).rot(acquaintancesFile)
			a.Orders.KitNodes = x.Genesis.Nodes
			a.RunLoops(a.Run)
			if pass(never); !a.isInDoubt() {
				t.Error("promise 10: it takes the liar's word for all that it had seen")
			}
			a.expectWitnesses(3, "while it does not know whom it has met")
		})
		if pass(2 * timing.SlowRetry); a.isInDoubt() {
			t.Error("promise 10: it does not heal")
		}
	})
}

// Node a alone was shown the close. After it has healed, the liar stops those that told it of its own voucher.
func TestALaterHandoverDoesNotMakeAHealedNodeForgetItsVoucher(t *testing.T) {
	withFive(t, func(x *cluster, a, b, c, d *node) {
		x.Receive(0)
		x.Step()
		x.without([]*node{d}, a.vouchAndStop)
		x.Forge(func(r *round.Round) { r.Phase = round.Open })
		x.Receive(1)
		x.start("e") // It forgets what it has heard.
		a = a.heal(witnessFile, commitmentFile)
		for _, n := range []*node{b, c} {
			n.leave()
			n.restart()
		}
		if a.confirm("bank-1") == nil {
			t.Error("promise 7: with d and the liar, it confirms a receipt in a round that it has vouched for")
		}
	})
}

// The kit of a names only the nodes that the cluster began with. It is cut off with the liar as a model is added.
func TestAnAddedModelCountsTheNodesThatTheFirstHasMet(t *testing.T) {
	withFive(t, func(x *cluster, a, b, c, d *node) {
		x.Receive(0)
		x.Step()
		x.without([]*node{b, c, d}, func() {
			added := x.prepare("a", blobstest.New())
			config := added.Config
			config.First, config.Orders.KitNodes = a.Service, x.Genesis.Nodes[:3]
			added.Service = New(config)
			added.join().RunLoops(added.report)
			added.StoreResults(nil, 0, 1)
			x.ExpectAfter(never, noDroppedReceipt+", a voucher on the liar's word alone", added.vouches)
			added.expectWitnesses(3, "in an added model")
		})
	})
}
