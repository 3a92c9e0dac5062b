package client

// A round that did not publish may still have a sum that somebody can read: a lying node can have it
// signed or unmasked in secret, and a restore gives up rounds that banks have fetched. If all banks but one
// then sent the same values to another round, the difference of the two sums would be that bank's update.
// No node can prove that there is no such sum, so only the banks themselves can prevent that.

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/history"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// prepareOffer refuses values that may be in a sum of which this bank's caller knows nothing.
// It returns a function that must succeed before the bank's claim, or any share of the upload's key, leaves it.
func (b *Bank) prepareOffer(
	ctx context.Context, key *ckks.Key, l label, values round.Hash,
) (record func() error, err error) {
	offer := history.Offer{Round: l.Round, Key: l.Key, Values: values, Holders: sharing.ForNodes(key).Holders}
	offer.Repeats = l.repeats
	offers, err := b.state.OtherOffers(offer)
	if err != nil {
		return nil, err
	}
	if len(offers) > 0 { // If this round takes no update yet, or has one, the caller needs to hear that first.
		if _, err := b.cluster.Begin(ctx, l.Round, api.Begin{Key: l.Key, Weight: l.Weight}); err != nil {
			return nil, err
		}
	}
	for _, path := range slices.Sorted(maps.Keys(offers)) {
		if err := b.checkOffer(ctx, offers[path], path, l); err != nil {
			return nil, err
		}
	}
	return func() error { return b.state.NoteOffer(offer, offers) }, nil
}

// checkOffer returns nil only if round n has published and is not lost, and the caller knows what became of its
// update: it has been given the result, or the update is not in it, or it has its receipt.
func (b *Bank) checkOffer(ctx context.Context, n round.Number, path string, next label) error {
	panel, err := history.HoldersOfOffer(path)
	if panel == nil {
		return err
	}
	wasDelivered, err := b.state.WasDelivered(n)
	if err != nil {
		return err
	}
	kept, err := b.state.Notices()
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
	case wasDelivered && !refusal.Is(err, refusal.Unavailable): // Its vouchers may have been revoked since.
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
		if receipt, err := b.state.Receipt(n); err != nil || receipt != nil && !b.state.WasLeftOut(n) {
			return err
		}
	}
	refused := refusal.New(refusal.Terms, "these same values were sent to round %d, whose sum may have been "+
		"unmasked, and two sums of the same updates would expose any bank that is in only one. Train on from these "+
		"values, and submit the result. Only if this bank accepts that risk, delete %s", n, path)
	refused.SentTo = uint64(n)
	return refused
}
