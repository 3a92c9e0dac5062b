package remote

import (
	"context"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// ConfirmLatest holds one node's status to the latest round that two nodes name. If that is another, the round has
// published meanwhile or the node lies, and s is replaced. It fails if no two nodes agree.
// It takes a revert only from the signed orders.
func (c *Cluster) ConfirmLatest(ctx context.Context, s *api.Status) error {
	isConfirmed, latest, err := c.agreeOnLatest(ctx, s)
	if err != nil {
		return refusal.New(refusal.From(err).Code, "%s. One node's status says: %s", refusal.From(err).Message, s.Why)
	}
	if !isConfirmed {
		c.replaceStatus(ctx, s, latest.Round)
	}
	if s.Discarded == nil && !latest.IsRevertRecent {
		s.BaseRound = s.LatestPublished
		return nil
	}
	orders, err := c.Orders(ctx)
	if err != nil {
		return err
	}
	reverts, said := policy.RevertsIn(orders), s.BaseRound
	s.SetBase(reverts)
	if s.LatestUnknown { // No round has published since a restore, so only the last revert can still be to come.
		s.BaseRound = 0
		if len(reverts) > 0 && reverts[len(reverts)-1].To == said {
			s.BaseRound = said
		}
	}
	return nil
}

// replaceStatus makes the rest of a status fit the latest round, if one of the first few nodes has such a status.
func (c *Cluster) replaceStatus(ctx context.Context, s *api.Status, latest round.Number) {
	tries, disks := 0, s.Disks
	for name := range c.Nodes() {
		soon, cancel := context.WithTimeout(ctx, statusWithin)
		other, err := c.statusOf(soon, c.nodes.conn(name))
		cancel()
		if err == nil && !other.LatestUnknown && other.LatestPublished >= latest {
			*s = *other
			break
		}
		tries++
		if tries == triesPerPause {
			break
		}
	}
	s.LatestPublished, s.LatestUnknown, s.Disks = latest, false, disks
	if s.OpenRound <= latest {
		s.OpenRound = 0
	}
}

// agreeOnLatest reports whether two nodes say what a status does, and returns the round that they name, if any.
func (c *Cluster) agreeOnLatest(ctx context.Context, s *api.Status) (isSame bool, latest api.RoundInfo, err error) {
	if s.LatestUnknown { // No node names a round after a restore.
		isSame, err = agreeOn(ctx, c, "restore", func(conn *api.Conn, ctx context.Context) (bool, error) {
			other, err := conn.Status(ctx)
			return err == nil && other.LatestUnknown, err
		})
		if isSame || err != nil {
			return isSame, latest, err
		}
	}
	info, err := c.Latest(ctx)
	if err == nil {
		latest = *info
	} else if !refusal.Is(err, refusal.NotPublished) {
		return false, latest, err
	}
	return !s.LatestUnknown && latest.Round == s.LatestPublished, latest, nil
}
