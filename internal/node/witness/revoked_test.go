package witness

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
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

func (x *cluster) revoke(n *node) {
	x.Order(policy.Instruction{Revoke: new(round.RevocationOfNode(n.self))})
}

// remove files the order at once, as a liar can.
func (x *cluster) remove(n *node) {
	x.Commit(func(s *rules.State) (*rules.Change, error) {
		signed, err := s.Tip().Sign(kits.Operator("ops"), time.Now(), policy.Instruction{Remove: n.self})
		orders := []*policy.SignedOrder{signed}
		return &rules.Change{Head: new(s.Head), Orders: orders, FirstOrder: s.Position().Count + 1}, err
	})
}

// withDeletedReceipt has nine nodes. The receipt's third witness is the liar, which has deleted it.
func withDeletedReceipt(t *testing.T, test func(x largeCluster, first, second *node)) {
	withNodesThatHaveMet(t, 9, func(x largeCluster) {
		x.Receive(0)
		must.Do(errors.Join(x.gatherers[0].confirm("bank-0"), x.gatherers[1].confirm("bank-0")))
		x.DeleteReceipts()
		if must.Get(x.signer.View.Fresh(x.Context())).IsReceiptInView(1, "bank-0") {
			t.Fatal("the signer would know of the receipt by itself")
		}
		test(x, x.gatherers[0], x.gatherers[1])
	})
}

func (x largeCluster) expectNoVoucher() {
	x.Helper()
	x.ExpectAfter(never, noDroppedReceipt+", a voucher", x.signer.vouches)
}

func TestAReceiptOutlastsEveryWayInWhichItsWitnessesLeave(t *testing.T) {
	for name, test := range map[string]func(x largeCluster, first, second *node){
		"one is revoked for its objection": func(x largeCluster, first, second *node) {
			x.nodes.Delete(second.self)
			x.closeWith()
			x.expectNoVoucher()
			x.revoke(first)
		},
		"one is stopped for its objection, and then revoked": func(x largeCluster, first, second *node) {
			x.nodes.Delete(second.self)
			x.closeWith()
			x.expectNoVoucher()
			x.nodes.Delete(first.self)
			x.signer.survey(x.Context(), x.signer.toAsk(), api.Lists{}, round.Position{})
			x.revoke(first)
			x.signer.expectObjection("b may know")
		},
		"one is removed before anybody has heard it": func(x largeCluster, first, second *node) {
			x.nodes.Delete(second.self)
			x.Order(policy.Instruction{Drain: first.self})
			x.remove(first)
			x.closeWith()
		},
		"one is drained, and the signer restarts": func(x largeCluster, first, second *node) {
			x.nodes.Delete(second.self)
			x.Order(policy.Instruction{Drain: first.self})
			x.signer.RunLoops(x.signer.Run)()
			x.remove(first)
			x.signer = x.signer.restart()
			x.closeWith()
			x.expectNoVoucher()
			x.signer.expectObjection("said, before it left, that it has seen the receipt of bank-0")
		},
		"both are revoked, one after the other": func(x largeCluster, first, second *node) {
			x.signer.RunLoops(x.signer.collectDepositions)
			x.revoke(first)
			x.revoke(second)
			x.closeWith()
		},
		"both are revoked, and the signer only hears of the first from another node": func(
			x largeCluster, first, second *node,
		) {
			news := &api.Inquiry{Orders: round.Position{Count: 1}, IsNewOrder: true, HasNodeLeft: true}
			must.Get(x.signer.Testify(x.bystander.self, news))
			x.signer.RunLoops(x.signer.collectDepositions)()
			x.revoke(first)
			x.revoke(second)
			x.closeWith()
		},
		"one stops at its revocation, which the signer has only heard of": func(x largeCluster, first, second *node) {
			must.Get(x.signer.Testify(x.bystander.self, &api.Inquiry{Orders: round.Position{Count: 1}, IsNewOrder: true}))
			x.nodes.Delete(first.self)
			x.nodes.Delete(second.self)
			x.signer.survey(x.Context(), x.signer.toAsk(), api.Lists{}, round.Position{})
			x.revoke(first)
			x.closeWith()
		},
		"only one node says that it was lost": func(x largeCluster, first, second *node) {
			x.nodes.Delete(first.self)
			x.nodes.Delete(second.self)
			x.bystander.survey(x.Context(), x.bystander.toAsk(), api.Lists{}, round.Position{})
			x.revoke(first)
			x.closeWith()
		},
		"one's certificate is revoked": func(x largeCluster, first, second *node) {
			by := kits.Node(first.self).Self()
			x.signer.hear(first.self, api.Word{Commitment: api.Commitment{By: by}})
			x.Order(policy.Instruction{Revoke: &round.Revocation{Serial: by.Serial}})
			x.nodes.Delete(first.self)
			x.nodes.Delete(second.self)
			x.closeWith()
		},
		"the liar has the revocation dated before the round": func(x largeCluster, first, second *node) {
			x.nodes.Delete(second.self)
			tip, what := policy.Tip{Position: x.State().Position()}, new(round.RevocationOfNode(first.self))
			x.file([]*policy.SignedOrder{
				must.Get(tip.Sign(kits.Operator("ops"), time.Now(), policy.Instruction{Revoke: what})),
			})
			x.closeWith()
		},
	} {
		t.Run(name, func(t *testing.T) {
			withDeletedReceipt(t, func(x largeCluster, first, second *node) {
				test(x, first, second)
				x.expectNoVoucher()
			})
		})
	}
}

