package witness

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/rules/rulestest"
	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// expectWait wants the node to refuse banks, and to say why. With no reason it wants it to serve them.
func (n *node) expectWait(why string) {
	n.x.Helper()
	pass(never)
	serves, said := n.Orders.HasAll() && n.speaksOfOrders(), n.Orders.Lacked()
	if why == "" && (!serves || said != nil) {
		n.x.Fatalf("%s waits: %v", n.self, said)
	} else if why != "" && (serves || !strings.Contains(fmt.Sprint(said), why)) {
		n.x.Fatalf("promise 10: %s serves banks: %v. It says %q, and not %q", n.self, serves, said, why)
	}
}

// Bug 135. a has an old disk, and starts while b, which has the orders, is out of reach.
func TestANodeThatWentOnWithoutAnAnswerStopsOnceItIsShownAnOrder(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		b := x.start("b")
		x.Order(suspension("bank-6"))
		x.Order(suspension("bank-7"))
		orders := x.State().Orders
		x.hideOrders()
		x.start("c")
		x.nodes.Delete(b.self)
		a := x.start("a")
		a.RunLoops(a.keepInTouch)
		a.expectWait("")
		x.nodes.Store(b.self, b)
		a.expectWait("b shows an order 1")
		x.file(orders[:1])
		a.expectWait("b shows an order 2")
		x.file(orders)
		a.expectWait("")
	})
}

// Bug 135. The liar makes b restart.
func TestANodeGoesOnWaitingForAnOrderWhoseWitnessFallsSilent(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		b := x.start("b")
		x.Order(suspension("bank-7"))
		x.hideOrders()
		x.start("c")
		a := x.start("a")
		a.RunLoops(a.keepInTouch)
		a.expectWait("b shows an order 1")
		x.nodes.Delete(b.self)
		a.expectWait("b shows an order 1")
		x.start("b") // It has lost the order too.
		a.expectWait("")
	})
}

// Bug 135. Every node has answered a, and then b takes an order that never shows in a's ledger. No round closes.
func TestANodeThatKeepsRunningHearsOfAnOrderThatItMissed(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		withOrder := x.start("b")
		x.Order(suspension("bank-7"))
		orders := x.State().Orders
		x.hideOrders()
		x.start("b") // as it was before the order
		x.start("c")
		a := x.start("a")
		a.RunLoops(a.keepInTouch)
		a.expectWait("")
		x.nodes.Store(withOrder.self, withOrder)
		a.expectWait("b shows an order 1")
		x.nodes.Delete(withOrder.self) // An honest ledger that is only late needs no more word from b either.
		x.file(orders)
		a.expectWait("")
	})
}

// Bug 135. The operator confirms a restore, and the liar keeps that back. It files it in the place of a later order.
func TestANodeWaitsForAnOrderWhosePlaceAKeptBackResumptionHasTaken(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		b := x.start("b")
		x.skipTo(100)
		b.learnOfRestore(100)
		keptBack := must.Get(resumption()(x.State()))
		x.Order(suspension("bank-7"))
		x.hideOrders()
		x.file(keptBack.Orders)
		x.start("c")
		a := x.start("a")
		a.RunLoops(a.keepInTouch)
		if pass(never); a.speaksOfOrders() {
			t.Error("promise 10: a node names the key without the order")
		}
	})
}

// Bug 135. b has an order that an override has lost, and nobody lies. With round 2 as the first, that order
// is signed at the same moment as one that was given after the override.
func TestAnOrderThatAnOverrideHasLostStopsNoOtherNodeAfterTheResumption(t *testing.T) {
	for _, first := range []round.Number{2, 100} {
		t.Run(fmt.Sprint("first round ", first), func(t *testing.T) {
			withCluster(t, 3, nil, func(x *cluster) {
				b := x.start("b")
				x.Order(suspension("bank-7"))
				x.hideOrders()
				x.skipTo(first)
				b.learnOfRestore(first)
				x.start("c")
				a := x.start("a")
				a.RunLoops(a.keepInTouch)
				must.Get(a.View.Update(x.Context(), resumption()))
				a = x.start("a")
				a.RunLoops(a.keepInTouch)
				a.expectWait("")
			})
		})
	}
}

