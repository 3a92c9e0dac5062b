package witness

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Bug 297. Nobody lies. A node leaves while another is silent, and the round must go on.

// startWithKit starts a node whose kit names the founders.
func (x *cluster) startWithKit(name round.NodeName) *node {
	n := x.prepare(name, blobstest.New())
	n.Orders.KitNodes = x.Genesis.Nodes
	<-n.join().greet(x.Context()).done
	return n
}

func TestFourNodesDoNotCountAsFiveOnceOneIsReplaced(t *testing.T) {
	withCluster(t, 4, nil, func(x *cluster) {
		a, b, leaving, away := x.startWithKit("a"), x.startWithKit("b"), x.startWithKit("c"), x.startWithKit("d")
		stop := a.RunLoops(a.collectDepositions, b.collectDepositions)
		x.nodes.Delete(away.self)
		x.revoke(leaving)
		stop()
		must.Do(a.saveAcquaintances())
		newcomer := x.startWithKit("e")
		a = a.restart()
		x.Receive(0)
		x.Step()
		x.Forge(func(r *round.Round) {
			r.ResultReplicas = []round.ReplicaSet{{"a", "d", "e"}, {"a", "d", "e"}}
		})
		a.vouchAndStop()
		newcomer.vouchAndStop()
	})
}

// It may have an old disk, and the liar may be keeping a fifth node off the list.
func TestANodeThatStartsAfterADepartureDoesNotTakeItForOneAmongFour(t *testing.T) {
	withCluster(t, 4, nil, func(x *cluster) {
		x.startWithKit("b")
		first, second := x.startWithKit("c"), x.startWithKit("d")
		x.Receive(0)
		must.Do(errors.Join(first.confirm("bank-0"), second.confirm("bank-0")))
		x.DeleteReceipts()
		x.revoke(first)
		x.nodes.Delete(second.self)
		a := x.startWithKit("a")
		a.RunLoops(a.collectDepositions)
		x.startWithKit("e")
		x.Receive(1)
		x.Step()
		a.RunLoops(a.report)
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(never, noDroppedReceipt+", a voucher", a.vouches)
		if got := a.Awaits(); !slices.Equal(got, []round.NodeName{"d"}) {
			t.Errorf("the node tells the others that it waits for %v", got)
		}
	})
}

func (x largeCluster) expectVoucher() {
	x.Helper()
	x.closeWith()
	if pass(timing.SlowRetry); !x.signer.vouches(x.State()) {
		x.Errorf("promise 10: the round still waits: %v", x.signer.Objection())
	}
}

// The others give their depositions one by one, so no question for those is answered by two.
func TestADeadNodesDrainWaitsUntilItIsKnownToBeLost(t *testing.T) {
	withFive(t, func(x *cluster, a, b, _, dead *node) {
		x.nodes.Delete(dead.self)
		x.nodes.Delete(round.NodeName("e"))
		x.without([]*node{b}, func() {
			a.RunLoops(a.collectDepositions, a.callRolls, a.report)
			x.Order(policy.Instruction{Drain: dead.self})
			if pass(never); !a.IsCollecting() {
				t.Error("promise 10: the drain would end, and the round then wait for e")
			}
		})
		for range 3 { // as the operator's command asks
			pass(2 * timing.SlowRetry)
			a.IsCollecting()
		}
		if a.IsCollecting() {
			t.Fatal("the drain never ends")
		}
		x.remove(dead)
		x.Receive(0)
		x.Step()
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(0, "the voucher", a.vouches)
	})
}

func TestNodesThatMissARollCallCanBeRevokedOneByOne(t *testing.T) {
	withNodesThatHaveMet(t, 9, func(x largeCluster) {
		x.signer.RunLoops(x.signer.callRolls)
		x.nodes.Delete(x.gatherers[0].self)
		x.nodes.Delete(x.gatherers[1].self)
		x.signer.CallRoll()
		pass(0)
		x.revoke(x.gatherers[0])
		x.expectVoucher()
	})
}

func TestANodeFindsOneLostThatDiedBeforeTheyHadMet(t *testing.T) {
	withCluster(t, 5, nil, func(x *cluster) {
		x.start("b")
		x.start("c")
		a := x.startWithKit("a")
		x.Order(policy.Instruction{Revoke: new(round.RevocationOfNode("d"))})
		x.Receive(0)
		x.Step()
		a.vouchAndStop()
	})
}

func TestANodeThatReturnsAndCallsTheRollIsNoLongerLost(t *testing.T) {
	withDeletedReceipt(t, func(x largeCluster, first, second *node) {
		x.without([]*node{first}, func() { x.signer.survey(x.Context(), x.signer.toAsk(), api.Lists{}, round.Position{}) })
		first.RunLoops(first.callRolls)
		first.CallRoll()
		pass(0)
		x.nodes.Delete(second.self)
		x.revoke(first)
		x.closeWith()
		x.expectNoVoucher()
	})
}

// askedVia lets a test act while a question is under way.
type askedVia func(round.Node, *api.Inquiry) (*api.Testimony, error)

func (ask askedVia) Testimony(_ context.Context, of round.Node, q *api.Inquiry) (*api.Testimony, error) {
	return ask(of, q)
}

