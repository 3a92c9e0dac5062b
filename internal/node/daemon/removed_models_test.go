package daemon

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/nodetest"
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
