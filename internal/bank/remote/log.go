package remote

import (
	"context"
	"maps"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Federation returns what the kit says of the federation.
func (c *Cluster) Federation() kit.Federation { return c.env.(*network).federation }

// Orders returns the chain of operators' orders, once two nodes say that they were carried out. It checks
// each page before it asks for the next, so a node can make it hold nothing that an operator has not signed.
// A second node is asked to go on where the first stopped, since one could leave out the newest orders.
func (c *Cluster) Orders(ctx context.Context) (orders []*policy.SignedOrder, err error) {
	log, forged := policy.NewLog(c.Genesis), 0
	log.Revoked = policy.RevokedAtFounding(c.TwoOperators)
	err = c.OnTwoNodes(ctx, func(conn *api.Conn) error {
		for {
			page, err := conn.Orders(ctx, len(orders))
			if err != nil {
				return err
			}
			for _, signed := range page {
				if err := log.Add(c.env, signed); err != nil {
					forged++
					if forged < maxDamaged {
						return refusal.New(refusal.Unavailable, "a node sent a bad log: %v", err)
					}
					return err
				}
				orders = append(orders, signed)
			}
			if len(page) < api.OrdersPerPage {
				return nil
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return orders, c.confirmOrders(ctx, orders)
}

// CheckAbandoned returns what fetch does for round n, unless that is Abandoned
// and two nodes do not show an operator's order for it. Banks send an abandoned round's updates
// to the next. If both rounds then published, their difference could be one bank's update.
//
// Honest nodes have no such order between a restore and its resume. So that counts as
// an outage, and fetch is called again with what is left of the wait.
func (c *Cluster) CheckAbandoned(
	ctx context.Context, n round.Number, wait time.Duration, fetch func(wait time.Duration) error,
) error {
	began, retry := c.env.Now(), c.backoff()
	for left := wait; ; left = max(wait-c.env.Now().Sub(began), 0) {
		refused := fetch(left)
		if !refusal.Is(refused, refusal.Abandoned) || c.Notices().IsLost(n) {
			return refused
		}
		first, err := c.FirstNotGivenUp(ctx, n)
		if err != nil {
			return err
		}
		if first > n {
			return refused
		}
		if retry.wait(ctx, refused) != nil {
			return refusal.New(refusal.Unavailable, "no operator has signed for what a node says of round %d (%v); "+
				"keep its update out of other rounds, try again, and tell the operator if this goes on", n, refused)
		}
	}
}

// Log returns what operators did, oldest first. It checks every signature, that the
// orders form one chain from the kit's genesis, and that the chain has the order that
// nodes vouched for in the latest manifest, so that no node can cut the log short of that.
func (c *Cluster) Log(ctx context.Context) ([]policy.Action, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	var vouched round.Position
	if status.LatestPublished > 0 {
		m, err := c.Manifest(ctx, status.LatestPublished, record.Bare, 0)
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
		return nil, refusal.New(refusal.VerificationFailed,
			"the log lacks order %d, which the manifest of round %d names; tell the other banks and operators",
			n, status.LatestPublished)
	}
	return c.Actions(orders), nil
}

// Actions describes the orders that [Cluster.Orders] has returned.
func (c *Cluster) Actions(orders []*policy.SignedOrder) []policy.Action {
	log := policy.NewLog(c.Genesis)
	log.Revoked = policy.RevokedAtFounding(c.TwoOperators)
	for _, signed := range orders {
		log.Recall(signed)
	}
	return log.Actions
}

// Revoked returns what the kit and the notices so far have revoked.
func (c *Cluster) Revoked() round.Revocations {
	revoked := policy.RevokedAtFounding(c.TwoOperators)
	maps.Copy(revoked, c.Notices().Revoked)
	return revoked
}
