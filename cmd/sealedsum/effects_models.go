package main

// The effects that an order of the first model has in every model.

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/admin/restore/intent"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// describeEveryModel does not fail, since a model that cannot be read must not hold up a revocation or a new key.
func describeEveryModel(
	ctx context.Context, first *remote.Cluster, describe func(*remote.Cluster) ([]string, error),
) (effects []string) {
	err := inEveryModel(ctx, first, func(c *remote.Cluster) error {
		its, err := describe(c)
		effects = append(effects, its...)
		return err
	})
	if err != nil {
		effects = append(effects, fmt.Sprintf("UNKNOWN: what it does in some model, whose receipts may be lost: %v.", err))
	}
	return effects
}

// ofBarringKeys names the open rounds that cannot go on once some keys take no more uploads. If the operator has not
// given up their receipts, otherwise says what happens to those.
func ofBarringKeys(
	cmd *cobra.Command, first *remote.Cluster, isBarred func(round.KeyID) bool, otherwise string,
) []string {
	return describeEveryModel(cmd.Context(), first, func(c *remote.Cluster) ([]string, error) {
		status, err := operate.StrandedRound(cmd.Context(), c, isBarred)
		switch {
		case status == nil:
			return nil, err
		case status.Receipts > 0 && !mayAbandon(cmd):
			return []string{fmt.Sprintf(otherwise, nameRound(c, status))}, nil
		}
		return []string{fmt.Sprintf("LOST: round %d of model %s is abandoned, with the receipts of %d banks, since a "+
			"revoked bank may hold its key.", status.OpenRound, cmp.Or(c.Model(), policy.FirstModel), status.Receipts)}, nil
	})
}

// ofRoundsThatNeed names the open rounds that cannot publish without a bank or a key holder.
func ofRoundsThatNeed(cmd *cobra.Command, first *remote.Cluster, r round.Revocation) []string {
	return describeEveryModel(cmd.Context(), first, func(c *remote.Cluster) ([]string, error) {
		status, err := neededIn(cmd.Context(), c, r)
		switch {
		case status == nil || status.Receipts == 0:
			return nil, err
		case mayAbandon(cmd):
			return []string{fmt.Sprintf("LOST: %s, which cannot publish without %s.", nameRound(c, status), r)}, nil
		}
		return []string{fmt.Sprintf("REFUSED without --abandon-open-rounds, since %s, cannot publish without %s.",
			nameRound(c, status), r)}, nil
	})
}

func ofRevokingInModels(cmd *cobra.Command, first *remote.Cluster, r round.Revocation, now situation) []string {
	ctx := cmd.Context()
	if !operate.Revocation(ctx, first, r).ExposesKey() {
		return nil
	}
	effects := ofBarringKeys(cmd, first, func(key round.KeyID) bool { return key != now.ledger.BaseKey() },
		"REFUSED without --abandon-open-rounds, since it would abandon %s.")
	return append(effects, describeEveryModel(ctx, first, func(c *remote.Cluster) (lines []string, _ error) {
		if c.First == nil || r.Role != string(identity.Bank) {
			return nil, nil
		}
		its, err := readSituation(ctx, c)
		if err != nil {
			return nil, err
		}
		for _, line := range ofRevoking(r)(its) {
			lines = append(lines, fmt.Sprintf("Model %s: %s", c.Model(), line))
		}
		return lines, nil
	})...)
}

func ofNewKey(cmd *cobra.Command, first *remote.Cluster, orders []*policy.SignedOrder, next round.KeyID) []string {
	effects := []string{fmt.Sprintf("Every model moves to key %s, and no older key is ever used again.", next)}
	return append(effects, ofBarringKeys(cmd, first, barredBy(next, orders),
		"The key waits for the quorum of %s. No other round opens until then.")...)
}

// barredBy tells the keys that take no more uploads once next has replaced them.
func barredBy(next round.KeyID, orders []*policy.SignedOrder) func(round.KeyID) bool {
	return func(key round.KeyID) bool { return key != next && exposuresOf(key, orders) != nil }
}

// exposuresOf lists the revocations for which nodes take no more uploads under a key, once it is replaced.
func exposuresOf(key round.KeyID, orders []*policy.SignedOrder) (revoked []round.Revocation) {
	// No order brings in the key that was dealt, though the model's first new shape names the key that it stays under.
	first := slices.IndexFunc(orders, func(s *policy.SignedOrder) bool { return intent.KeyOf(s.Peek()) != round.KeyID{} })
	before := ordersBefore(key, orders)
	isDealt := len(before) == len(orders) || len(before) == first && orders[first].Peek().Reshape != nil
	if !isDealt && followsLetters(before) {
		orders = orders[len(before):]
	}
	for _, signed := range orders {
		if o := signed.Peek(); o.ExposesKey() {
			revoked = append(revoked, *o.Revoke)
		}
	}
	return revoked
}

// followsLetters reports whether some orders have announced letters, as they do before any new key.
func followsLetters(before []*policy.SignedOrder) bool {
	return slices.ContainsFunc(before, func(s *policy.SignedOrder) bool { return s.Peek().Mail != 0 })
}
