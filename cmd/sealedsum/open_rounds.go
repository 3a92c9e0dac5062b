package main

// Nodes take no upload under a key that has been replaced and that a revoked bank may hold. So an open round that
// needs more uploads cannot outlive an order which bars its key. No command gives up a receipt for that, unless it is
// told to.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// addAbandonFlag adds a switch that ends uploads under an expelled bank's key at once. It is off because it voids the
// receipts of rounds that lack their quorum. Give it if that bank may have a node's help, or a round cannot get its
// quorum. See journal/bugs/44-expelled-key.md.
func addAbandonFlag(cmd *cobra.Command) {
	cmd.Flags().Bool("abandon-open-rounds", false,
		"give up, with its receipts, any open round that needs a revoked member, or a key that a revoked bank may hold")
}

func mayAbandon(cmd *cobra.Command) bool {
	on, _ := cmd.Flags().GetBool("abandon-open-rounds") // A command without that flag never may.
	return on
}

func nameRound(c *remote.Cluster, s *api.Status) string {
	return fmt.Sprintf("round %d of model %s, with the receipts of %d banks",
		s.NewestRound, cmp.Or(c.Model(), policy.FirstModel), s.Receipts)
}

// awaitOpenRounds returns once a new key costs no receipt, and no round can open to change that. It adds to empty the
// rounds that it has abandoned, which had no receipt.
func awaitOpenRounds(
	cmd *cobra.Command, first *remote.Cluster, bundle *mail.Bundle, cover *mail.Cover, wait time.Duration,
	empty map[string]round.Number,
) error {
	ctx, next := cmd.Context(), cover.NewKey.ID
	orders, err := first.Orders(ctx)
	if err != nil {
		return err
	}
	ledger, err := operate.Snapshot(ctx, first)
	if err != nil || !barredBy(next, orders)(ledger.BaseKey()) {
		return err
	}
	if _, _, err := tryPublication(ctx, first, bundle, cover); err != nil {
		return err
	}
	for end, said := time.Now().Add(wait), ""; ; {
		awaited, err := holdRounds(ctx, first, next, barredBy(next, orders), empty)
		switch {
		case err != nil:
			return fmt.Errorf("the key is not in use yet, since it might cost receipts: %w. Run this again or, to give "+
				"up the open rounds, add --abandon-open-rounds", err)
		case awaited == "":
			return nil
		case awaited != said:
			cmd.PrintErrln("Waiting for", awaited)
			said = awaited
		}
		if time.Now().After(end) || !clock.Sleep(ctx, timing.SlowRetry) {
			return refusal.New(refusal.NotPublished, "the key is not in use yet, and waits for %s No further round opens "+
				"meanwhile. Run this again with a longer --wait or, to give up those receipts, with "+
				"--abandon-open-rounds", awaited)
		}
	}
}

// holdRounds lets no further round open before the next key, abandons those that have no receipt, and describes those
// that must be waited for.
func holdRounds(
	ctx context.Context, first *remote.Cluster, next round.KeyID, isBarred func(round.KeyID) bool,
	empty map[string]round.Number,
) (string, error) {
	var awaited []string
	err := inEveryModel(ctx, first, func(c *remote.Cluster) error {
		status, err := holdRound(ctx, c, next, isBarred, empty)
		if status != nil {
			awaited = append(awaited, fmt.Sprintf("%s. %s", nameRound(c, status), status.Why))
		}
		if err != nil {
			return fmt.Errorf("in model %s, %w", cmp.Or(c.Model(), policy.FirstModel), err)
		}
		return nil
	})
	return strings.Join(awaited, " And for "), err
}

