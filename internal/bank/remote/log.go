package remote

import (
	"context"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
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

// Log returns what operators did, oldest first, once it has checked every
// signature and that the orders form one chain from the kit's genesis.
func (c *Cluster) Log(ctx context.Context) ([]round.Action, error) {
	orders, err := c.Orders(ctx)
	if err != nil {
		return nil, err
	}
	return round.ReadLog(c.Credentials(), c.Federation().Genesis, orders)
}
