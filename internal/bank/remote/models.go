package remote

import (
	"context"
	"fmt"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Model is the name of the added model that the calls are about, or "" for the first.
func (c *Cluster) Model() string { return c.Credentials().Model() }

// Kit returns the kit as it is for that model.
func (c *Cluster) Kit() *kit.Kit {
	return &kit.Kit{Credentials: c.Credentials(), Federation: c.Federation()}
}

// Shapes reads the model's chain of orders, checks it, and returns the shapes that it gives the model.
func (c *Cluster) Shapes(ctx context.Context) ([]round.OrderedShape, error) {
	orders, err := c.Orders(ctx)
	if err != nil {
		return nil, err
	}
	return round.ShapesIn(orders)
}

// NewestShape returns the model's shape by the signed orders, or nil if it is still the one in the kits.
// An operator that signs a shape again must not take it from one node's snapshot.
func (c *Cluster) NewestShape(ctx context.Context) (*round.Shape, error) {
	shapes, err := c.Shapes(ctx)
	if len(shapes) > 0 {
		return &shapes[len(shapes)-1].Shape, err
	}
	if err != nil || c.First == nil {
		return nil, err
	}
	origin, err := c.First.Origin(ctx, c.Model())
	if err != nil {
		return nil, err
	}
	return &origin.Shape.Shape, nil
}

// Origin reads how a model began from the signed orders. c must be the first model's.
func (c *Cluster) Origin(ctx context.Context, name string) (*round.Origin, error) {
	orders, err := c.Orders(ctx)
	if err != nil {
		return nil, err
	}
	return round.ReadOrigin(c.Credentials(), c.Genesis, orders, name)
}

// ForModel returns the same cluster for calls about one model. c must be the first model's.
func (c *Cluster) ForModel(ctx context.Context, name string) (*Cluster, error) {
	if name == "" || name == round.FirstModel {
		return c, nil
	}
	origin, err := c.Origin(ctx, name)
	if err != nil {
		return nil, err
	}
	return c.ForOrigin(origin), nil
}

// ForOrigin is ForModel for a model whose origin has been read before.
func (c *Cluster) ForOrigin(origin *round.Origin) *Cluster {
	other := New(c.Kit().ForModel(origin), c.env.(*network).dialer.Wrap)
	other.Patience, other.UplinkMBS, other.First = c.Patience, c.UplinkMBS, c
	other.nodes.addFallbacks(c.Addresses())
	if c.memory != nil {
		other.UseMemory(c.memory)
	}
	other.Remember(origin.Revoked...)
	return other
}

// revokeInModels repeats a revocation in the chain of each added model. Nodes refuse
// the owner's calls without that, but would still count its signatures there.
func (c *Cluster) revokeInModels(ctx context.Context, r round.Revocation, first *api.Outcome) error {
	for _, name := range first.Models {
		model, err := c.ForModel(ctx, name)
		if err != nil {
			return err
		}
		defer model.CloseIdle()
		outcome, err := model.revoke(ctx, r)
		switch {
		case refusal.Is(err, refusal.BadRequest) && r.Role == string(identity.Bank): // the first model took the order, so this is a bank that is not on this roster
		case err != nil:
			return fmt.Errorf("model %s has yet to revoke %s, so give the order again: %w", name, r, err)
		case outcome.Warning != "":
			first.Warning += fmt.Sprintf(" Model %s: %s", name, outcome.Warning)
		}
	}
	return nil
}
