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
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// RosterDigest names a set of banks, for [Options.Among].
func RosterDigest(banks []string) string { return round.Among(banks).String() }

// AmongAny, as [Options.Among], lets integers that equal an earlier round's be summed with any quorum of banks.
const AmongAny = "any"

// chooseAmong says which banks an update is signed for. Integers that are in an earlier sum are signed for that
// sum's banks: if one bank were in only one of two such sums, their difference would be its numbers.
// Zeros are exempt, since they hid nobody in the first sum either.
func (b *Bank) chooseAmong(ctx context.Context, l *label, name round.Hash, values plaintext) error {
	l.Among = b.among
	whole, _ := values.(*integers)
	if whole == nil || b.isAmongAny || b.among != (round.Hash{}) ||
		!slices.ContainsFunc(whole.values, func(value int64) bool { return value != 0 }) {
		return nil
	}
	m, err := b.lastSumWith(ctx, l, name)
	if m == nil {
		return err
	}
	var banks []round.Bank
	for _, e := range m.Banks {
		banks = append(banks, e.Bank)
	}
	l.Among, l.repeats = round.Among(banks), m.Round
	// The nodes would refuse too, but only once the values had been offered to this round.
	info, err := b.cluster.Begin(ctx, l.Round, api.Begin{Key: l.Key, Weight: l.Weight})
	if err == nil && info.Terms.Quorum != len(banks) {
		return refusal.New(refusal.Terms, "these same numbers are in the sum of round %d, which has %d banks, and round "+
			"%d has a quorum of %d. A second sum over other banks would single one out, so have an operator make those "+
			`banks the roster and the quorum. If the numbers are new and merely equal, give --among any, or among="any" `+
			"in Python", m.Round, len(banks), l.Round, info.Terms.Quorum)
	}
	return err
}

// errUnseenSum marks a round that may publish just after chooseAmong has looked at it, which must then look again.
var errUnseenSum = errors.New("these same numbers were sent to another round, whose banks are not known yet")

// lastSumWith returns the manifest of the last round but l's that has some values of this bank's, or nil.
// It notes in l if a later one may still turn out to have them.
func (b *Bank) lastSumWith(ctx context.Context, l *label, values round.Hash) (*record.Manifest, error) {
	offers, err := b.state.OtherOffers(history.Offer{Round: l.Round, Values: values})
	for _, earlier := range slices.Backward(slices.Sorted(maps.Values(offers))) {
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
