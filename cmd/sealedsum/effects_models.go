package main

// The effects that an order of the first model has in every model.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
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
		return key != next && exposuresOf(key, orders) != nil
	})...)
}

// exposuresOf lists the revocations for which nodes take no more uploads under a key, once it is replaced.
func exposuresOf(key round.KeyID, orders []*policy.SignedOrder) (revoked []round.Revocation) {
	if before := ordersBefore(key, orders); len(before) < len(orders) && followsLetters(before) {
		orders = orders[len(before):] // No order names the key that was dealt.
	}
	for _, signed := range orders {
		if o := signed.Peek(); o.ExposesKey() {
			revoked = append(revoked, *o.Revoke)
		}
	}
	return revoked
}

// checkLossIsNeeded comes before an order after which next is the newest key, and which may be a revocation.
// Unless the operator has said yes, it refuses to give up receipts for serial numbers that no bank is known to have had.
// A model that cannot be read holds nothing up.
func checkLossIsNeeded(cmd *cobra.Command, first *remote.Cluster, next round.KeyID, more ...round.Revocation) error {
	if yes, _ := cmd.Flags().GetBool("yes"); yes || wouldAsk(cmd) {
		return nil
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), timing.Transfer)
	defer cancel()
	orders, _ := first.Orders(ctx)
	isSerial := func(r round.Revocation) bool { return r.Serial != "" }
	if !slices.ContainsFunc(append(exposuresOf(round.KeyID{}, orders), more...), isSerial) {
		return nil
	}
	known, _ := operate.Certificates(ctx, first)
	isBanks := func(r round.Revocation) bool {
		return !isSerial(r) ||
			slices.ContainsFunc(known, func(c api.Certificate) bool { return slices.Contains(c.Serials, r.Serial) })
	}
	var lost []string
	_ = inEveryModel(ctx, first, func(c *remote.Cluster) error {
		isInDoubt := false
		status, _ := operate.StrandedRound(ctx, c, func(key round.KeyID) bool {
			exposures := append(exposuresOf(key, orders), more...)
			isInDoubt = key != next && exposures != nil && !slices.ContainsFunc(exposures, isBanks)
			return isInDoubt
		})
		if isInDoubt && status != nil && status.Receipts > 0 {
			lost = append(lost, fmt.Sprintf("round %d of model %s, with the receipts of %d banks",
				status.OpenRound, cmp.Or(c.Model(), policy.FirstModel), status.Receipts))
		}
		return nil
	})
	if lost == nil {
		return nil
	}
	return refusal.New(refusal.BadRequest, "nothing was changed, because this would abandon %s. A revoked serial number "+
		"counts as a bank's, though no bank has called with it. Run this again once that round has closed, or add --yes",
		strings.Join(lost, "; and "))
}

// followsLetters reports whether some orders have announced letters, as they do before any new key.
func followsLetters(before []*policy.SignedOrder) bool {
	return slices.ContainsFunc(before, func(s *policy.SignedOrder) bool { return s.Peek().Mail != 0 })
}
