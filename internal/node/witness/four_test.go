package witness

import (
	"errors"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// withFour has four nodes that have met. Node d is the liar.
func withFour(t *testing.T, test func(x *cluster, a, b, c *node)) {
	withCluster(t, 4, nil, func(x *cluster) {
		a, b, c, _ := x.startWithKit("a"), x.startWithKit("b"), x.startWithKit("c"), x.startWithKit("d")
		test(x, a, b, c)
	})
}

// Bug 13.
func TestOfFourALiarAndOneFaultCostNoReceipt(t *testing.T) {
	for name, fault := range map[string]func(x *cluster, a, b *node){
		"the signer is cut off with the liar": func(x *cluster, a, b *node) {
			x.nodes.Delete(a.self)
			x.nodes.Delete(b.self)
		},
		"one witness gets a new disk, and the other then dies": func(x *cluster, a, b *node) {
			b = x.startWithKit(b.self)
			b.RunLoops(b.collectDepositions)()
			x.nodes.Delete(a.self)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withFour(t, func(x *cluster, a, b, c *node) {
				x.Receive(0)
				must.Do(errors.Join(b.confirm("bank-0"), c.confirm("bank-0")))
				x.DeleteReceipts()
				fault(x, b, c)
				x.Receive(1)
				x.Step()
				a.RunLoops(a.report)
				a.StoreResults(nil, 0, 1)
				x.ExpectAfter(never, noDroppedReceipt+", a voucher", a.vouches)
			})
		})
	}
}

func TestOfFourThreeSignWithoutTheFourth(t *testing.T) {
	withFour(t, func(x *cluster, a, b, _ *node) {
		x.Receive(0)
		x.Step()
		x.without([]*node{b}, a.vouchAndStop)
	})
}

func TestThreeNodesBearAFaultWhileAFourthDrains(t *testing.T) {
	withFour(t, func(x *cluster, a, b, c *node) {
		a.expectWitnesses(3, "with four nodes")
		x.Order(policy.Instruction{Drain: c.self})
		a.expectWitnesses(2, "with one of four draining")
		x.Receive(0)
		x.Step()
		x.without([]*node{b, c}, a.vouchAndStop)
	})
}

func TestADrainingNodeOfFourAwaitsNobodyWhileTwoOthersWork(t *testing.T) {
	withFour(t, func(x *cluster, a, b, c *node) {
		x.Order(policy.Instruction{Drain: c.self})
		c.RunLoops(c.collectDepositions, a.collectDepositions, b.collectDepositions)
		pass(timing.Idle)
		survey := []api.NodeStatus{{Health: &api.Health{}}, {Health: &api.Health{}}}
		survey[0].Name, survey[1].Name = a.self, b.self
		if awaited := c.AwaitedNodes(survey); len(awaited) > 0 {
			t.Errorf("the status says that rounds wait for %v", awaited)
		}
	})
}

func TestAFourthNodeCountsOnlyOnceItHasRun(t *testing.T) {
	withCluster(t, 4, nil, func(x *cluster) {
		a, _, _ := x.startWithKit("a"), x.startWithKit("b"), x.startWithKit("c")
		a.expectWitnesses(3, "until two others have answered, and the fourth has not")
		a.survey(x.Context(), a.toAsk(), api.Lists{}, round.Position{})
		a.expectWitnesses(2, "with a fourth that has never run")
		x.startWithKit("d")
		a.expectWitnesses(3, "once that has started")
	})
}

func TestTwoOfFourGoOnIfTheOthersWereLostOneAfterTheOther(t *testing.T) {
	withFour(t, func(x *cluster, a, b, c *node) {
		lose := func(name round.NodeName) {
			x.nodes.Delete(name)
			a.askAll()
		}
		lose("d")
		stop := c.RunLoops(c.callRolls)
		c.askAll()
		pass(2 * timing.SlowRetry) // It has found d lost too, and says so.
		stop()
		a.expectWitnesses(3, "with one of four lost")
		lose(c.self)
		if a.expectWitnesses(2, "with a second lost"); a.Partner() != b.self {
			t.Errorf("the second witness must be %q, want b", a.Partner())
		}
		x.Receive(0)
		x.Step()
		x.without([]*node{b}, func() { // The liar has only played dead, and a is cut off with it.
			a.RunLoops(a.report)
			a.StoreResults(nil, 0, 1)
			x.ExpectAfter(never, noDroppedReceipt+", a voucher", a.vouches)
		})
		if pass(timing.Retry); !a.vouches(x.State()) {
			t.Error("promise 10: the two that are left do not go on")
		}
	})
}

func (n *node) askAll() { n.survey(n.x.Context(), n.toAsk(), api.Lists{}, round.Position{}) }

// Bug 13. To a, the others are lost one after the other. But they work, and only a is out of reach.
func TestOfFourANodeWhoseLinksFailInTurnSignsNothingWithTheLiar(t *testing.T) {
	for name, loseB := range map[string]func(x *cluster, a, b, c *node){
		"c has never lost b": func(x *cluster, a, b, _ *node) { x.without([]*node{b}, a.askAll) },
		"b has come back to c": func(x *cluster, a, b, c *node) {
			x.without([]*node{b}, func() { c.askAll(); a.askAll() })
			late := &api.Inquiry{Word: c.ownWord()}
			x.without([]*node{b}, func() { c.RunLoops(c.callRolls); pass(2 * timing.SlowRetry) })
			must.Get(c.Testify(b.self, &api.Inquiry{Word: b.ownWord()}))
			pass(2 * timing.SlowRetry)
			must.Get(a.Testify(c.self, late))
		},
	} {
		t.Run(name, func(t *testing.T) {
			withFour(t, func(x *cluster, a, b, c *node) {
				loseB(x, a, b, c)
				x.Receive(0)
				must.Do(errors.Join(b.confirm("bank-0"), c.confirm("bank-0")))
				x.DeleteReceipts()
				x.nodes.Delete(b.self)
				x.nodes.Delete(c.self)
				x.Receive(1)
				x.Step()
				a.RunLoops(a.report)
				a.StoreResults(nil, 0, 1)
				x.ExpectAfter(never, noDroppedReceipt+", a voucher", a.vouches)
			})
		})
	}
}
