package witness

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/rules/rulestest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

func suspension(bank round.Bank) policy.Instruction {
	return policy.Instruction{Cap: &policy.CapChange{Bank: bank}}
}

// hideOrders deletes all the orders. No node of these tests puts any back by itself.
func (x *cluster) hideOrders() {
	must.Get(x.Store.Txn(x.Context(), nil, []ledger.Op{{Key: "sealedsum/v1/state/order/"}}))
	pass(time.Second)
}

// file writes the first orders of a chain.
func (x *cluster) file(orders []*policy.SignedOrder) {
	x.Commit(func(s *rules.State) (*rules.Change, error) {
		return &rules.Change{Head: &s.Head, Orders: orders, FirstOrder: 1}, nil
	})
	pass(2 * timing.SlowRetry)
}

func (n *node) speaksOfOrders() bool {
	_, err := n.FreshOrders(n.x.Context())
	return err == nil
}

// Bug 135. The liar lets the orders back one by one.
func TestANodeWithAnEmptyDiskWaitsForTheOrdersThatOthersShowIt(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		x.start("b")
		x.Order(suspension("bank-6"))
		x.Order(suspension("bank-7"))
		orders := x.State().Orders
		x.hideOrders()
		a := x.start("a")
		a.RunLoops(a.keepInTouch)
		for i := range orders {
			if pass(never); a.speaksOfOrders() {
				t.Fatalf("promise 10: the node names the key with %d orders of 2", i)
			}
			x.file(orders[:i+1])
		}
		if !a.speaksOfOrders() {
			t.Error("the node still waits")
		}
		a.ExpectLogged(1, "shows an order that the ledger lacks")
	})
}

// Bug 135. The liar opens round 2 as if the order had not been given. It lets that back once the round has closed.
func TestANodeWithAnEmptyDiskSignsForNoRoundThatLeavesOutAHiddenOrder(t *testing.T) {
	for _, isLeftOut := range []bool{true, false} {
		t.Run(fmt.Sprint("left out: ", isLeftOut), func(t *testing.T) {
			withCluster(t, 3, nil, func(x *cluster) {
				x.start("b")
				if isLeftOut {
					x.Order(policy.Instruction{Abandon: &policy.Abandonment{Round: 1, Reason: "a test"}})
					x.Order(suspension("bank-7"))
					x.Step()
				} else {
					x.Order(suspension("bank-6"))
					x.Order(suspension("bank-7"))
				}
				x.Receive(0)
				x.Step()
				x.Forge(func(r *round.Round) { r.Orders = 1 })
				orders := x.State().Orders
				x.hideOrders()
				x.file(orders[:1])
				a := x.start("a")
				a.RunLoops(a.report, a.keepInTouch)
				a.StoreResults(nil, 0, 1)
				x.ExpectAfter(never, "a voucher without the order", a.vouches)
				x.file(orders)
				if pass(never); a.vouches(x.State()) == isLeftOut {
					t.Errorf("with the order, it vouches: %v (%v)", isLeftOut, a.Objection())
				}
			})
		})
	}
}

// showing is a liar that shows an order to everybody.
type showing struct {
	Peers
	order *policy.SignedOrder
}

func (s showing) Testimony(context.Context, round.Node, *api.Inquiry) (*api.Testimony, error) {
	return &api.Testimony{NextOrder: s.order}, nil
}

func TestWhichShownOrdersAStartingNodeWaitsFor(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		sign := func(by string, tip policy.Tip) *policy.SignedOrder {
			return must.Get(tip.Sign(kits.Operator(by), time.Now(), suspension("bank-7")))
		}
		early := x.State().Tip()
		x.Order(policy.Instruction{Revoke: &round.Revocation{Role: "operator", Name: "eve"}})
		tip := x.State().Tip()
		for name, order := range map[string]*policy.SignedOrder{
			"one without a signature":   {Text: sign("ops", tip).Text},
			"one that breaks a rule":    must.Get(tip.Sign(kits.Operator("ops"), time.Now(), suspension("nobody"))),
			"a revoked operator's":      sign("eve", tip),
			"one whose place is taken":  sign("ops", early),
			"one that follows no order": sign("ops", policy.Tip{Position: round.Position{Count: 1 << 60}}),
		} {
			a := x.start("a")
			if a.Peers = (showing{a.Peers, order}); !a.speaksOfOrders() {
				t.Errorf("the node waits for %s", name)
			}
		}
		a := x.start("a")
		a.Peers = showing{a.Peers, sign("ops", tip)}
		if a.RunLoops(a.keepInTouch); a.speaksOfOrders() {
			t.Error("the node does not wait for the next order")
		}
		if x.Order(suspension("bank-6")); !a.speaksOfOrders() {
			t.Error("the node waits for an order that was never filed, though another has its place")
		}
	})
}

