package client

// Exact sums give more away than averages do: the same numbers are summed again and again, and a bank
// cannot clip one that is too large.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/history"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/bank/spool"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// RosterDigest names a set of banks, for [Options.Among].
func RosterDigest(banks []string) string { return round.Among(banks).String() }

// AmongAny, as [Options.Among], lets integers be summed with any quorum of banks, whichever earlier sums had.
const AmongAny = "any"

// chooseAmong says which banks an update is signed for. If one bank were in only one of two sums, their difference
// would be its numbers wherever the others had repeated theirs. So integers are signed for the banks of the last sum
// that has them all, or else of the bank's last sum. Zeros are exempt, since they hide nobody anyway.
func (b *Bank) chooseAmong(ctx context.Context, l *label, name round.Hash, values plaintext) error {
	l.Among = b.among
	whole, _ := values.(*integers)
	if whole == nil || b.isAmongAny || b.among != (round.Hash{}) ||
		!slices.ContainsFunc(whole.values, func(value int64) bool { return value != 0 }) {
		return nil
	}
	same, err := b.state.OtherOffers(history.Offer{Round: l.Round, Values: name})
	if err != nil {
		return err
	}
	earlier, err := b.state.OfferedBefore(l.Round)
	if err != nil || len(same)+len(earlier) == 0 {
		return err
	}
	info, err := b.cluster.Begin(ctx, l.Round, api.Begin{Key: l.Key, Weight: l.Weight})
	if err != nil {
		return err
	}
	which := "these same numbers are"
	m, err := b.lastSumOf(ctx, l, slices.Sorted(maps.Values(same)))
	if m != nil {
		l.repeats = m.Round
	} else if err == nil {
		which = "some of these numbers may be"
		m, err = b.lastSumOf(ctx, l, earlier)
	}
	if m == nil {
		return err
	}
	var banks []round.Bank
	for _, e := range m.Banks {
		banks = append(banks, e.Bank)
	}
	l.Among = round.Among(banks)
	// The nodes would refuse too, but only once the values had been offered to this round.
	if info.Terms.Quorum != len(banks) {
		return refusal.New(refusal.Terms, "%s in the sum of round %d, which has %d banks, and round %d has a quorum "+
			"of %d. A second sum over other banks would single one out, so have an operator make those banks the "+
			`roster and the quorum. If all the numbers are new, give --among any, or among="any" in Python`,
			which, m.Round, len(banks), l.Round, info.Terms.Quorum)
	}
	return nil
}

// errUnseenSum marks a round that may publish just after chooseAmong has looked at it, which must then look again.
var errUnseenSum = errors.New("numbers were sent to another round, whose banks are not known yet")

// lastSumOf returns the manifest of the last of some rounds that has this bank's values, or nil.
// It notes in l if a later one may still turn out to have them.
func (b *Bank) lastSumOf(ctx context.Context, l *label, rounds []round.Number) (_ *record.Manifest, err error) {
	for _, earlier := range slices.Backward(rounds) {
		m, _ := b.state.Manifest(earlier) // One that cannot be read is as good as gone.
		if m == nil {
			m, err = b.cluster.Manifest(ctx, earlier, record.Short, 0)
		}
		if refusal.Is(err, refusal.Unavailable) {
			return nil, err
		}
		if err == nil && slices.ContainsFunc(m.Banks, func(e record.Entry) bool { return e.Bank == b.cluster.Bank() }) {
			return m, nil
		}
		if err != nil && refusal.From(err).Retry {
			l.unseenSum = fmt.Errorf("%w: %w", errUnseenSum, err)
		}
		err = nil // checkOffer decides about a round that shows no sum.
	}
	return nil, err
}

// compareDuplicate returns err. If that has a receipt, it also says whether the receipt is for the values of l.
func (b *Bank) compareDuplicate(err error, l label) error {
	if receipt, ok := remote.ReceiptIn(err); ok {
		refused, _ := errors.AsType[*refusal.Error](err)
		refused.SameValues = b.state.HasSigned(l.Label, receipt.Nonce)
	}
	return err
}

// compareUnderOldKey is compareDuplicate for integers, whose round may have had a key that is no longer used.
func (b *Bank) compareUnderOldKey(err error, n round.Number, values plaintext) error {
	whole, areWhole := values.(*integers)
	receipt, hasReceipt := remote.ReceiptIn(err)
	if !areWhole || !hasReceipt {
		return err
	}
	refused, _ := errors.AsType[*refusal.Error](err)
	for _, key := range b.spoolKeys(n) {
		if !refused.SameValues && whole.scan(key.Plan(), func([]int64, int) error { return nil }) == nil {
			sent := spool.Label{Round: n, Values: plaintextTag(key.Key, whole.digest())}
			refused.SameValues = b.state.HasSigned(sent, receipt.Nonce)
		}
	}
	return err
}

// boundFor returns the bound that the bank's values for round n must keep. In a summed model that is not
// the round's, which one operator could move until it saw the bank drop out.
func (b *Bank) boundFor(n round.Number, key *ckks.Key) (float64, error) {
	if !key.Plan().Summed {
		return key.Plan().Bound, nil
	}
	first := b.keys()[0].Plan().Bound
	if b.shapes.first != nil {
		first = b.shapes.first[0].Plan.Bound
	}
	own := cmp.Or(b.sumBound, first)
	if key.Plan().Bound < own {
		return 0, refusal.New(refusal.Terms, "round %d takes numbers within ±%.0f, and this bank has agreed to ±%.0f; "+
			"if no number that it could ever have is beyond the new bound, name that with --bound, or with bound= "+
			"in Python", n, key.Plan().Bound, own)
	}
	return own, nil
}
