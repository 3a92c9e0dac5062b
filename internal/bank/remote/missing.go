package remote

import (
	"context"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Missing names the banks of a summed round's roster that are not in its manifest. The roster is one node's word.
func (c *Cluster) Missing(ctx context.Context, p *Publication) (names []string, _ error) {
	m := p.Manifest
	if p.info != nil && p.info.IsSmall && p.info.Banks == len(m.Banks) {
		return nil, nil
	}
	ask := func(ctx context.Context, node Node) (*api.RoundInfo, error) {
		info, err := node.Round(ctx, m.Round)
		if err == nil && (info.Phase == round.Open || info.Phase == round.Closed) {
			return nil, refusal.New(refusal.Unavailable, "a node has yet to hear that round %d has published", m.Round)
		}
		return info, err
	}
	info, err := c.roundInfo(ctx, m.Round, answerWithin, ask)
	if err != nil {
		return nil, err
	}
	for _, bank := range info.Roster {
		if _, isIn := m.Entry(bank); !isIn {
			names = append(names, string(bank))
		}
	}
	return names, nil
}

// NameAwaited adds to a fetch's refusal the banks that summed round n still lacks, if a node says so at once.
func (c *Cluster) NameAwaited(ctx context.Context, n round.Number, err error) error {
	if n == 0 || !refusal.Is(err, refusal.NotPublished) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	info, unknown := c.roundInfo(ctx, n, answerWithin, func(ctx context.Context, node Node) (*api.RoundInfo, error) {
		return node.Round(ctx, n)
	})
	if unknown != nil || len(info.Awaited) == 0 {
		return err
	}
	var names []string
	for _, bank := range info.Awaited[:min(len(info.Awaited), api.MostAwaited)] {
		names = append(names, string(bank))
	}
	named := refusal.New(refusal.NotPublished, "round %d has not published, and lacks the numbers of %q; "+
		"wait for them", n, names)
	named.Awaited = names
	return named
}
