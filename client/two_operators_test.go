package client_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// withTwoOperators runs a test in a federation that was dealt with them, after two rounds.
func withTwoOperators(t *testing.T, test func(w *world, oscar *remote.Cluster)) {
	spec := specOf(4, 4, 0)
	spec.Operators = []dealer.Operator{{Name: dealer.DefaultOperator}, {Name: "oscar"}}
	spec.Federation.TwoOperators = true
	inMemory(t, spec, func(w *world) {
		w.play(1, 0, 1, 2, 3)
		w.play(2, 0, 1, 2, 3)
		k := must.Get(kit.Open(dealer.OperatorDir(w.dir, "oscar")))
		test(w, remote.New(k, w.networkOf(k)))
	})
}

func (w *world) signAs(operator *remote.Cluster, what policy.Instruction) *policy.SignedOrder {
	return must.Get(w.state().Tip().Sign(operator.Credentials(), time.Now(), what))
}

func (w *world) propose(operator *remote.Cluster, what policy.Instruction) *policy.SignedOrder {
	w.Helper()
	if _, err := operate.Order(w.Context(), operator, what); operate.OnlyProposed(err) == nil {
		w.Fatalf("one operator's order to %s gives %v", what.Subject(), err)
	}
	orders := w.state().Orders
	return orders[len(orders)-1]
}

// refusesToFile wants a node to refuse an order, and every node's view to leave it out if another files it.
func (w *world) refusesToFile(why string, signed *policy.SignedOrder) {
	w.Helper()
	if _, err := w.operator.Conn("node-0").Give(w.Context(), signed); err == nil || !refusal.From(err).NeedsApproval {
		w.Errorf("%s: a node answers the order to %s with %v", why, signed.Peek(), err)
	}
	if _, err := w.state().Policy.With(signed); err == nil {
		w.Errorf("%s: a view takes the order to %s from the ledger", why, signed.Peek())
	}
}

func TestNodesTakeNoFinalOrderWithoutAnotherOperatorsProposal(t *testing.T) {
	withTwoOperators(t, func(w *world, oscar *remote.Cluster) {
		w.pin(1)
		key := w.state().Settings.Key
		key.ID[0]++
		forAnother := w.propose(oscar, policy.Instruction{Revoke: &round.Revocation{Role: "bank", Name: "bank-0"}})
		for _, what := range []policy.Instruction{
			{Revoke: &round.Revocation{Role: "bank", Name: "bank-3"}},
			{Revoke: &round.Revocation{Role: "operator", Name: "oscar"}},
			{Revoke: &round.Revocation{Serial: "abc"}},
			{Revoke: new(round.RevocationOfNode("node-3"))},
			{Drain: "node-3"},
			{Abandon: &policy.Abandonment{Round: 3, Reason: "mine"}},
			{Revert: 1},
			{Unpin: 1},
			{Amend: &policy.Amendment{RetainRounds: new(1)}},
			{Amend: &policy.Amendment{RetainRounds: new(1), ExpireNow: true}},
			{Amend: &policy.Amendment{Key: &key}},
			{BarKeys: []round.KeyID{key.ID}},
		} {
			w.refusesToFile("no approval", w.signAs(w.operator, what))
			for why, approval := range map[string]*policy.SignedOrder{
				"its own proposal":           w.propose(w.operator, what),
				"another order's proposal":   forAnother,
				"a proposal that is unfiled": w.signAs(oscar, policy.Instruction{Propose: what.Subject()}),
			} {
				what.Approval = approval
				w.refusesToFile(why, w.signAs(w.operator, what))
			}
			what.Approval, what.Permit = nil, []byte("not the authority's")
			w.refusesToFile("a false permit", w.signAs(w.operator, what))
		}
		w.play(3, 0, 1, 2, 3)
	})
}

