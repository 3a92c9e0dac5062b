package operate

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// AbandonForItsKey gives up an open round whose key a revoked bank may hold.
func AbandonForItsKey(ctx context.Context, c *remote.Cluster, n round.Number, ifEmpty bool) error {
	const reason = "a revoked bank may hold its key, which is replaced"
	if ifEmpty {
		if err := checkEmpty(ctx, c, n); err != nil {
			return err
		}
	}
	_, err := Order(ctx, c, policy.Instruction{Abandon: &policy.Abandonment{Round: n, Reason: reason, IfEmpty: ifEmpty}})
	return err
}

// checkEmpty takes the word of two nodes, since one that lies could file the signed order whatever the round has.
func checkEmpty(ctx context.Context, c *remote.Cluster, n round.Number) error {
	var hasReceipt atomic.Bool
	err := c.OnTwoNodes(ctx, func(conn *api.Conn) error {
		status, err := conn.Status(ctx)
		if err == nil && status.NewestRound == n && status.Receipts > 0 {
			hasReceipt.Store(true)
		}
		return err
	})
	if hasReceipt.Load() {
		return refusal.New(refusal.BadRequest, "round %d has a receipt by now, so it was not abandoned", n)
	}
	return err
}

// StrandedRound returns the status if the open round needs more uploads, and nodes name no key for it, or one that is
// about to be barred. Otherwise it returns nil.
func StrandedRound(ctx context.Context, c *remote.Cluster, willBeBarred func(round.KeyID) bool) (*api.Status, error) {
	status, err := c.Status(ctx)
	if err != nil || status.OpenRound == 0 {
		return nil, err
	}
	n := status.OpenRound
	key, err := c.BaseKeyOf(ctx, n, ^uint64(0), func(*mail.Bundle) {})
	if err != nil || key != (round.KeyID{}) && !willBeBarred(key) {
		return nil, err
	}
	// A round that has just closed has no key for uploads either.
	status, err = c.Status(ctx)
	if err != nil || status.OpenRound != n {
		return nil, err
	}
	// A pending entry may yet be struck out, and its bank could not send another under a key that is barred by then.
	mayNeedUploads := key != (round.KeyID{}) && status.Receipts-status.Pending < status.Quorum
	if !status.NeedsUploads() && !mayNeedUploads {
		return nil, nil
	}
	return status, nil
}

// Revocation returns the order for a revocation. If the cluster has a certificate which shows that a serial number is
// no bank's, the order carries that, and then costs no round.
func Revocation(ctx context.Context, c *remote.Cluster, r round.Revocation) policy.Instruction {
	what := policy.Instruction{Revoke: new(r.Canonical())}
	if r.Serial == "" || c.First != nil {
		return what
	}
	known, _ := Certificates(ctx, c) // Without them, the number counts as a bank's.
	for _, member := range known {
		for _, cert := range member.DER {
			if policy.IsNoBanks(c.Credentials(), cert, what.Revoke.Serial) {
				what.Certificate = cert
			}
		}
	}
	return what
}

// CheckMail has a node say whether it would take some letters.
func CheckMail(ctx context.Context, c *remote.Cluster, bundle *mail.Bundle) error {
	for letters := range slices.Chunk(bundle.Letters, api.LettersPerPage) {
		page := &mail.Bundle{Letters: letters, Plans: bundle.Plans}
		if err := c.Any(ctx, func(conn *api.Conn) error { return conn.CheckMail(ctx, page) }); err != nil {
			return err
		}
	}
	return nil
}
