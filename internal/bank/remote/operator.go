package remote

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// The methods in this file need an operator's kit.

// Overview returns an operator's overview, from a node that is in touch with
// the ledger if one of the first few is.
func (c *Cluster) Overview(ctx context.Context) (overview *api.Overview, err error) {
	tries := 0
	err = c.Any(ctx, func(conn *api.Conn) error {
		answer, err := conn.Overview(ctx)
		if tries++; err == nil {
			if overview = answer; answer.Outlook != api.Unknown {
				return nil
			}
			err = refusal.New(refusal.Unavailable, "%s", answer.Why)
		}
		if overview != nil && tries >= triesPerPause {
			return nil
		}
		return err
	})
	if overview != nil {
		return overview, nil
	}
	return nil, err
}

// Order signs an order and gives it. Giving the same order again does nothing.
//
// It succeeds only once two nodes have said that the order is carried out. The first may only
// pretend, and keep the signed order for a worse moment. If it was honest, the second does nothing.
func (c *Cluster) Order(ctx context.Context, what round.Instruction) (*api.Outcome, error) {
	var outcome *api.Outcome
	err := c.onTwoNodes(ctx, func(conn *api.Conn) error {
		answer, err := conn.Order(ctx, c.Credentials(), what)
		if err != nil {
			return err
		}
		if outcome == nil {
			outcome = answer
			return nil
		}
		outcome.Revision, outcome.Models = answer.Revision, slices.Concat(outcome.Models, answer.Models)
		// The first may have had the order dated far ahead, and would not say so.
		if what.Reshape != nil || what.Amend != nil && what.Amend.Key != nil {
			outcome.NextRound = max(outcome.NextRound, answer.NextRound)
		}
		outcome.Waiting, outcome.Warning = cmp.Or(outcome.Waiting, answer.Waiting), cmp.Or(outcome.Warning, answer.Warning)
		return nil
	})
	if err != nil {
		return nil, err
	}
	outcome.Models = slices.Compact(slices.Sorted(slices.Values(outcome.Models)))
	return outcome, nil
}

// OpenRound opens round n now.
func (c *Cluster) OpenRound(ctx context.Context, n round.Number) error {
	_, err := c.Order(ctx, round.Instruction{Open: n})
	return err
}

// Abandon gives up round n for good.
func (c *Cluster) Abandon(ctx context.Context, n round.Number, reason string) error {
	_, err := c.Order(ctx, round.Instruction{Abandon: &round.Abandonment{Round: n, Reason: reason}})
	return err
}

// SetCap enrols a bank, changes its cap or, with 0, suspends it.
func (c *Cluster) SetCap(ctx context.Context, bank round.Bank, limit uint64) (*api.Outcome, error) {
	return c.SetWeights(ctx, bank, 0, limit)
}

// SetWeights is SetCap that also gives the bank a least weight, unless that is 0.
func (c *Cluster) SetWeights(ctx context.Context, bank round.Bank, least, limit uint64) (*api.Outcome, error) {
	return c.Order(ctx, round.Instruction{Cap: &round.CapChange{Bank: bank, Cap: limit, Least: least}})
}

// Amend changes settings, or rotates the key.
func (c *Cluster) Amend(ctx context.Context, a round.Amendment) (*api.Outcome, error) {
	return c.Order(ctx, round.Instruction{Amend: &a})
}

// Revoke bars a certificate or an owner. Each node refuses it as soon as it
// has the outcome's revision, which Spread waits for.
func (c *Cluster) Revoke(ctx context.Context, r round.Revocation) (*api.Outcome, error) {
	outcome, err := c.revoke(ctx, r)
	if err != nil {
		return nil, err
	}
	return outcome, c.revokeInModels(ctx, r, outcome)
}

func (c *Cluster) revoke(ctx context.Context, r round.Revocation) (*api.Outcome, error) {
	return c.Order(ctx, round.Instruction{Revoke: new(r.Canonical())})
}

// Spread waits until every node that is not marked down has followed the
// ledger to a revision, or wait has passed. It returns the nodes that have not.
func (c *Cluster) Spread(ctx context.Context, revision int64, wait time.Duration) ([]round.NodeName, error) {
	for until := c.env.Now().Add(wait); ; c.env.Sleep(ctx, timing.Retry) {
		status, err := c.Status(ctx)
		if err != nil {
			return nil, err
		}
		behind, expected := []round.NodeName{}, false
		for _, n := range status.Nodes {
			if n.Health == nil || n.Health.Revision < revision {
				behind, expected = append(behind, n.Name), expected || !n.Down
			}
		}
		if !expected || c.env.Now().After(until) {
			return behind, nil
		}
	}
}

// SetDraining starts or stops moving a node's shards and vote to others.
func (c *Cluster) SetDraining(ctx context.Context, name round.NodeName, draining bool) (*api.Outcome, error) {
	if draining {
		return c.Order(ctx, round.Instruction{Drain: name})
	}
	return c.Order(ctx, round.Instruction{Keep: name})
}

// Remove removes a draining node for good, unless the outcome says that it is
// waiting for something.
func (c *Cluster) Remove(ctx context.Context, name round.NodeName) (*api.Outcome, error) {
	return c.Order(ctx, round.Instruction{Remove: name})
}

// Drain takes a node out of service, waits until nothing needs it, and removes
// it. It tells waiting each new reason to wait.
func (c *Cluster) Drain(ctx context.Context, name round.NodeName, waiting func(reason string)) (*api.Outcome, error) {
	// The kit may name no node but this one, which will soon stop answering. The status names the others.
	if _, err := c.Status(ctx); err != nil {
		return nil, err
	}
	if _, err := c.SetDraining(ctx, name, true); err != nil {
		return nil, err
	}
	for told := ""; ; c.env.Sleep(ctx, timing.Retry) {
		outcome, err := c.Remove(ctx, name)
		if err != nil || outcome.Waiting == "" {
			return outcome, err
		}
		if outcome.Waiting != told {
			told = outcome.Waiting
			waiting(told)
		}
	}
}

// Snapshot returns the settings, the roster, the revocations and the retained rounds.
func (c *Cluster) Snapshot(ctx context.Context) (*round.Snapshot, error) {
	return ask(ctx, c.Any, func(conn *api.Conn) (*round.Snapshot, error) { return conn.Snapshot(ctx) })
}

// Consents gathers the banks' own signatures of a round from the nodes. Nodes store them
// in the background, so if some are lacking it tries again for a few seconds.
func (c *Cluster) Consents(ctx context.Context, m *round.Manifest) round.Consents {
	consents := round.Consents{}
	for until := c.env.Now().Add(timing.QueueWait); ; c.env.Sleep(ctx, timing.Retry) {
		for name := range c.nodes.healthyFirst(c.nodes.names()) {
			if encoded, err := c.Conn(name).Consents(ctx, m.Round); err == nil {
				consents.Add(c.env, m, encoded)
			}
			if len(consents) == len(m.Banks) {
				return consents
			}
		}
		if c.env.Now().After(until) || ctx.Err() != nil {
			return consents
		}
	}
}
