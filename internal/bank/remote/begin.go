package remote

import (
	"context"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// awaitAdmission is Begin for a bank that will wait until the cluster has room.
// On a cluster that has room it takes one round trip.
func (c *Cluster) awaitAdmission(ctx context.Context, n round.Number, b api.Begin) (*api.RoundInfo, error) {
	probeBytes := 0
	return c.roundInfo(ctx, func(node Node) (*api.RoundInfo, error) {
		if b.Ticket == "" {
			info, err := node.Begin(ctx, n, b)
			if err != nil || !info.Wait {
				return info, err
			}
			b.Ticket, probeBytes = info.Ticket, min(info.ProbeBytes, len(probePadding))
		}
		// The probe runs beside the wait, so it delays nobody who is admitted anyway.
		waiting, stop := context.WithCancel(ctx)
		probed := make(chan string, 1)
		go func() {
			ticket := ""
			if ticket, probeBytes = probeLink(waiting, node, n, probeBytes); ticket != "" {
				stop()
			}
			probed <- ticket
		}()
		info, err := node.Begin(waiting, n, b)
		stop()
		if ticket := <-probed; ticket != "" {
			b.Ticket = ticket
			info, err = node.Begin(ctx, n, b)
		}
		if err == nil && info.Wait {
			return nil, refusal.New(refusal.Overloaded, "the cluster is busy with earlier uploads; try again shortly")
		}
		return info, err
	})
}

var probePadding [4 << 20]byte

// probeLink lets a node measure the bank's link. It returns a better ticket if the
// link is slow. If the node gave no verdict, it returns the size for a later attempt.
func probeLink(ctx context.Context, node Node, n round.Number, bytes int) (ticket string, bytesLater int) {
	const maxProbes = 3
	for i := 0; i < maxProbes && bytes > 0; i++ {
		probed, err := node.Probe(ctx, n, probePadding[:bytes])
		if err != nil {
			return "", bytes
		}
		if !probed.Again {
			return probed.Ticket, 0
		}
	}
	return "", 0
}
