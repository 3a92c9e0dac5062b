package daemon

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/nodetest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	shapes "github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Bug 426. Any other model whose records have gone must end the node.
func TestOnlyARemovedModelMayLoseItsRecords(t *testing.T) {
	shape := policy.Shape{
		Layout: shapes.Flat(9),
		Plan:   must.Get(plan.New(plan.Request{Profile: plan.Compact, Parameters: 9, Bound: 1, TotalWeight: 9})),
	}
	nodetest.WithCluster(t, 3, func(s *policy.Settings) { s.Key.Residue = shape.Plan.Residue }, func(x *nodetest.Cluster) {
		for _, name := range []string{"cards", "loans"} {
			x.Order(policy.Instruction{AddModel: &policy.NewModel{Name: name, Shape: shape, Terms: round.Terms{Quorum: 1}}})
		}
		x.Order(policy.Instruction{RemoveModel: "cards"})
		m := &machine{ledger: x.Ledger}
		if cards, loans := m.isEnding(x.Context(), "cards"), m.isEnding(x.Context(), "loans"); !cards || loans {
			x.Errorf("the removed model is ending: %v; the other is: %v", cards, loans)
		}
	})
}

// A revoked operator's recovery misleads a node, which takes an order there, and later rejoins the true ledger.
func TestOnlyAnOrderThatTheTrueLedgerHasDeletesAModel(t *testing.T) {
	suspend := func(bank round.Bank) policy.Instruction {
		return policy.Instruction{Cap: &policy.CapChange{Bank: bank}}
	}
	for name, test := range map[string]struct {
		node      func(x *nodetest.Cluster) *ledger.Ledger
		mayDelete bool
	}{
		"an order in the ledger": {mayDelete: true, node: func(x *nodetest.Cluster) *ledger.Ledger {
			x.Order(suspend("bank-0"))
			return x.Ledger
		}},
		"a recovery that the authority has not confirmed": {node: func(x *nodetest.Cluster) *ledger.Ledger {
			x.Commit(func(s *rules.State) (*rules.Change, error) { return s.SkipTo(100) })
			x.Order(suspend("bank-0"))
			return x.Ledger
		}},
		"an order in whose place the ledger has another": {node: func(x *nodetest.Cluster) *ledger.Ledger {
			first := nodetest.Kits.Policy(x.Genesis)
			kept := must.Get(x.State().Tip().Sign(nodetest.Kits.Operator("ops"), time.Now(), suspend("bank-0")))
			x.Order(suspend("bank-1"))
			l := ledger.New(x.Store, first, "", slog.New(slog.DiscardHandler))
			l.Recall(must.Get(first.With(kept)))
			go l.Run(x.Context())
			must.Get(l.Sync(x.Context()))
			return l
		}},
	} {
		nodetest.WithCluster(t, 3, nil, func(x *nodetest.Cluster) {
			m := &machine{ledger: test.node(x)}
			ctx, cancel := context.WithTimeout(x.Context(), nodetest.Never)
			defer cancel()
			if got := m.awaitSettledOrders(ctx); got != test.mayDelete {
				x.Errorf("with %s, the node deletes a removed model: %t", name, got)
			}
		})
	}
}
