package client

// Key holders unmask one set of banks a round, and know nothing of what is in an upload. So
// lying nodes could have a round opened in secret, say that it was closed or abandoned, and
// leave one bank out of the next. If the others sent the same values again, the difference
// of the two sums would be that bank's update. Only the banks themselves can prevent that.

import (
	"context"
	"fmt"
	"strings"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const offersDir, leftOutDir = "offers", "left-out"

// prepareOffer refuses values that may be in a sum of which this bank's caller knows nothing.
// It returns a function that must succeed before the shares of the upload's key leave the bank.
func (b *Bank) prepareOffer(
	ctx context.Context, key *ckks.Key, l label, values plaintext,
) (record func() error, err error) {
	if key.Holders() == nil {
		return func() error { return nil }, nil
	}
	// The oldest key names the values, so that they are recognised after a rotation or a new shape.
	if oldest := b.keys()[0].Key; oldest != key {
		l.Values = plaintextTag(oldest, values)
	}
	own := fmt.Sprintf("%d-%s-%s.json", l.Round, l.Key, l.Values)
	offers, err := b.state.files(offersDir, ".json")
	if err != nil {
		return nil, err
	}
	for name, n := range offers {
		if name != own && strings.HasSuffix(name, l.Values.String()+".json") {
			if err := b.checkOffer(ctx, n, b.state.path(offersDir, name)); err != nil {
				return nil, err
			}
		}
	}
	return func() error {
		_, err := writeOnce(b.state.path(offersDir, own), sharing.ForNodes(key).Holders)
		return err
	}, nil
}

// checkOffer returns nil only if the holders' own signatures show what became of round n, and
// that is what the caller was told: either the update is not in the round, or it has its receipt.
func (b *Bank) checkOffer(ctx context.Context, n round.Number, path string) error {
	panel, err := readRecord[round.Holders](path)
	if panel == nil {
		return err
	}
	m, err := b.cluster.Manifest(ctx, n, record.Short, 0)
	if err != nil && !refusal.Is(err, refusal.Abandoned, refusal.Expired) {
		return fmt.Errorf("these same values were sent to round %d, so they can go nowhere else until it publishes: %w",
			n, err)
	}
	if err == nil && record.CheckKeySums(panel, n, m.Banks, m.KeySums) == nil {
		if _, isIn := m.Entry(b.cluster.Bank()); !isIn {
			return nil
		}
		if receipt, err := b.state.receipt(n); err != nil || receipt != nil && !b.state.wasLeftOut(n) {
			return err
		}
	}
	refused := refusal.New(refusal.Terms, "these same values were sent to round %d, which the key holders may have "+
		"unmasked, and two sums of the same updates would expose any bank that is in only one. Train on from these "+
		"values, and submit the result. Only if this bank accepts that risk, delete %s", n, path)
	refused.SentTo = uint64(n)
	return refused
}

// dropOffers forgets what was sent up to a round that the bank has decrypted, and so moved on from.
func (d stateDir) dropOffers(upTo round.Number) { d.drop(offersDir, ".json", upTo) }

// noteLeftOut returns err. If that tells the caller that an update which has a receipt is not in round n,
// it first makes a note, because the caller may now send it again in good faith.
func (d stateDir) noteLeftOut(n round.Number, err error) error {
	if !refusal.Is(err, refusal.RoundClosed, refusal.Abandoned, refusal.Expired) {
		return err
	}
	offers, failure := d.files(offersDir, ".json")
	for _, offered := range offers {
		if offered == n {
			_, failure = writeOnce(d.recordPath(leftOutDir, n), &n)
		}
	}
	if failure != nil {
		return failure
	}
	return err
}

func (d stateDir) wasLeftOut(n round.Number) bool {
	note, err := readRecord[round.Number](d.recordPath(leftOutDir, n))
	return note != nil || err != nil
}
