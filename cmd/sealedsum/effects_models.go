package main

// The effects that an order of the first model has in every model.

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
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

// ofBarringKeys names the open rounds that are abandoned once some keys take no more uploads.
func ofBarringKeys(ctx context.Context, first *remote.Cluster, isBarred func(round.KeyID) bool) []string {
	return describeEveryModel(ctx, first, func(c *remote.Cluster) ([]string, error) {
		status, err := operate.StrandedRound(ctx, c, isBarred)
		if status == nil {
			return nil, err
		}
		return []string{fmt.Sprintf("LOST: round %d of model %s is abandoned, with the receipts of %d banks, since a "+
			"revoked bank may hold its key.", status.OpenRound, cmp.Or(c.Model(), policy.FirstModel), status.Receipts)}, nil
	})
}

func ofRevokingInModels(ctx context.Context, first *remote.Cluster, r round.Revocation, now situation) []string {
	if !operate.Revocation(ctx, first, r).ExposesKey() {
		return nil
	}
	effects := ofBarringKeys(ctx, first, func(key round.KeyID) bool { return key != now.ledger.BaseKey() })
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

func ofNewKey(ctx context.Context, first *remote.Cluster, orders []*policy.SignedOrder, next round.KeyID) []string {
	effects := []string{fmt.Sprintf("Every model moves to key %s, and no older key is ever used again.", next)}
	return append(effects, ofBarringKeys(ctx, first, func(key round.KeyID) bool {
		since := orders // No order names the key that was dealt.
		if before := ordersBefore(key, orders); len(before) < len(orders) && followsLetters(before) {
			since = orders[len(before):]
		}
		return key != next && slices.ContainsFunc(since, func(s *policy.SignedOrder) bool { return s.Peek().ExposesKey() })
	})...)
}

// followsLetters reports whether some orders have announced letters, as they do before any new key.
func followsLetters(before []*policy.SignedOrder) bool {
	return slices.ContainsFunc(before, func(s *policy.SignedOrder) bool { return s.Peek().Mail != 0 })
}
