package witness

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// withFive has five nodes that have met. Node e is the liar: it answers, and says that it has seen nothing.
// No node looks at the ledger unless the test has it confirm or report, so the liar decides who sees what.
func withFive(t *testing.T, test func(x *cluster, a, b, c, d *node)) {
	withCluster(t, 5, nil, func(x *cluster) {
		var nodes []*node
		for _, record := range x.Genesis.Nodes {
			nodes = append(nodes, x.start(record.Name))
		}
		for _, n := range nodes {
			<-n.greet(x.Context()).done
		}
		for _, n := range nodes {
			must.Do(n.saveAcquaintances())
		}
		test(x, nodes[0], nodes[1], nodes[2], nodes[3])
	})
}

// without has some nodes out of reach for a while.
func (x *cluster) without(nodes []*node, meanwhile func()) {
	for _, n := range nodes {
		x.nodes.Delete(n.self)
	}
	meanwhile()
	for _, n := range nodes {
		x.nodes.Store(n.self, n)
	}
}

func (n *node) vouchAndStop() {
	n.x.Helper()
	defer n.RunLoops(n.report)()
	n.StoreResults(nil, 0, 1)
	n.x.ExpectAfter(0, "the voucher", n.vouches)
}

func (n *node) expectWitnesses(want int, when string) {
	n.x.Helper()
	if got := n.Witnesses(); got != want {
		n.x.Errorf("%s, %s asks for %d witnesses, want %d", when, n.self, got, want)
	}
}

func TestOnlyOrdersLowerTheNumberOfWitnesses(t *testing.T) {
	withFive(t, func(x *cluster, a, b, c, d *node) {
		a.expectWitnesses(3, "with five nodes")
		x.forgeNodes(func(nodes []round.Node) []round.Node { return nodes[:2] })
		x.forgeRestore(100)
		x.without([]*node{b, c, d}, func() {
			a = a.restart()
			<-a.greet(x.Context()).done
			a.expectWitnesses(3, "with a forged list, a forged restore and three nodes silent")
		})
		x.Order(policy.Instruction{Revoke: new(round.RevocationOfNode("e"))})
		a.expectWitnesses(3, "with one of five revoked")
		x.revoke(d)
		a.expectWitnesses(2, "with two of five revoked")
	})
}

func TestTwoOfFiveGoOnAfterAnOverride(t *testing.T) {
	withFive(t, func(x *cluster, a, b, c, d *node) {
		x.without([]*node{b, c, d}, func() {
			a = a.restart()
			<-a.greet(x.Context()).done
			a.RestoredAt = func() (round.Number, error) { return 10, nil }
			a.expectWitnesses(2, "while the operator has yet to resume")
			x.resume(10)
			a.expectWitnesses(2, "after that")
			x.Receive(0)
			x.Step()
			a.vouchAndStop()
		})
		a.survey(x.Context(), a.toAsk(), api.Lists{}, round.Position{})
		x.without([]*node{b, c}, func() {
			a.survey(x.Context(), a.toAsk(), api.Lists{}, round.Position{})
			a.expectWitnesses(3, "once the others have been back")
		})
	})
}

// Bug 13. It is the signer that is cut off, with the liar, from all three witnesses.
func TestOfFiveANodeThatHearsOnlyTheLiarSignsNothing(t *testing.T) {
	withFive(t, func(x *cluster, a, b, c, d *node) {
		x.Receive(0)
		must.Do(errors.Join(a.confirm("bank-0"), b.confirm("bank-0"), c.confirm("bank-0")))
		x.DeleteReceipts()
		x.Receive(1)
		x.Step()
		x.without([]*node{a, b, c}, func() {
			d.RunLoops(d.report)
			d.StoreResults(nil, 0, 1)
			x.ExpectAfter(never, noDroppedReceipt+", a voucher", d.vouches)
			must.Do(d.Objection())
		})
		x.ExpectAfter(never, noDroppedReceipt+", a voucher once it hears them", d.vouches)
		d.expectObjection("a says that it has seen the receipt of bank-0")
	})
}

func TestOfFiveThreeSignWithoutTheOtherTwo(t *testing.T) {
	withFive(t, func(x *cluster, a, b, c, d *node) {
		x.Receive(0)
		x.Step()
		x.without([]*node{b, c}, a.vouchAndStop)
		x.without([]*node{a, b, c}, func() {
			d.RunLoops(d.report)
			d.StoreResults(nil, 0, 1)
			pass(never)
		})
		if pass(timing.Retry); !d.vouches(x.State()) {
			t.Error("promise 10: a node that heard too few does not ask again")
		}
	})
}

