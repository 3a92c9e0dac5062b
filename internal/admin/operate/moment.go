package operate

import (
	"context"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// An order applies from the round after the newest that it names. One node could name a far round, file the signed
// order itself, and so put it off. So an operator takes that round from two nodes.

// isDated reports whether an order changes only the rounds after the newest. A revocation has a way of its own.
func isDated(what policy.Instruction) bool {
	return what.Amend != nil || what.Cap != nil || what.Terms != nil || what.Reshape != nil || what.Revert != 0
}

// tipFor returns the tip at which to sign an order that conn is to carry out.
func tipFor(ctx context.Context, c *remote.Cluster, conn *api.Conn, what policy.Instruction) (*policy.Tip, error) {
	switch {
	case what.Abandon != nil: // One node could hide that the round has published, and then file the order itself.
		return c.AgreedTip(ctx, func(conn *api.Conn, ctx context.Context) (*policy.Tip, error) {
			return conn.TipToAbandon(ctx, what.Abandon.Round)
		})
	case what.Revert != 0:
		return c.AgreedTip(ctx, (*api.Conn).TipToRevert)
	case isDated(what):
		return c.AgreedTip(ctx, (*api.Conn).CheckedTip)
	case what.Revoke != nil:
		return conn.ProvenTip(ctx)
	}
	return conn.Tip(ctx)
}

// RevokeIfEmpty revokes a member in one added model ahead of the rest, unless its open round has an entry. Once the
// first model has the revocation it is too late to ask. If a second operator is needed, Revoke proposes it again.
func RevokeIfEmpty(ctx context.Context, model *remote.Cluster, r round.Revocation) error {
	_, err := revoke(api.RevokingIfEmpty(ctx, model.Model()), model, r)
	if OnlyProposed(err) != nil {
		return nil
	}
	return err
}

// revoke does not wait long for two nodes to agree, since they may be unable to until the revocation is carried out.
// It then revokes on one node's word, and once more on that of two. The earlier of the two moments counts.
func revoke(ctx context.Context, c *remote.Cluster, r round.Revocation) (*api.Outcome, error) {
	what, ask := Revocation(ctx, c, r), (*api.Conn).ProvenTip
	if r.Role == string(identity.Bank) { // A node that has forged the head must not escape by that.
		ask = (*api.Conn).CheckedTip
	}
	soon, cancel := context.WithTimeout(ctx, timing.LedgerRequest)
	defer cancel()
	if _, err := c.AgreedTip(soon, ask); err != nil {
		if _, err := Order(ctx, c, what); err != nil {
			return nil, err
		}
	}
	what, err := withApproval(ctx, c, what)
	if err != nil {
		return nil, err
	}
	return giveOnce(ctx, c, &what, func(*api.Conn) (*policy.Tip, error) { return c.AgreedTip(ctx, ask) })
}
