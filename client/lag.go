package client

import (
	"context"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/history"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// lagInNumbers turns the caller's lag, which counts published rounds, into a difference of round numbers. The two
// differ by the rounds that were abandoned or lost, which the signed manifests pass over.
func (b *Bank) lagInNumbers(
	ctx context.Context, n round.Number, key *ckks.Key, from history.Origin, weight uint64,
) (uint64, error) {
	if from.Lag == 0 || from.Base >= n || uint64(n-1-from.Base) <= from.Lag || key.Holders() != nil {
		return from.Lag, nil
	}
	info, err := b.cluster.Begin(ctx, n, api.Begin{Key: key.ID(), Weight: weight})
	if err != nil {
		return 0, err
	}
	for latest, published := info.Previous, uint64(1); latest > from.Base && published <= from.Lag; published++ {
		m, err := b.cluster.Manifest(ctx, latest, record.Bare, 0)
		if refusal.Is(err, refusal.Expired) {
			break
		} else if err != nil {
			return 0, err
		}
		latest = m.Previous
		if latest == from.Base {
			return max(from.Lag, uint64(info.Previous-from.Base)), nil
		}
	}
	return from.Lag, nil
}
