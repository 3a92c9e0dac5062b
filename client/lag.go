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

// mostLag bounds the manifests that one submit reads.
const mostLag = 256

// lagInNumbers turns the caller's lag, which counts published rounds, into a difference of round numbers. The two
// differ by the rounds that were abandoned or lost, which the signed manifests pass over.
func (b *Bank) lagInNumbers(
	ctx context.Context, n round.Number, key *ckks.Key, from history.Origin, weight uint64,
) (uint64, error) {
	from.Lag = min(from.Lag, mostLag)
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
		latest = m.Base()
		if latest <= from.Base { // They pass over the base too, if a restore has lost that.
			return max(from.Lag, uint64(info.Previous-from.Base)), nil
		}
	}
	return from.Lag, nil
}

// provenLatest returns the last round that a late update of whole weights may follow, which is at most believed.
// It goes by signed manifests, since the bank's own notes may be lost or old. Of two updates from one base, the one for
// the later round thus follows the other's only if that has published without the bank.
func (b *Bank) provenLatest(
	ctx context.Context, n, base, believed round.Number, begin api.Begin,
) (round.Number, error) {
	if believed <= base {
		return believed, nil
	}
	info, err := b.cluster.Begin(ctx, n, begin)
	if err != nil || info.RevertedTo != 0 || info.Previous <= base || info.Previous > believed {
		return base, err
	}
	return info.Previous, b.checkIsInNoRoundSince(ctx, base, info.Previous)
}

func (b *Bank) checkIsInNoRoundSince(ctx context.Context, base, latest round.Number) error {
	for latest > base {
		m, err := b.cluster.Manifest(ctx, latest, record.Short, 0)
		if isDenial(err) || refusal.Is(err, refusal.Expired) { // The caller would take that to be about its own round.
			return refusal.New(refusal.Stale, "the update was trained from round %d, and round %d may have one of this "+
				"bank's (%s); fetch the latest round, and train from that", base, latest, refusal.From(err).Message)
		} else if err != nil {
			return err
		}
		if _, isIn := m.Entry(b.cluster.Bank()); isIn {
			return refusal.New(refusal.Stale, "the update was trained from round %d, and round %d already has a move of "+
				"this bank's; fetch the latest round, and train from that", base, latest)
		}
		if m.RevertedTo != 0 && m.RevertedTo != base {
			return refusal.New(refusal.Stale, "the update was trained from round %d, and the operators have since reverted "+
				"the model to round %d; fetch the latest round, and train from that", base, m.RevertedTo)
		}
		latest = m.Base()
	}
	return nil
}