func TestRoundsGoOnAfterNodesLeave(t *testing.T) {
	for name, test := range map[string]func(x largeCluster, leaving, away *node){
		"the one that was away comes back": func(x largeCluster, leaving, away *node) {
			x.revoke(leaving)
			x.closeWith()
			x.expectNoVoucher()
			if got := x.signer.AwaitedNodes(x.healthBut(away)); !slices.Equal(got, []round.NodeName{away.self}) {
				x.Errorf("the status would name %v", got)
			}
			x.nodes.Store(away.self, away)
		},
		"it is revoked too": func(x largeCluster, leaving, away *node) {
			x.revoke(leaving)
			x.closeWith()
			x.expectNoVoucher()
			x.revoke(away)
		},
		"the two were lost together": func(x largeCluster, leaving, _ *node) {
			x.nodes.Delete(leaving.self)
			x.signer.survey(x.Context(), x.signer.toAsk(), api.Lists{}, round.Position{})
			x.revoke(leaving)
			x.closeWith()
		},
		"it was lost, and the other falls silent only later": func(x largeCluster, leaving, away *node) {
			x.nodes.Store(away.self, away)
			x.nodes.Delete(leaving.self)
			x.signer.survey(x.Context(), x.signer.toAsk(), api.Lists{}, round.Position{})
			x.nodes.Delete(away.self)
			x.revoke(leaving)
			x.closeWith()
		},
		"only two other nodes know that it was lost": func(x largeCluster, leaving, _ *node) {
			x.nodes.Delete(leaving.self)
			for _, n := range []*node{x.bystander, x.gatherers[2]} {
				n.survey(x.Context(), n.toAsk(), api.Lists{}, round.Position{})
			}
			x.revoke(leaving)
			x.closeWith()
		},
		"only one other node remembers what a drained one said": func(x largeCluster, leaving, away *node) {
			x.bystander.RunLoops(x.bystander.collectDepositions)
			x.Order(policy.Instruction{Drain: leaving.self})
			pass(2 * timing.SlowRetry)
			x.remove(leaving)
			pass(timing.SlowRetry)
			x.signer.depositions.saved.Store(&map[round.NodeName]deposition{})
			x.closeWith()
			x.expectNoVoucher()
			if got := x.signer.AwaitedNodes(x.healthBut(away)); !slices.Equal(got, []round.NodeName{away.self}) {
				x.Errorf("the status would name %v", got)
			}
			x.revoke(away)
		},
		"it is a drain": func(x largeCluster, leaving, _ *node) {
			x.Order(policy.Instruction{Drain: leaving.self})
			pass(timing.SlowRetry) // The first question may come before the node has seen the order.
			if x.signer.IsCollecting() || !x.bystander.IsCollecting() {
				x.Error("the drain would not wait for just those that have yet to hear the node")
			}
			x.Receive(0)
			if leaving.confirm("bank-0") == nil {
				x.Error(noDroppedReceipt + ": a node confirms one after it has told all")
			}
			x.remove(leaving)
			x.closeWith()
		},
	} {
		t.Run(name, func(t *testing.T) {
			withNodesThatHaveMet(t, 9, func(x largeCluster) {
				x.nodes.Delete(x.gatherers[1].self)
				x.signer.RunLoops(x.signer.collectDepositions)
				test(x, x.gatherers[0], x.gatherers[1])
				if pass(timing.SlowRetry); !x.signer.vouches(x.State()) {
					t.Errorf("promise 10: the round still waits: %v", x.signer.Objection())
				}
			})
		})
	}
}

func (x *cluster) healthBut(silent *node) (survey []api.NodeStatus) {
	for _, n := range x.Genesis.Nodes {
		if n.Name != silent.self {
			status := api.NodeStatus{Health: &api.Health{}}
			status.Name = n.Name
			survey = append(survey, status)
		}
	}
	return survey
}

func TestFiveNodesLessTwoNeedThreeWitnessesUntilTheRestAreHeardOrTheRoundIsGivenUp(t *testing.T) {
	withFive(t, func(x *cluster, a, b, c, d *node) {
		x.revoke(c)
		x.revoke(d)
		before := a.WitnessesOfReceipt()
		a.RunLoops(a.collectDepositions)()
		heard := a.WitnessesOfReceipt()
		x.Abandon()
		if givenUp := b.WitnessesOfReceipt(); before != 3 || heard != 2 || givenUp != 2 {
			t.Errorf("the nodes ask for %d, %d and %d witnesses, want 3, 2 and 2", before, heard, givenUp)
		}
	})
}

// A bank that has not heard of the removal still takes the node's voucher.
func TestADrainedNodesVoucherBindsTheOthersUnlessItIsRevokedToo(t *testing.T) {
	withFive(t, func(x *cluster, a, b, _, _ *node) {
		x.Receive(0)
		x.Step()
		a.vouchAndStop()
		b.RunLoops(b.collectDepositions)
		x.Order(policy.Instruction{Drain: a.self})
		x.remove(a)
		x.Forge(func(r *round.Round) { r.Phase = round.Open })
		x.Receive(1)
		if b.confirm("bank-1") == nil {
			t.Error(noDroppedReceipt + ": a node confirms one that the signed list lacks")
		}
		x.revoke(a)
		must.Do(b.confirm("bank-1"))
	})
}

func TestADrainWaitsForANodeThatHasYetToMeetTheOtherFour(t *testing.T) {
	withCluster(t, 5, nil, func(x *cluster) {
		a := x.start("a")
		x.Order(policy.Instruction{Drain: "b"})
		if must.Get(a.View.Fresh(x.Context())); !a.IsCollecting() {
			t.Error("promise 10: b could leave unheard, and the round would then wait for any node that is down")
		}
	})
}
