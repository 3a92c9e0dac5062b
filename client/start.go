package client

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/history"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// startTag returns what an update of whole weights signs as its base in round n: the tag of [Options.Start] if it
// was trained from the initial weights. If it is late, the others in its round sign none, and so could not tell a
// blend. The bank therefore compares its start with the first round's by itself.
func (b *Bank) startTag(ctx context.Context, key *ckks.Key, n round.Number, from history.Origin) (round.Hash, error) {
	if b.start == "" || from.Base != 0 {
		return round.Hash{}, nil
	}
	for earlier := round.Number(1); earlier < n && uint64(earlier) <= from.Lag; earlier++ {
		first, err := b.cluster.Manifest(ctx, earlier, record.Short, 0)
		if refusal.Is(err, refusal.Abandoned) {
			continue
		}
		if refusal.Is(err, refusal.NotPublished) {
			err = refusal.New(refusal.RoundNotOpen, "round %d cannot open before round %d has ended; wait", n, earlier)
		}
		if err != nil {
			return round.Hash{}, err
		}
		return b.startUnder(key), b.checkStartedAs(ctx, first)
	}
	return b.startUnder(key), nil
}

func (b *Bank) checkStartedAs(ctx context.Context, first *record.Manifest) error {
	key, err := b.keyOfRound(ctx, first)
	if err != nil {
		return err
	}
	if bases := first.Bases(); len(bases) != 1 || bases[0].Tag != b.startUnder(key) {
		return refusal.New(refusal.Stale, "the banks in round %d did not sign the initial weights that this update "+
			"was trained from; fetch the latest round, and train from that", first.Round)
	}
	return nil
}

func (b *Bank) startUnder(key *ckks.Key) round.Hash {
	secret := key.BaseSecret()
	mac := hmac.New(sha256.New, secret[:])
	mac.Write([]byte("start " + b.start))
	return round.Hash(mac.Sum(nil))
}
