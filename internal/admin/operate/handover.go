package operate

import (
	"context"
	"sync"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// haveHandedOver lets a node tell the others what it has witnessed, before its revocation is signed. A compromised
// node could file that together with another. One that does not answer is out of reach, and is revoked all the same.
func haveHandedOver(ctx context.Context, c *remote.Cluster, r round.Revocation) {
	if r.Serial != "" || r.Role == string(identity.Node) && c.Conn(round.NodeName(r.Name)) == nil {
		soon, cancel := context.WithTimeout(ctx, 2*timing.ProbeTimeout)
		defer cancel()
		_, _ = c.Status(soon) // It names the nodes that the kit lacks.
	}
	ctx, cancel := context.WithTimeout(ctx, timing.ProbeTimeout)
	defer cancel()
	var wg sync.WaitGroup
	for name := range c.Nodes() {
		if conn := c.Conn(name); conn != nil && (r.Serial != "" || r == round.RevocationOfNode(name)) {
			wg.Go(func() { _ = conn.HandOver(ctx, r) })
		}
	}
	wg.Wait()
}
