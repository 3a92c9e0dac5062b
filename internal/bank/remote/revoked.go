package remote

import (
	"context"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// showRevocations is for a round that lists a working node which this bank knows to be revoked. A restore has then
// lost that order, and the bank would refuse a result that the node signs. It shows each order until a node takes it.
func (c *Cluster) showRevocations(ctx context.Context, info *api.RoundInfo) {
	if c.env.Self().Role != identity.Bank {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timing.LedgerRequest)
	defer cancel()
	for _, notice := range c.Notices().All {
		for _, node := range info.Nodes {
			if notice.Order == nil || notice.Revoked == nil || node.Down ||
				*notice.Revoked != round.RevocationOfNode(node.Name) {
				continue
			}
			shown := record.Complaint{Revocation: (*round.LostOrder)(notice.Order)}
			if _, was := c.shown.Load(notice.Hash); !was && c.complain(ctx, info.Round, record.Forged, shown) == nil {
				c.shown.Store(notice.Hash, true)
			}
		}
	}
}