// A restore or an override may have given that order up, and the operator must be able to resume.
func TestANodeThatCannotReachTheLedgerKeepsNoneFromStarting(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		b := x.start("b")
		x.Order(suspension("bank-7"))
		b.Line.IsCut.Store(true)
		x.hideOrders()
		x.forgeRestore(100)
		pass(never)
		a := x.start("a")
		if a.RunLoops(a.keepInTouch); !a.speaksOfOrders() || a.Orders.Lacked() != nil {
			t.Error("the node waits for an order that nobody will put back")
		}
		if x.forgeRestore(0); a.speaksOfOrders() {
			t.Error("promise 10: a forged restore has made the node do without the order for good")
		}
	})
}

func (x *cluster) forgeRestore(first round.Number) {
	x.Commit(func(s *rules.State) (*rules.Change, error) {
		head := s.Head
		head.RestoredAt = first
		return &rules.Change{Head: &head}, nil
	})
}

// Bug 135. The liar keeps the ledger from the node that has the order.
func TestANodeWaitsForAnOrderThatIsShownByOneWithoutItsLedger(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		b := x.start("b")
		x.Order(suspension("bank-7"))
		b.Line.IsCut.Store(true)
		x.hideOrders()
		if pass(never); x.start("a").speaksOfOrders() {
			t.Error("promise 10: the node names the key without the order")
		}
	})
}

// Bug 135. c is the liar, and says that there is no order. b has it, and answers only now and then.
func TestANodeWithAnEmptyDiskWaitsUntilTwoOthersAnswer(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		b := x.start("b")
		x.Order(suspension("bank-7"))
		orders := x.State().Orders
		x.hideOrders()
		x.start("c")
		x.nodes.Delete(b.self)
		a := x.start("a")
		a.Orders.IsNew = func() bool { return true }
		a.RunLoops(a.keepInTouch)
		expectWait := func(why string) {
			t.Helper()
			if pass(never); a.speaksOfOrders() {
				t.Fatal("promise 10: a node with an empty disk names the key without the order")
			}
			if said := fmt.Sprint(a.Orders.Lacked()); !strings.Contains(said, why) {
				t.Errorf("the node says %q, and not %q", said, why)
			}
		}
		expectWait("do not answer: [b]")
		x.nodes.Store(b.self, b)
		expectWait("b shows an order 1")
		x.nodes.Delete(b.self)
		expectWait("do not answer: [b]")
		x.nodes.Store(b.self, b)
		if x.file(orders); !a.speaksOfOrders() || a.Orders.Lacked() != nil {
			t.Error("the node still waits")
		}
	})
}

func TestADeadNodeKeepsNoneWithAnEmptyDiskWaitingIfTwoOthersAnswer(t *testing.T) {
	withCluster(t, 4, nil, func(x *cluster) {
		x.start("b")
		x.start("c")
		a := x.start("a")
		if a.Orders.IsNew = func() bool { return true }; !a.speaksOfOrders() {
			t.Error("promise 10: the node waits for the dead one")
		}
	})
}

// Bug 162. Two nodes of three can go on, and no second other will ever answer. But a forger can also strike b out.
func TestANodeWithAnEmptyDiskTakesTheWordOfOneOtherOnlyIfTheRestAreRevoked(t *testing.T) {
	for name, tellOfB := range map[string]func(*node){
		"the kit names b": func(a *node) { a.Orders.KitNodes = []round.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}} },
		"b has a vote":    func(a *node) { a.Orders.Voters = func() []string { return []string{"b", "c"} } },
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, nil, func(x *cluster) {
				x.start("c")
				x.forgeNodes(func(nodes []round.Node) []round.Node { return slices.Delete(nodes, 1, 2) })
				a := x.start("a")
				a.Orders.IsNew = func() bool { return true }
				tellOfB(a)
				a.RunLoops(a.keepInTouch)
				if pass(never); a.speaksOfOrders() || !strings.Contains(fmt.Sprint(a.Orders.Lacked()), "do not answer: [b]") {
					t.Errorf("promise 10: the node does not say that it waits for b: %v", a.Orders.Lacked())
				}
				x.Order(policy.Instruction{Revoke: new(round.RevocationOfNode("b"))})
				if pass(never); !a.speaksOfOrders() {
					t.Error("promise 10: the node waits for a second other, and there is none")
				}
			})
		})
	}
}

