package holder

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestAHolderReadsTheOrdersThatFollowARestore(t *testing.T) {
	t.Parallel()
	p, genesis := newPanelWithLimit(t, 0), round.Hash{1}
	type chain = []*policy.SignedOrder
	add := func(before chain, operator string, newest round.Number, what policy.Instruction) chain {
		tip := policy.Tip{Position: round.Position{Hash: genesis}, Moment: round.Moment{Newest: newest}}
		if n := len(before); n > 0 {
			tip.Position = round.Position{Count: uint64(n), Hash: before[n-1].Hash()}
		}
		return append(slices.Clone(before), must.Get(tip.Sign(p.kits.Operator(operator), time.Now(), what)))
	}
	revoke := func(before chain, role, name string) chain {
		return add(before, "olga", 1, policy.Instruction{Revoke: &round.Revocation{Role: role, Name: name}})
	}
	// show restarts the holder and gives it one node's orders. It wants just these nodes to be revoked then.
	show := func(what string, orders chain, want ...string) {
		t.Helper()
		p.restart(0)
		h := p.holders[0]
		h.RecallOrders(genesis, false)
		h.ReadOrders(t.Context(), func(_ context.Context, after int) (chain, error) {
			return orders[min(after, len(orders)):], nil
		})
		revoked := slices.DeleteFunc([]string{"a", "b", "c", "d", "e"}, func(name string) bool {
			return h.checkRevoked(identity.Identity{Role: identity.Node, Name: name}, round.AtAnyMoment) == nil
		})
		if !slices.Equal(revoked, want) {
			t.Fatalf("after %s it takes %v for revoked, want %v", what, revoked, want)
		}
	}
	resume := policy.Instruction{Resume: true}
	backup := revoke(nil, "node", "a")
	lost := revoke(revoke(revoke(backup, "node", "b"), "operator", "mallory"), "bank", "birch")
	show("the first orders", lost, "a", "b")
	show("a fork with no restore", revoke(backup, "node", "e"), "a", "b")
	show("a revoked operator's restore", revoke(add(backup, "mallory", 999, resume), "node", "e"), "a", "b")
	restored := revoke(add(backup, "olga", 99, resume), "node", "c")
	show("a restore", restored, "a", "b", "c")
	show("the lost orders again", revoke(lost, "node", "e"), "a", "b", "c")
	show("a later order", revoke(restored, "node", "d"), "a", "b", "c", "d")
}

// Bug 351.
func TestAHolderGoesOnFromOrdersThatItsKitCanNoLongerVerify(t *testing.T) {
	t.Parallel()
	p, former, genesis := newPanelWithLimit(t, 0), newPanelWithLimit(t, 0), round.Hash{1}
	tip := policy.Tip{Position: round.Position{Hash: genesis}}
	first := must.Get(tip.Sign(former.kits.Operator("olga"), time.Now(), policy.Instruction{Mail: 1}))
	tip.Position = round.Position{Count: 1, Hash: first.Hash()}
	second := must.Get(tip.Sign(p.kits.Operator("olga"), time.Now(), policy.Instruction{Mail: 2}))
	h := p.holders[0]
	h.orders.orders = []*policy.SignedOrder{first}
	h.saveOrders()
	p.restart(0)
	h = p.holders[0]
	h.RecallOrders(genesis, false)
	h.ReadOrders(t.Context(), func(_ context.Context, after int) ([]*policy.SignedOrder, error) {
		return []*policy.SignedOrder{first, second}[after:], nil
	})
	if h.Orders() != 2 {
		t.Errorf("it has read %d of 2 orders", h.Orders())
	}
}

func TestAHolderDeletesTheSharesOfAModelThatARestoreHasLost(t *testing.T) {
	t.Parallel()
	p, genesis := newPanelWithLimit(t, 0), round.Hash{1}
	sign := func(newest round.Number, what policy.Instruction) []*policy.SignedOrder {
		tip := policy.Tip{Position: round.Position{Hash: genesis}, Moment: round.Moment{Newest: newest}}
		return []*policy.SignedOrder{must.Get(tip.Sign(p.kits.Operator("olga"), time.Now(), what))}
	}
	h, lost := p.holders[0], p.envelopes[0].Header.Scope
	lost.Model = "cards"
	must.Do(h.disk.MkdirAll(h.disk.roundPath(lost, "")))
	h.RecallOrders(genesis, false)
	h.orders.orders = sign(1, policy.Instruction{AddModel: &policy.NewModel{Name: lost.Model}})
	h.ReadOrders(t.Context(), func(context.Context, int) ([]*policy.SignedOrder, error) {
		return sign(99, policy.Instruction{Resume: true}), nil
	})
	if kept := must.Get(h.disk.rounds()); !slices.Equal(kept, []holders.Scope{p.envelopes[0].Header.Scope}) {
		t.Errorf("it keeps the shares of %v", kept)
	}
}
