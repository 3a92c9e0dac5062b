package operate

import (
	"context"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Overview returns an operator's overview, from a node that is in touch with
// the ledger if one of the first few is.
func Overview(ctx context.Context, c *remote.Cluster) (overview *api.Overview, err error) {
	tries := 0
	err = c.Any(ctx, func(conn *api.Conn) error {
		answer, err := conn.Overview(ctx)
		tries++
		if err == nil {
			overview = answer
			if answer.Outlook != api.Unknown {
				return nil
			}
			err = refusal.New(refusal.Unavailable, "%s", answer.Why)
		}
		if overview != nil && tries >= round.Replicas {
			return nil
		}
		return err
	})
	if overview != nil {
		return overview, nil
	}
	return nil, err
}

// Snapshot returns the settings, the roster, the revocations and the retained rounds.
func Snapshot(ctx context.Context, c *remote.Cluster) (*policy.Snapshot, error) {
	return remote.Ask(ctx, c.Any, func(conn *api.Conn) (*policy.Snapshot, error) { return conn.Snapshot(ctx) })
}

// Certificates returns what the cluster knows of when the members' certificates expire.
func Certificates(ctx context.Context, c *remote.Cluster) ([]api.Certificate, error) {
	return remote.Ask(ctx, c.Any, func(conn *api.Conn) ([]api.Certificate, error) { return conn.Certificates(ctx) })
}

// NewestShape returns the model's shape by the signed orders, or nil if it is still the one in the kits.
// An operator that signs a shape again must not take it from one node's snapshot.
func NewestShape(ctx context.Context, c *remote.Cluster) (*policy.Shape, error) {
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

// Preview has a node check an instruction, which nobody signs.
func Preview(ctx context.Context, c *remote.Cluster, what policy.Instruction) (*api.Preview, error) {
	what, err := withApproval(ctx, c, what)
	if err != nil {
		return nil, err
	}
	return remote.Ask(ctx, c.Any, func(conn *api.Conn) (*api.Preview, error) { return conn.Preview(ctx, what) })
}