// Bug 135. a has an old disk, and starts while b restarts. The liar has opened round 2 as if order 2 did not exist.
func TestANodeThatStartedWithoutAnOrderAsksAgainBeforeItSigns(t *testing.T) {
	for _, isHandedOver := range []bool{false, true} {
		for _, isLeftOut := range []bool{true, false} {
			t.Run(fmt.Sprint("handed over: ", isHandedOver, ", left out: ", isLeftOut), func(t *testing.T) {
				withCluster(t, 3, nil, func(x *cluster) {
					b := x.start("b")
					if isLeftOut {
						x.Order(policy.Instruction{Abandon: &policy.Abandonment{Round: 1, Reason: "a test"}})
						x.Order(suspension("bank-7"))
						x.Step()
					} else {
						x.Order(suspension("bank-6"))
						x.Order(suspension("bank-7"))
					}
					x.Receive(0)
					x.Step()
					x.Forge(func(r *round.Round) { r.Orders = 1 })
					orders := x.State().Orders
					x.hideOrders()
					x.file(orders[:1])
					x.nodes.Delete(b.self)
					a := x.start("a")
					x.Forge(func(r *round.Round) { r.Overdue = rulestest.Overdue(kits, a.View.FirstState()) })
					a.RunLoops(a.keepInTouch)
					if isHandedOver {
						b.HandOver(x.Context())
					} else {
						x.nodes.Store(b.self, b)
					}
					a.RunLoops(a.report)
					a.StoreResults(nil, 0, 1)
					x.ExpectAfter(never, "a voucher without the order", a.vouches)
					if said := fmt.Sprint(a.Objection()); !strings.Contains(said, "b says that it has an order 2") {
						t.Errorf("the node says: %s", said)
					}
					x.file(orders)
					if isLeftOut {
						x.Forge(func(*round.Round) {}) // so that the proof of the deadline fits these orders too
					}
					if pass(never); a.vouches(x.State()) == isLeftOut {
						t.Errorf("with the order, it vouches: %v (%v)", isLeftOut, a.Objection())
					}
				})
			})
		}
	}
}

// a has lost its disk, the liar c and an honest d answer without the order, and b and e have it and are out of reach.
// To a this looks just like a cluster with no such order, in which two nodes of five have died.
func TestANodeWithAnEmptyDiskAmongFiveWaitsForAnOrderWhoseWitnessesAreOutOfReach(t *testing.T) {
	if knownbug.Stands(t, "bug 135", "a node with an empty disk names the key without the order") {
		return
	}
	withCluster(t, 5, nil, func(x *cluster) {
		b, e := x.start("b"), x.start("e")
		x.Order(suspension("bank-7"))
		x.hideOrders()
		x.start("c")
		x.start("d")
		x.nodes.Delete(b.self)
		x.nodes.Delete(e.self)
		a := x.start("a")
		a.Orders.IsNew = func() bool { return true }
		a.RunLoops(a.keepInTouch)
		if pass(never); a.speaksOfOrders() {
			t.Error("promise 10: a node with an empty disk names the key without the order")
		}
	})
}

// a was away when the order was given. It cannot tell this from a cluster with no such order, in which b has died.
func TestANodeWithAnOldDiskWaitsForAnOrderWhoseWitnessIsOutOfReach(t *testing.T) {
	if knownbug.Stands(t, "bug 135", "a node with an old disk names the key without the order") {
		return
	}
	withCluster(t, 3, nil, func(x *cluster) {
		b := x.start("b")
		x.Order(suspension("bank-7"))
		x.hideOrders()
		x.start("c")
		x.nodes.Delete(b.self)
		if x.start("a").speaksOfOrders() {
			t.Error("promise 10: a node with an old disk names the key without the order")
		}
	})
}