func TestANodeThatSpeaksWhileAnOldQuestionTimesOutIsNotLost(t *testing.T) {
	withFive(t, func(x *cluster, a, b, _, _ *node) {
		a.Peers = askedVia(func(of round.Node, q *api.Inquiry) (*api.Testimony, error) {
			if of.Name != b.self {
				return a.Testimony(x.Context(), of, q)
			}
			b.survey(x.Context(), b.toAsk(), api.Lists{}, round.Position{})
			return nil, errBroken
		})
		if a.survey(x.Context(), a.toAsk(), api.Lists{}, round.Position{}); a.roll(nil, nil)[b.self].IsLost {
			t.Error("the node is back, and a close would not give it its full time")
		}
	})
}

// It answers, but has no ledger, and so goes on witnessing.
func TestADrainWaitsAWhileForANodeThatHasNotHeardOfIt(t *testing.T) {
	withFive(t, func(x *cluster, a, b, _, _ *node) {
		a.Peers = askedVia(func(of round.Node, q *api.Inquiry) (*api.Testimony, error) {
			answer, err := a.Testimony(x.Context(), of, q)
			if of.Name == b.self {
				answer.Handover = nil
			}
			return answer, err
		})
		a.RunLoops(a.collectDepositions)
		x.Order(policy.Instruction{Drain: b.self})
		for range 5 { // as the operator's command asks
			a.IsCollecting()
			pass(timing.SlowRetry)
		}
		if !a.IsCollecting() {
			t.Error("promise 10: the drain would end, and the round wait for any node that failed just then")
		}
		if pass(drainPatience); a.IsCollecting() {
			t.Error("the drain never ends, although all the other nodes can be heard")
		}
	})
}

func TestADrainingNodeThatComesBackStaysLostUntilItsDeposition(t *testing.T) {
	withFive(t, func(x *cluster, a, b, _, _ *node) {
		x.without([]*node{b}, func() { a.survey(x.Context(), a.toAsk(), api.Lists{}, round.Position{}) })
		x.Order(policy.Instruction{Drain: b.self})
		if b.survey(x.Context(), b.toAsk(), api.Lists{}, round.Position{}); !a.roll(nil, nil)[b.self].IsLost {
			t.Error("promise 10: a removal that is under way would find it neither lost nor heard")
		}
		if a.RunLoops(a.collectDepositions); a.roll(nil, nil)[b.self].IsLost {
			t.Error("it has answered, and still counts as lost")
		}
	})
}

// The operator's command was told that the drain may end, and the node comes back just before its removal.
func TestALostNodeThatReturnsWithoutItsLastDepositionMakesNobodyWait(t *testing.T) {
	for why, spoil := range map[string]func(*api.Testimony){
		"it has not heard of its drain": func(answer *api.Testimony) { answer.Handover = nil },
		"it has a damaged note":         func(answer *api.Testimony) { answer.IsInDoubt = true },
	} {
		t.Run(why, func(t *testing.T) {
			withFive(t, func(x *cluster, a, _, _, leaving *node) {
				x.nodes.Delete(round.NodeName("e"))
				isBack := new(atomic.Bool)
				a.Peers = askedVia(func(of round.Node, q *api.Inquiry) (*api.Testimony, error) {
					if of.Name == leaving.self && !isBack.Load() {
						return nil, errBroken
					}
					answer, err := a.Testimony(x.Context(), of, q)
					if of.Name == leaving.self && err == nil {
						spoil(answer)
					}
					return answer, err
				})
				a.RunLoops(a.collectDepositions, a.callRolls, a.report)
				x.Order(policy.Instruction{Drain: leaving.self})
				for range 3 { // as the operator's command asks
					a.IsCollecting()
					pass(2 * timing.SlowRetry)
				}
				if a.IsCollecting() {
					t.Fatal("the drain never ends")
				}
				isBack.Store(true)
				if pass(2 * timing.SlowRetry); !a.IsCollecting() {
					t.Error("the node answers again, and the drain should wait for its deposition")
				}
				x.remove(leaving)
				x.Receive(0)
				x.Step()
				a.StoreResults(nil, 0, 1)
				x.ExpectAfter(0, "the voucher", a.vouches)
			})
		})
	}
}

func TestADrainingNodeThatIsFirstMetJustBeforeItsRemovalMakesNobodyWait(t *testing.T) {
	withCluster(t, 6, nil, func(x *cluster) {
		x.start("b")
		x.start("c")
		x.start("e")
		a := x.start("a")
		a.askAll()
		x.nodes.Delete(round.NodeName("e"))
		x.Order(policy.Instruction{Drain: "d"})
		must.Get(a.View.Fresh(x.Context()))
		leaving := x.start("d")
		leaving.askAll()
		x.remove(leaving)
		x.Receive(0)
		x.Step()
		a.vouchAndStop()
	})
}

func TestANodeThatIsToldOfItsDrainConfirmsNothingWhileItLooksForTheOrder(t *testing.T) {
	withFive(t, func(x *cluster, a, b, _, _ *node) {
		x.Receive(0)
		told := &api.Inquiry{
			Word: a.ownWord(), Orders: round.Position{Count: 9}, WantsHandover: true, Draining: []round.NodeName{b.self},
		}
		if must.Get(b.Testify(a.self, told)); b.confirm("bank-0") == nil {
			t.Error(noDroppedReceipt + ": the other node may count it as lost, and would not hear of this receipt")
		}
		if pass(2 * greetAgainAfter); b.confirm("bank-0") != nil {
			t.Error("one false word stops the node for good")
		}
	})
}