// holdRound does that in one model. It returns the status if the open round must be waited for.
func holdRound(
	ctx context.Context, c *remote.Cluster, next round.KeyID, isBarred func(round.KeyID) bool,
	empty map[string]round.Number,
) (*api.Status, error) {
	_, err := operate.Order(ctx, c, policy.Instruction{AwaitKey: next})
	if c.First != nil && refusal.Is(err, refusal.Forbidden) {
		// A dishonest operator can shut this one out of an added model. That must not keep the key from the others.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	status, err := operate.StrandedRound(ctx, c, isBarred)
	if status == nil || status.Receipts > 0 {
		return status, err
	}
	err = operate.AbandonForItsKey(ctx, c, status.OpenRound, true)
	if refusal.Is(err, refusal.BadRequest) {
		return operate.StrandedRound(ctx, c, isBarred) // A receipt has come.
	}
	if err == nil {
		empty[cmp.Or(c.Model(), policy.FirstModel)] = status.OpenRound
	}
	return nil, err
}

// stakes is what a revocation would do to the open rounds.
type stakes struct {
	// needy has, by model, the rounds whose receipts it would strand, and which the operator has given up.
	needy map[string]round.Number
	// mustStayEmpty has the models in whose rounds it would strand any receipt that comes meanwhile. "" is the first.
	mustStayEmpty map[string]bool
}

// weighRevocation refuses one that costs a receipt, unless the operator has given those up.
func weighRevocation(cmd *cobra.Command, first *remote.Cluster, r round.Revocation) (*stakes, error) {
	s := &stakes{needy: map[string]round.Number{}, mustStayEmpty: map[string]bool{}}
	if err := s.checkKeys(cmd, first, r); err != nil {
		return nil, err
	}
	return s, s.checkNeeds(cmd, first, r)
}

// readOpenRounds is inEveryModel for a check before a revocation. A model that cannot be read may have receipts. But one
// that refuses this operator holds nothing up, or a dishonest operator could keep anybody from being revoked.
func readOpenRounds(cmd *cobra.Command, first *remote.Cluster, read func(context.Context, *remote.Cluster) error) error {
	ctx, cancel := context.WithTimeout(cmd.Context(), timing.Transfer)
	defer cancel()
	var unread error
	err := inEveryModel(ctx, first, func(c *remote.Cluster) error {
		if err := read(ctx, c); refusal.Is(err, refusal.Unavailable, refusal.Overloaded) || err != nil && ctx.Err() != nil {
			unread = cmp.Or(unread, fmt.Errorf("in model %s, %w", cmp.Or(c.Model(), policy.FirstModel), err))
		}
		return nil
	})
	if err != nil && ctx.Err() != nil {
		unread = cmp.Or(unread, err)
	}
	if unread == nil || mayAbandon(cmd) {
		return nil
	}
	return refusal.New(refusal.Unavailable, "nothing was changed, because this might cost an open round its receipts, "+
		"which cannot be told now (%v). Run this again or, to revoke at any cost, add --abandon-open-rounds", unread)
}

// checkKeys is for a revocation that bars at once any key that was replaced while its round stayed open.
func (s *stakes) checkKeys(cmd *cobra.Command, first *remote.Cluster, r round.Revocation) error {
	ctx, cancel := context.WithTimeout(cmd.Context(), timing.Transfer)
	defer cancel()
	if mayAbandon(cmd) || !operate.Revocation(ctx, first, r).ExposesKey() {
		return nil
	}
	var lost []string
	var newest round.KeyID
	err := readOpenRounds(cmd, first, func(ctx context.Context, c *remote.Cluster) error {
		if newest == (round.KeyID{}) {
			ledger, err := operate.Snapshot(ctx, first)
			if err != nil {
				return err
			}
			newest = ledger.BaseKey()
		}
		isAtStake := false // It is not if nodes name no key for it already.
		status, err := operate.StrandedRound(ctx, c, func(key round.KeyID) bool {
			isAtStake = key != newest
			return isAtStake
		})
		if isAtStake && status != nil && status.Receipts > 0 {
			lost = append(lost, nameRound(c, status))
		}
		if isAtStake && status != nil {
			s.mustStayEmpty[c.Model()] = true
		}
		return err
	})
	if lost == nil {
		return err
	}
	return refusal.New(refusal.BadRequest, "nothing was changed, because this would abandon %s. Its key has been "+
		"replaced, and takes no upload after a revocation. Run this again once that round has its quorum, or add "+
		"--abandon-open-rounds", strings.Join(lost, "; and "))
}

// neededIn returns the status if a model's round under way cannot publish without some bank or key holder.
func neededIn(ctx context.Context, c *remote.Cluster, r round.Revocation) (*api.Status, error) {
	if r.Role != string(identity.Bank) && r.Role != string(identity.Holder) {
		return nil, nil
	}
	answer, err := operate.Preview(ctx, c, policy.Instruction{Revoke: &r})
	if refusal.Is(err, refusal.BadRequest) { // It need not be on this model's roster.
		return nil, nil
	}
	isNeeded := err == nil && (answer.IsNeeded || answer.Strands > 0)
	if err != nil || !isNeeded && r.Role == string(identity.Bank) {
		return nil, err
	}
	status, err := c.Status(ctx)
	if err != nil || !isUnderWay(status) {
		return nil, err
	}
	if !isNeeded {
		if isNeeded, err = isLastHolder(ctx, c, r, status); err != nil || !isNeeded {
			return nil, err
		}
	}
	return status, nil
}

// isLastHolder counts for a node of 0.1.0, whose preview speaks only of banks. It knows only the present key's holders.
func isLastHolder(ctx context.Context, c *remote.Cluster, r round.Revocation, status *api.Status) (bool, error) {
	ledger, err := operate.Snapshot(ctx, c)
	if err != nil || status.Phase != round.Open || !hasSeat(r, ledger) || slices.Contains(ledger.Revoked, r) {
		return false, err
	}
	panel := ledger.BaseHolders()
	isSame := func(seat round.Seat, h api.HolderStatus) bool { return seat.Name == h.Name }
	return slices.EqualFunc(panel.Seats, status.Holders, isSame) && holdersLeft(r, ledger) == panel.Threshold-1, nil
}

// isUnderWay is true of a closed round too, which may still wait for its key holders.
func isUnderWay(s *api.Status) bool { return s.Phase == round.Open || s.Phase == round.Closed }

// checkNeeds is for a revocation of a bank or a key holder that an open round cannot publish without.
func (s *stakes) checkNeeds(cmd *cobra.Command, first *remote.Cluster, r round.Revocation) error {
	if r.Role != string(identity.Bank) && r.Role != string(identity.Holder) {
		return nil
	}
	var names []string
	err := readOpenRounds(cmd, first, func(ctx context.Context, c *remote.Cluster) error {
		status, err := neededIn(ctx, c, r)
		if status != nil && status.Receipts > 0 {
			s.needy[cmp.Or(c.Model(), policy.FirstModel)], names = status.NewestRound, append(names, nameRound(c, status))
		}
		if status != nil && !mayAbandon(cmd) {
			s.mustStayEmpty[c.Model()] = true
		}
		return err
	})
	if names == nil || mayAbandon(cmd) {
		return err
	}
	return refusal.New(refusal.BadRequest, "nothing was changed, because %s, cannot publish without %s. Run this "+
		"again once that round has published or, to give up those receipts, add --abandon-open-rounds",
		strings.Join(names, "; and "), r)
}

// revoke has each model whose round must stay empty check that as it takes the order.
func (s *stakes) revoke(ctx context.Context, first *remote.Cluster, r round.Revocation) (*api.Outcome, error) {
	for _, name := range slices.Sorted(maps.Keys(s.mustStayEmpty)) {
		if name == "" {
			ctx = api.RevokingIfEmpty(ctx, name)
			continue
		}
		model, err := first.ForModel(ctx, name)
		if err == nil {
			err = operate.RevokeIfEmpty(ctx, model, r)
			model.CloseIdle()
		}
		if err != nil {
			return nil, fmt.Errorf("in model %s, %w", name, err)
		}
	}
	return operate.Revoke(ctx, first, r)
}

// abandonNeedy gives up those of the rounds that are still open and still cannot publish, and adds them to abandoned.
func abandonNeedy(
	ctx context.Context, first *remote.Cluster, r round.Revocation, rounds, abandoned map[string]round.Number,
) error {
	if len(rounds) == 0 {
		return nil
	}
	return inEveryModel(ctx, first, func(c *remote.Cluster) error {
		name := cmp.Or(c.Model(), policy.FirstModel)
		if rounds[name] == 0 {
			return nil
		}
		status, err := c.Status(ctx)
		if err != nil || status.NewestRound != rounds[name] || !isUnderWay(status) ||
			r.Role == string(identity.Bank) && !status.NeedsUploads() {
			return err
		}
		if err := operate.Abandon(ctx, c, status.NewestRound, fmt.Sprintf("it needs %s, which is revoked", r)); err != nil {
			return fmt.Errorf("model %s has an open round that cannot publish; see 'sealedsum status': %w", name, err)
		}
		abandoned[name] = status.NewestRound
		return nil
	})
}

// abandonStranded gives up, in every model, an open round that needs more uploads and for which nodes name no key any
// more. Nothing else would ever end it. It returns those rounds, by model.
func abandonStranded(ctx context.Context, first *remote.Cluster, withReceipts bool) (map[string]round.Number, error) {
	abandoned := map[string]round.Number{}
	err := inEveryModel(ctx, first, func(c *remote.Cluster) error {
		name := cmp.Or(c.Model(), policy.FirstModel)
		status, err := operate.StrandedRound(ctx, c, func(round.KeyID) bool { return false })
		if status != nil && status.Receipts > 0 && !withReceipts {
			return refusal.New(refusal.BadRequest, "the order stands, but %s, can take no more uploads under its key: "+
				"give it up with 'sealedsum round abandon'", nameRound(c, status))
		}
		if status != nil {
			err = operate.AbandonForItsKey(ctx, c, status.OpenRound, !withReceipts)
		}
		if err != nil {
			return fmt.Errorf("model %s may have an open round under the old key; see 'sealedsum status': %w", name, err)
		}
		if status != nil {
			abandoned[name] = status.OpenRound
		}
		return nil
	})
	return abandoned, err
}