// Bug 135. The liar takes the restore out of the head while the order is given, so the operator is not told of it.
func TestANodeWaitsForAnOrderThatWasGivenWhileTheRestoreWasHidden(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		showRestore := func(first round.Number) {
			x.Commit(func(s *rules.State) (*rules.Change, error) {
				head := s.Head
				head.RestoredAt = first
				return &rules.Change{Head: &head}, nil
			})
		}
		b := x.start("b")
		x.skipTo(2)
		b.learnOfRestore(2)
		keptBack := must.Get(resumption()(x.State()))
		showRestore(0)
		x.Order(suspension("bank-7"))
		showRestore(2)
		x.hideOrders()
		x.file(keptBack.Orders)
		x.start("c")
		a := x.start("a")
		a.RunLoops(a.keepInTouch)
		if pass(never); a.speaksOfOrders() {
			t.Error("promise 10: a node names the key without the order")
		}
	})
}

// restoreTwice leaves b with an order from a restore at round 100 that was never resumed.
// The restore is then made again, and a starts. Nobody lies.
func (x *cluster) restoreTwice(again round.Number) (a, b *node) {
	b = x.start("b")
	x.skipTo(100)
	b.learnOfRestore(100)
	x.Order(suspension("bank-7"))
	x.hideOrders()
	if again != 100 {
		x.skipTo(again)
	}
	x.start("c")
	state, _ := x.start("a").View.State()
	x.file(must.Get(resumption()(state)).Orders)
	a = x.start("a")
	a.RunLoops(a.keepInTouch)
	return a, b
}

func TestAnOrderFromARestoreThatWasMadeAgainWithALaterFirstRoundStopsNoOtherNode(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a, b := x.restoreTwice(101)
		a.expectWait("")
		x.nodes.Delete(b.self)
		a.expectWait("")
	})
}

// With the same first round, all that any node can see is as if a liar had replaced the order.
// So a fix must tell the two restores apart.
func TestAnOrderFromARestoreThatWasMadeAgainStopsNoOtherNode(t *testing.T) {
	if knownbug.Stands(t, "bug 135", "a waited until b was stopped: .*b says that it has another order 1") {
		return
	}
	withCluster(t, 3, nil, func(x *cluster) {
		a, b := x.restoreTwice(100)
		pass(never)
		served, said := a.Orders.HasAll() && a.speaksOfOrders(), a.Orders.Lacked()
		x.nodes.Delete(b.self)
		a.expectWait("")
		if !served {
			x.Fatalf("a waited until b was stopped: %v", said)
		}
	})
}

// learnOfRestore does what orders.Kept does when the node's disk or voter tells it of a restore.
func (n *node) learnOfRestore(first round.Number) {
	n.View.Ledger.SinceRestore.Store(&policy.SinceRestore{FirstRound: first, After: n.Orders.End()})
}

func resumption() ledger.Rule {
	return rulestest.Order(kits, "ops", policy.Instruction{Resume: true}, rules.Handover{})
}

func (x *cluster) skipTo(first round.Number) {
	x.Commit(func(s *rules.State) (*rules.Change, error) { return s.SkipTo(first) })
}

// replaceOrders leaves the ledger with other orders than the nodes that run have.
func (x *cluster) replaceOrders(with ...policy.Instruction) {
	p := kits.Policy(x.Genesis)
	for _, what := range with {
		tip := policy.Tip{Position: p.Position(), Moment: round.Moment{Newest: 1}}
		p = must.Get(p.With(must.Get(tip.Sign(kits.Operator("ops"), time.Now(), what))))
	}
	x.hideOrders()
	x.file(p.Orders)
}

