package remote

import (
	"cmp"
	"context"
	"sync"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// awaitAdmission is Begin for a bank that will wait until the cluster has room.
// On a cluster that has room it takes one round trip. It also returns the size of a
// probe, or 0 if the bank's link has been measured meanwhile, and whether the bank had to wait.
func (c *Cluster) awaitAdmission(
	ctx context.Context, n round.Number, b api.Begin,
) (info *api.RoundInfo, probeBytes int, waited bool, err error) {
	firstCall := impatientOnce(ctx, c, answerWithin, func(ctx context.Context, node Node) (*api.RoundInfo, error) {
		return node.Begin(ctx, n, b)
	})
	info, err = c.roundInfo(ctx, n, func(node Node) (*api.RoundInfo, error) {
		if b.Ticket == "" {
			info, err := firstCall(node)
			if err != nil {
				return nil, err
			}
			b.Ticket, probeBytes = info.Ticket, min(info.ProbeBytes, len(probePadding))
			if !info.Wait {
				return info, nil
			}
		}
		waited = true
		// The probe runs beside the wait, so it delays nobody who is admitted anyway.
		waiting, stop := context.WithCancel(ctx)
		probed := make(chan string, 1)
		go func() {
			ticket := ""
			ticket, probeBytes = probeLink(waiting, node, n, probeBytes)
			if ticket != "" {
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
	return info, probeBytes, waited, err
}

// placed is an admitted upload's standing in the nodes' queues.
type placed struct {
	mu         sync.Mutex
	ticket     string
	probeBytes int // 0 once the link has been measured, or while it is being measured
}

func (p *placed) current() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.ticket
}

// improve has the link measured when a node is first too busy for a piece. A rush of
// small updates passes the gate before its load shows, so nobody has been measured there.
func (p *placed) improve(ctx context.Context, node Node, n round.Number, outcome error) {
	if !refusal.Is(outcome, refusal.Overloaded) {
		return
	}
	p.mu.Lock()
	bytes := p.probeBytes
	p.probeBytes = 0
	p.mu.Unlock()
	if bytes > 0 {
		ticket, bytes := probeLink(ctx, node, n, bytes)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.ticket, p.probeBytes = cmp.Or(ticket, p.ticket), bytes
	}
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
