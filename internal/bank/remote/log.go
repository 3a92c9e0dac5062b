package remote

import (
	"context"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Federation returns what the kit says of the federation.
func (c *Cluster) Federation() kit.Federation { return c.env.(*network).federation }

// Orders returns the chain of operators' orders, as the nodes give it.
func (c *Cluster) Orders(ctx context.Context) (orders []*round.SignedOrder, err error) {
	for {
		page, err := ask(ctx, c.Any, func(conn *api.Conn) ([]*round.SignedOrder, error) { return conn.Orders(ctx, len(orders)) })
		if orders = append(orders, page...); err != nil || len(page) < api.OrdersPerPage {
			return orders, err
		}
	}
}

// Log returns what operators did, oldest first. It checks every signature, that the
// orders form one chain from the kit's genesis, and that the chain has the order that
// nodes vouched for in the latest manifest, so that no node can cut the log short of that.
func (c *Cluster) Log(ctx context.Context) ([]round.Action, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	var vouched round.Position
	if status.LatestPublished > 0 {
		m, err := c.Manifest(ctx, status.LatestPublished, round.Bare, 0)
		if err != nil {
			return nil, err
		}
		vouched = m.Orders
	}
	orders, err := c.Orders(ctx)
	if err != nil {
		return nil, err
	}
	if n := vouched.Count; n > uint64(len(orders)) || n > 0 && orders[n-1].Hash() != vouched.Hash {
		return nil, refusal.New(refusal.VerificationFailed, "the log lacks order %d, which the manifest of round %d names; tell the other banks and operators", n, status.LatestPublished)
	}
	log, _, err := round.ReadLog(c.Credentials(), c.Genesis, orders)
	return log, err
}