func TestAProposalEndsWhenItIsUsedOrWithdrawnOrOld(t *testing.T) {
	withTwoOperators(t, func(w *world, oscar *remote.Cluster) {
		what := policy.Instruction{Revert: 1}
		what.Approval = w.propose(oscar, what)
		must.Get(operate.Order(w.Context(), oscar, policy.Instruction{Withdraw: true}))
		w.refusesToFile("withdrawn", w.signAs(w.operator, what))

		what.Approval = w.propose(oscar, what)
		signed := w.signAs(w.operator, what)
		if err := w.state().CheckApprovalAt(signed.Peek(), time.Now().Add(policy.ProposalLife+time.Hour), 0); err == nil {
			w.Error("a backdated order can use a proposal that has lapsed")
		}
		must.Get(w.operator.Conn("node-0").Give(w.Context(), signed))

		w.propose(oscar, policy.Instruction{Revert: 2})
		must.Do(w.revert(2))
		w.refusesToFile("used", w.signAs(w.operator, what))
	})
}

func TestTwoOperatorsCanAgreeToRevokeOneOfThem(t *testing.T) {
	withTwoOperators(t, func(w *world, oscar *remote.Cluster) {
		what := policy.Instruction{Revoke: &round.Revocation{Role: "operator", Name: "oscar"}}
		w.propose(w.operator, what)
		w.propose(oscar, what)
		must.Get(operate.Revoke(w.Context(), w.operator, *what.Revoke))
		if !w.state().Revoked.Has(*what.Revoke) {
			w.Fatal("oscar is not revoked")
		}
		w.play(3, 0, 1, 2, 3)
	})
}

// Here all the nodes show the orders, so only the bank's own check is left.
func TestABankBelievesNoFinalOrderOfOneOperator(t *testing.T) {
	withTwoOperators(t, func(w *world, oscar *remote.Cluster) {
		revocation := round.RevocationOfNode("node-1")
		var shown *policy.SignedOrder
		w.intercept(func(e *exchange) {
			e.deliver()
			if strings.HasSuffix(e.URL.Path, "/orders") || strings.HasSuffix(e.URL.Path, "/notices") {
				page := []*policy.SignedOrder{}
				if e.URL.Query().Get("after") == "0" {
					page = append(page, shown)
				}
				e.answer = must.Get(json.Marshal(page))
			}
		})
		k := must.Get(kit.Open(dealer.BankDir(w.dir, bankName(0))))
		bank := remote.New(k, w.networkOf(k))
		for _, what := range []policy.Instruction{{Revert: 1}, {Revoke: &revocation}} {
			shown = w.signAs(w.operator, what)
			if _, err := bank.Orders(w.Context()); !refusal.Is(err, refusal.VerificationFailed) {
				w.Errorf("a log with one operator's order to %s gives %v", what.Subject(), err)
			}
		}
		if heard := bank.LearnRevocations(w.Context()); heard != nil {
			w.Errorf("the bank has taken one operator's revocation: %v", heard)
		}
		approval := w.signAs(oscar, policy.Instruction{Propose: shown.Peek().Subject()})
		shown = w.signAs(w.operator, policy.Instruction{Revoke: &revocation, Approval: approval})
		if bank.LearnRevocations(w.Context()); !bank.Revoked().Has(revocation) {
			w.Error("the bank has not taken two operators' revocation")
		}
	})
}

func TestARevertEndsTheProposalOfAnother(t *testing.T) {
	withTwoOperators(t, func(w *world, oscar *remote.Cluster) {
		w.play(3, 0, 1, 2, 3)
		old := policy.Instruction{Revert: 2}
		old.Approval = w.propose(oscar, old)
		w.propose(oscar, policy.Instruction{Revert: 1})
		must.Do(w.revert(1))
		if _, err := w.operator.Conn("node-0").Give(w.Context(), w.signAs(w.operator, old)); err == nil {
			w.Fatal("a proposal from before the last revert has been carried out")
		}
		w.propose(oscar, policy.Instruction{Revert: 2})
		must.Do(w.revert(2))
	})
}

// Such a federation has several operators, and a genesis that says nothing of them.
func TestOneOperatorCannotRevertAFederationFromBeforeTheRuleOfTwo(t *testing.T) {
	if knownbug.Stands(t, "bug 631", "one operator has reverted the model") {
		return
	}
	spec := specOf(3, 3, 0)
	spec.Operators = []dealer.Operator{{Name: dealer.DefaultOperator}, {Name: "oscar"}}
	inMemory(t, spec, func(w *world) {
		w.play(1, 0, 1, 2)
		w.play(2, 0, 1, 2)
		if w.revert(1) == nil {
			w.Fatal("one operator has reverted the model")
		}
	})
}
