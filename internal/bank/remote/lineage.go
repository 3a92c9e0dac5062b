package remote

import (
	"context"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Lineage goes back along the chain of manifests from round last, as far as round first. It gives visit each one,
// verified, and says whether round last descends from it. It returns the operators' orders so far, which it has
// checked against the manifests.
func (c *Cluster) Lineage(
	ctx context.Context, first, last round.Number, visit func(m *record.Manifest, isAncestor bool) error,
) ([]policy.Action, error) {
	m, err := c.Manifest(ctx, last, record.Short, 0)
	if err != nil {
		return nil, err
	}
	orders, err := c.Orders(ctx) // It comes second, so it has all that the manifest names.
	if err != nil {
		return nil, err
	}
	reverts := policy.RevertsIn(orders)
	for ancestor := last; ; {
		n := m.Orders.Count
		if n > uint64(len(orders)) || n > 0 && orders[n-1].Hash() != m.Orders.Hash ||
			m.Base() != reverts.BaseOf(m.Previous, m.Round) {
			return nil, refusal.New(refusal.VerificationFailed,
				"the manifest of round %d does not agree with the operators' orders; tell the other banks and operators", m.Round)
		}
		if err := visit(m, m.Round == ancestor); err != nil {
			return nil, err
		}
		if m.Round == ancestor {
			ancestor = m.Base()
		}
		if m.Previous < max(first, 1) {
			return c.Actions(orders), nil
		}
		earlier, err := c.Manifest(ctx, m.Previous, record.Short, 0)
		if err != nil {
			return nil, err
		}
		if why := m.ContradictsManifest(earlier); why != "" {
			return nil, refusal.New(refusal.VerificationFailed, "the cluster shows two histories: %s; tell the other banks", why)
		}
		m = earlier
	}
}
