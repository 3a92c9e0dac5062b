package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/bank/spool"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// takeReceipt is the only way in which a bank comes by a receipt. It waits for the witnesses and the third disk,
// and keeps the receipt last, so one that is kept needs no second wait. The key is zero if it is not known.
func (b *Bank) takeReceipt(ctx context.Context, receipt *api.Receipt, key round.KeyID, sentAt time.Time) error {
	n := receipt.Round
	var signatures []identity.Signature
	if kept, _ := b.state.Receipt(n); kept == nil || receipt.IsPending {
		var err error
		signatures, err = b.cluster.ConfirmAndMend(ctx, receipt, b.mender(n))
		if err != nil {
			return err
		}
	}
	if key != (round.KeyID{}) {
		if err := b.state.KeepFirstUse(b.baseKeyID(n, key), n); err != nil {
			return err
		}
	}
	return b.state.KeepReceipt(receipt, sentAt, signatures...)
}

// acceptDuplicate returns the refusal duplicate only once its receipt is verified
// and kept, because callers take that refusal for success.
func (b *Bank) acceptDuplicate(ctx context.Context, n round.Number, duplicate error) error {
	receipt, ok := remote.ReceiptIn(duplicate)
	if !ok || receipt.Round != n || receipt.Bank != b.cluster.Bank() {
		return refusal.New(refusal.VerificationFailed,
			"a node said that this bank has a receipt for round %d, and did not show it; tell the operator", n)
	}
	if err := receipt.Verify(b.kit.Credentials); err != nil && !receipt.IsPending {
		return err
	}
	if err := b.takeReceipt(ctx, receipt, b.keyOfReceipt(ctx, receipt), time.Time{}); err != nil {
		return err
	}
	if envelope := b.keptEnvelope(n); envelope != nil && b.isClosed(ctx, n) {
		b.sendShares(ctx, n, envelope)
	}
	if err := b.resend(ctx, n); err != nil {
		return errors.Join(duplicate,
			fmt.Errorf("but the cluster could not be offered the pieces that it may have lost: %v", err))
	}
	return duplicate
}

// keyOfReceipt returns the key of an earlier upload, or zero. If the ciphertext is gone, that is the key which the
// bank has settled on for the round, provided that the round is under it.
func (b *Bank) keyOfReceipt(ctx context.Context, receipt *api.Receipt) round.KeyID {
	spools, _ := b.sealedSpools(receipt.Round) // One that cannot be read is as good as gone.
	defer spool.CloseAll(spools)
	for _, s := range spools {
		if s.Nonce == receipt.Nonce {
			return s.Key
		}
	}
	key, err := b.uploadKey(receipt.Round)
	if err != nil {
		return round.KeyID{}
	}
	if info, err := b.cluster.Round(ctx, receipt.Round); err != nil || info.Key.ID != key.ID() {
		return round.KeyID{}
	}
	return key.ID()
}