// Bug 14. Node d misses the close, and a, which has vouched, is down by the time that d is back.
func TestOfFiveOneNodeAtMostConfirmsALateReceiptOrSignsAnotherClose(t *testing.T) {
	for name, meanwhile := range map[string]func(*node) *node{
		"the others run on":   func(n *node) *node { return n },
		"they restart":        func(n *node) *node { defer n.RunLoops(n.keepHeard)(); pass(never); return n.restart() },
		"the liar stops them": func(n *node) *node { n.leave(); return n.restart() },
	} {
		t.Run(name, func(t *testing.T) {
			withFive(t, func(x *cluster, a, b, c, d *node) {
				x.Receive(0)
				x.Step()
				x.without([]*node{d}, a.vouchAndStop)
				x.nodes.Delete(a.self)
				x.Forge(func(r *round.Round) { r.Phase = round.Open })
				x.Receive(1)
				x.start("e") // It forgets what it has heard.
				b, c = meanwhile(b), meanwhile(c)
				if b.confirm("bank-1") == nil || c.confirm("bank-1") == nil || d.Witnesses() < 3 {
					t.Error("promise 7: with d and the liar, enough confirm a receipt in a round that a has vouched for")
				}
				x.Step()
				d.RunLoops(d.report)
				d.StoreResults(nil, 0, 1)
				x.ExpectAfter(never, noForgery+", a voucher for a second close", d.vouches)
				d.expectObjection("b says that it has heard from a of another close")
			})
		})
	}
}

// The liar tells only b, so that it is b which holds the round up.
func TestHearsayEndsWithTheRevocationOfItsSource(t *testing.T) {
	withFive(t, func(x *cluster, a, b, _, _ *node) {
		must.Get(b.Testify("e", &api.Inquiry{Word: api.Word{Commitment: api.Commitment{Lists: api.Lists{Round: 99}}}}))
		x.Receive(0)
		x.Step()
		a.RunLoops(a.Run)
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(never, "a voucher", a.vouches)
		a.expectObjection("b says that it has heard from e")
		x.Order(policy.Instruction{Revoke: new(round.RevocationOfNode("e"))})
		if pass(2 * greetAgainAfter); !a.vouches(x.State()) {
			t.Errorf("promise 10: the round still waits: %v", a.Objection())
		}
	})
}

func TestANodeFindsThoseInItsKitThatAForgerHidesFromTheStart(t *testing.T) {
	withCluster(t, 5, nil, func(x *cluster) {
		a := x.start("a")
		x.Receive(0)
		must.Do(a.confirm("bank-0"))
		x.DeleteReceipts()
		x.forgeNodes(withoutTheFirst)
		x.start("c")
		x.start("d")
		b := x.start("b")
		b.Orders.KitNodes = x.Genesis.Nodes
		b.RunLoops(b.keepInTouch)
		pass(greetAgainAfter)
		if !slices.ContainsFunc(b.toAsk(), func(n round.Node) bool { return n.Name == "a" }) {
			t.Errorf("b would ask only %v", b.toAsk())
		}
	})
}

// Bug 135. Node b runs all along, and the liar keeps the order out of what it shows b.
func TestOfFiveANodeThatIsToldOfAnOrderNamesNoKeyWithoutIt(t *testing.T) {
	withFive(t, func(x *cluster, a, _, _, _ *node) {
		namesKey := func(n *node) bool { _, err := n.OrdersForKey(x.Context(), n.View.FreshRounds); return err == nil }
		x.Order(suspension("bank-7"))
		orders := x.State().Orders
		x.hideOrders()
		for _, name := range []round.NodeName{"c", "d", "e"} {
			x.start(name) // as it was before the order
		}
		var b *node
		x.without([]*node{a}, func() {
			if b = x.start("b"); !namesKey(b) {
				t.Fatal("b waits anyway")
			}
		})
		a.SpreadOrder(x.Context())
		if x.nodes.Delete(a.self); namesKey(b) {
			t.Error("promise 10: b names the key without the order")
		}
		if x.file(orders); !namesKey(b) {
			t.Error("b still waits")
		}
	})
}

// Bug 135. The liar stops both honest witnesses of an order through their ledger, and has the others start again.
func TestOfFiveNoOrderIsHiddenByStoppingItsWitnesses(t *testing.T) {
	for name, hide := range map[string]func(*cluster){
		"it is deleted":  (*cluster).hideOrders,
		"it is replaced": func(x *cluster) { x.replaceOrders(suspension("bank-6")) },
	} {
		t.Run(name, func(t *testing.T) {
			withFive(t, func(x *cluster, a, b, c, d *node) {
				x.Receive(0)
				x.Step()
				x.Order(suspension("bank-7"))
				a.leave()
				b.leave()
				hide(x)
				x.start("e")
				d.restart()
				c = c.restart()
				x.Ledger = c.View.Ledger // The test's own reader holds to the first chain.
				if _, err := c.OrdersForKey(x.Context(), c.View.FreshRounds); !strings.Contains(fmt.Sprint(err), "heard from a of an order") {
					t.Errorf("promise 10: asked for the key, c says %v", err)
				}
				c.RunLoops(c.report)
				c.StoreResults(nil, 0, 1)
				x.ExpectAfter(never, "a voucher without the order", c.vouches)
				c.expectObjection("a says that it has an")
			})
		})
	}
}
