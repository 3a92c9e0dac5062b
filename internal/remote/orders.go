package remote

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"github.com/sealedsum/sealedsum/internal/api"
	"github.com/sealedsum/sealedsum/internal/clock"
	"github.com/sealedsum/sealedsum/internal/identity"
	"github.com/sealedsum/sealedsum/internal/round"
)

const askAgainAfter = 250 * time.Millisecond

// Credentials are those of the kit.
func (c *Cluster) Credentials() *identity.Credentials { return c.credentials }

func ask[T any](ctx context.Context, c *Cluster, method, path string, body any) (answer T, err error) {
	err = c.Any(ctx, func(conn *api.Conn) error { return conn.Call(ctx, method, path, body, &answer) })
	return answer, err
}

// SetCap enrols a bank, changes its cap or, with 0, suspends it.
func (c *Cluster) SetCap(ctx context.Context, bank round.Bank, limit uint64) (*api.Outcome, error) {
	return ask[*api.Outcome](ctx, c, http.MethodPut, "/v1/banks/"+url.PathEscape(string(bank))+"/cap", api.Cap{Cap: &limit})
}

// Amend changes settings, or rotates the key.
func (c *Cluster) Amend(ctx context.Context, a round.Amendment) (*api.Outcome, error) {
	return ask[*api.Outcome](ctx, c, http.MethodPatch, "/v1/settings", a)
}

// Revoke bars a certificate or a holder. Each node refuses it as soon as it
// has the outcome's revision, which Spread waits for.
func (c *Cluster) Revoke(ctx context.Context, r round.Revocation) (*api.Outcome, error) {
	return ask[*api.Outcome](ctx, c, http.MethodPost, "/v1/revocations", r)
}

// Spread waits until every node that is not marked down has followed the
// ledger to a revision, or wait has passed. It returns the nodes that have not.
func (c *Cluster) Spread(ctx context.Context, revision int64, wait time.Duration) ([]round.NodeName, error) {
	for until := time.Now().Add(wait); ; clock.Sleep(ctx, askAgainAfter) {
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
		if !expected || time.Now().After(until) {
			return behind, nil
		}
	}
}

// SetDraining starts or stops moving a node's shards and vote to others.
func (c *Cluster) SetDraining(ctx context.Context, name round.NodeName, draining bool) (*api.Outcome, error) {
	return ask[*api.Outcome](ctx, c, http.MethodPut, "/v1/nodes/"+url.PathEscape(string(name))+"/draining", api.Draining{Draining: draining})
}

// Remove removes a draining node for good, unless the outcome says that it is
// waiting for something.
func (c *Cluster) Remove(ctx context.Context, name round.NodeName) (*api.Outcome, error) {
	return ask[*api.Outcome](ctx, c, http.MethodDelete, "/v1/nodes/"+url.PathEscape(string(name)), nil)
}

// Drain takes a node out of service, waits until nothing needs it, and removes
// it. It tells waiting each new reason to wait.
func (c *Cluster) Drain(ctx context.Context, name round.NodeName, waiting func(reason string)) (*api.Outcome, error) {
	// The kit may name no node but this one, which will soon stop answering.
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	for _, n := range status.Nodes {
		c.learn([]api.Address{n.Address})
	}
	if _, err := c.SetDraining(ctx, name, true); err != nil {
		return nil, err
	}
	for told := ""; ; clock.Sleep(ctx, askAgainAfter) {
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
	return ask[*round.Snapshot](ctx, c, http.MethodGet, "/v1/ledger", nil)
}

// Log returns what operators did, oldest first.
func (c *Cluster) Log(ctx context.Context) ([]round.Action, error) {
	return ask[[]round.Action](ctx, c, http.MethodGet, "/v1/log", nil)
}