// Bug 135. The liar files orders that it has kept back. Either chain may be the longer.
func TestNodesWithDifferentOrdersBothStop(t *testing.T) {
	kept := []policy.Instruction{suspension("bank-3"), suspension("bank-4"), suspension("bank-5")}
	for i := range kept {
		withCluster(t, 3, nil, func(x *cluster) {
			x.start("c")
			x.start("a")
			b := x.start("b")
			b.RunLoops(b.keepInTouch)
			x.Order(suspension("bank-6"))
			x.Order(suspension("bank-7"))
			x.replaceOrders(kept[:i+1]...)
			x.start("c")
			a := x.start("a")
			a.RunLoops(a.keepInTouch)
			a.expectWait("b says that it has another order")
			b.expectWait("a says that it has another order")
			x.nodes.Delete(b.self)
			a.expectWait("")
		})
	}
}

// Bug 135. b is out of reach when a starts, and back at the close.
func TestANodeSignsForNoRoundWhileAnotherHasDifferentOrders(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		b := x.start("b")
		x.Order(suspension("bank-7"))
		x.Receive(0)
		x.Step()
		x.replaceOrders(suspension("bank-6"))
		x.nodes.Delete(b.self)
		a := x.start("a")
		x.Ledger = a.View.Ledger // The test's own reader holds to the first chain.
		a.speaksOfOrders()
		x.nodes.Store(b.self, b)
		a.RunLoops(a.report)
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(never, "a voucher without the order", a.vouches)
		if said := fmt.Sprint(a.Objection()); !strings.Contains(said, "b says that it has another order 1") {
			t.Errorf("the node says: %s", said)
		}
	})
}

// The runbook says to stop one of two nodes whose orders differ. a has asked b about the closed round by then.
func TestANodeSignsOnceTheNodeWithDifferentOrdersIsStopped(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		b := x.start("b")
		x.Order(suspension("bank-7"))
		x.Receive(0)
		x.Step()
		x.replaceOrders(suspension("bank-6"))
		x.start("c")
		a := x.start("a")
		x.Ledger = a.View.Ledger
		a.RunLoops(a.keepInTouch)
		a.RunLoops(a.report)
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(never, "a voucher beside other orders", a.vouches)
		x.nodes.Delete(b.self)
		a.expectWait("")
		x.ExpectAfter(0, "a voucher", a.vouches)
	})
}

// b has a disk from before a restore, which has given its order up.
func TestOrdersFromBeforeARestoreKeepNoNodeWaiting(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		x.start("b")
		x.Order(suspension("bank-7"))
		x.replaceOrders(suspension("bank-6"))
		x.forgeRestore(100)
		a := x.start("a")
		a.RunLoops(a.keepInTouch)
		if pass(never); !a.speaksOfOrders() || a.Orders.Lacked() != nil {
			t.Fatal("the node would not take the operator's confirmation:", a.Orders.Lacked())
		}
		resume := rulestest.Order(kits, "ops", policy.Instruction{Resume: true}, rules.Handover{})
		must.Get(a.View.Update(x.Context(), resume))
		a.expectWait("")
	})
}

// Bug 135. The order of an added model is hidden, and the first model has revoked its operator since.
func TestANodeWaitsForAnOrderWhoseOperatorAnotherModelHasRevokedSince(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		x.start("b")
		x.Order(suspension("bank-7"))
		x.hideOrders()
		p := kits.Policy(x.Genesis)
		revoke := policy.Instruction{Revoke: &round.Revocation{Role: "operator", Name: "ops"}}
		signed := must.Get(policy.Tip{Position: p.Position()}.Sign(kits.Operator("eve"), time.Now(), revoke))
		first := ledger.New(x.Store, p, "a", new(must.Log).Logger())
		first.Recall(must.Get(p.With(signed)))
		go first.Run(x.Context())
		a := x.start("a")
		a.View.FirstModel = view.New(a.View.Self, first, new(must.Log).Logger())
		if <-a.greet(x.Context()).done; a.Orders.HasAll() {
			t.Error("promise 10: the node serves banks without the order")
		}
	})
}
