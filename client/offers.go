package client

// A round that did not publish may still have a sum that somebody can read: a lying node can have it
// signed or unmasked in secret, and a restore gives up rounds that banks have fetched. If all banks but one
// then sent the same values to another round, the difference of the two sums would be that bank's update.
// No node can prove that there is no such sum, so only the banks themselves can prevent that.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const offersDir, leftOutDir, signedDir = "offers", "left-out", "signed"

// deliveredDir notes the results that the caller has been given. A fetch notes its manifest before it may yet fail.
const deliveredDir = "delivered"

// prepareOffer refuses values that may be in a sum of which this bank's caller knows nothing.
// It returns a function that must succeed before the bank's claim, or any share of the upload's key, leaves it.
func (b *Bank) prepareOffer(
	ctx context.Context, key *ckks.Key, l label, values plaintext,
) (record func() error, err error) {
	// The oldest key names the values, so that they are recognised after a rotation or a new shape.
	if oldest := b.keys()[0].Key; oldest != key {
		l.Values = plaintextTag(oldest, values)
	}
	own := fmt.Sprintf("%d-%s-%s.json", l.Round, l.Key, l.Values)
	others := func() (map[string]round.Number, error) {
		offers, err := b.state.files(offersDir, ".json")
		maps.DeleteFunc(offers, func(name string, n round.Number) bool {
			// A round has one sum, so the same values may go to it again. Holders may differ between its keys.
			return name == own || n == l.Round && key.Holders() == nil ||
				!strings.HasSuffix(name, l.Values.String()+".json")
		})
		return offers, err
	}
	offers, err := others()
	if err != nil {
		return nil, err
	}
	// A node can hold an upload up until a second call has begun.
	checkNoNewer := func() error {
		now, err := others()
		for name, n := range now {
			if _, wasChecked := offers[name]; !wasChecked {
				return refusal.New(refusal.Stale, "another call has meanwhile sent these same values to round %d", n)
			}
		}
		return err
	}
	if len(offers) > 0 { // If this round takes no update yet, or has one, the caller needs to hear that first.
		if _, err := b.cluster.Begin(ctx, l.Round, api.Begin{Key: l.Key, Weight: l.Weight}); err != nil {
			return nil, err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(offers)) {
		if err := b.checkOffer(ctx, offers[name], b.state.path(offersDir, name), l); err != nil {
			return nil, err
		}
	}
	return func() error {
		if err := checkNoNewer(); err != nil {
			return err
		}
		if _, err := writeOnce(b.state.path(offersDir, own), sharing.ForNodes(key).Holders); err != nil {
			return err
		}
		// Each call reads again after it has written, so at least one of the two sees the other.
		if err := checkNoNewer(); err != nil {
			return err
		}
		// The new note stands for the earlier ones, since a restore that loses their rounds loses this one too.
		for name, n := range offers {
			if n < l.Round {
				os.Remove(b.state.path(offersDir, name))
			}
		}
		return nil
	}, nil
}

// checkOffer returns nil only if round n has published and is not lost, and the caller knows what became of its
// update: it has been given the result, or the update is not in it, or it has its receipt.
func (b *Bank) checkOffer(ctx context.Context, n round.Number, path string, next label) error {
	panel, err := readRecord[round.Holders](path)
	if panel == nil {
		return err
	}
	fetched, err := readRecord[round.Number](b.state.recordPath(deliveredDir, n))
	if err != nil {
		return err
	}
	kept, err := b.state.notices()
	if err != nil {
		return err
	}
	b.cluster.Remember(kept...)
	m, err := b.cluster.Manifest(ctx, n, record.Short, 0)
	// One node may still show the manifest of a round that was given up. The orders are the word of two.
	goesOnAt, unknown := n, error(nil)
	if !refusal.Is(err, refusal.Unavailable) { // The caller's patience has run out once already.
		goesOnAt, unknown = b.cluster.FirstNotGivenUp(ctx, n)
	}
	switch {
	case goesOnAt > n || next.passesOver(n) || b.cluster.Notices().IsLost(n) || refusal.Is(err, refusal.Abandoned):
	case unknown != nil:
		return unknown
	case fetched != nil && !refusal.Is(err, refusal.Unavailable): // Its vouchers may have been revoked since.
		return nil
	case err != nil && !refusal.Is(err, refusal.Expired):
		return fmt.Errorf("these same values were sent to round %d, so they can go nowhere else until it publishes: %w",
			n, err)
	// With key holders, their own signatures must show the round's banks. Without them, the vouchers' do.
	case err == nil && (len(panel.Seats) == 0 || record.CheckKeySums(panel, n, m.Banks, m.KeySums) == nil):
		if _, isIn := m.Entry(b.cluster.Bank()); !isIn {
			return nil
		}
		// Nodes that all lie can hide the order that gave the round up, but not that their chain goes on without it.
		if next.previous != nil && next.previous.Round >= n {
			if err := b.followBack(ctx, next.previous, n, m); err != nil {
				return err
			}
		}
		if receipt, err := b.state.receipt(n); err != nil || receipt != nil && !b.state.wasLeftOut(n) {
			return err
		}
	}
	refused := refusal.New(refusal.Terms, "these same values were sent to round %d, whose sum may have been "+
		"unmasked, and two sums of the same updates would expose any bank that is in only one. Train on from these "+
		"values, and submit the result. Only if this bank accepts that risk, delete %s", n, path)
	refused.SentTo = uint64(n)
	return refused
}

// maxSketches is as many uploads as a holder takes from a bank in a round.
const maxSketches = 8

// noteSigned must succeed before an encryption's claim or shares leave the bank. The encryptions of the same values
// take numbered notes, each of which is written once, so calls that overlap cannot both take the last.
//
// It refuses one more encryption of values that the screen may have sketched that often. The holders' own
// limit is not enough: nodes can tell each attempt another history, and take its shares to another holder.
func (d stateDir) noteSigned(l label, hasScreen bool) error {
	for count := 0; count < maxSketches || !hasScreen; count++ {
		owner, err := writeOnce(d.recordPath(signedDir, fmt.Sprintf("%d-%s-%d", l.Round, l.Values, count)), &l.Nonce)
		if errors.Is(err, errDamaged) {
			continue // It still counts.
		}
		if err != nil || *owner == l.Nonce {
			return err
		}
	}
	return refusal.New(refusal.Forbidden, "these values have been encrypted %d times for round %d, and more sketches "+
		"could give them away; sit this round out, and tell the other banks", maxSketches, l.Round)
}

// mayHaveSigned is false only if the bank has neither a note nor a receipt of an encryption.
// No round needs that one. It may never have left the bank, and its key may have leaked since.
func (d stateDir) mayHaveSigned(l label) bool {
	if receipt, _ := d.receipt(l.Round); receipt != nil && receipt.Nonce == l.Nonce {
		return true
	}
	notes, err := d.files(signedDir, ".json")
	for name, n := range notes {
		if n != l.Round {
			continue
		}
		if owner, err := readRecord[round.Nonce](d.path(signedDir, name)); err != nil || owner != nil && *owner == l.Nonce {
			return true
		}
	}
	return err != nil
}

// noteDelivered must succeed before the caller gets the result of round n.
func (d stateDir) noteDelivered(n round.Number) error {
	offers, err := d.files(offersDir, ".json")
	if slices.Contains(slices.Collect(maps.Values(offers)), n) {
		_, err = writeOnce(d.recordPath(deliveredDir, n), &n)
	}
	return err
}

// dropOffers forgets what was sent before the oldest result that the bank keeps, once it keeps as many as it may.
// Fetching a round is no reason to forget it, since a restore may yet give that round up.
func (d stateDir) dropOffers() {
	if results, _ := d.files(resultsDir, ".json"); len(results) >= keptRounds {
		before := max(slices.Min(slices.Collect(maps.Values(results))), 1) - 1
		d.drop(deliveredDir, ".json", before)
		d.drop(offersDir, ".json", before)
		d.drop(leftOutDir, ".json", before)
		d.drop(signedDir, ".json", before)
	}
}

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
