package client

import (
	"context"
	"errors"

	"github.com/sealedsum/sealedsum/internal/api"
	"github.com/sealedsum/sealedsum/internal/ckks"
	"github.com/sealedsum/sealedsum/internal/refusal"
	"github.com/sealedsum/sealedsum/internal/round"
)

// Submission is an update that is saved.
type Submission struct {
	Receipt *Receipt `json:"receipt"`
	// Bytes is the size of the encrypted update.
	Bytes int64 `json:"bytes"`
}

// Submit encrypts values and uploads them to a round, with the given weight.
// The update is saved once, and only once, Submit returns its receipt.
//
// After any failure it is safe to call Submit again: the upload resumes, or the
// answer is "duplicate" with the receipt that was missed. A duplicate also gives
// the cluster back any piece of the receipted update that it has lost.
func (b *Bank) Submit(ctx context.Context, number uint64, weight uint64, values []float32) (*Submission, error) {
	var submission *Submission
	var err error
	// The cluster says which key is right before anything is encrypted.
	for _, key := range b.keys {
		if submission, err = b.submit(ctx, key, round.Number(number), weight, values); !refusal.Is(err, refusal.WrongKey) {
			break
		}
	}
	if first, ok := ReceiptIn(err); ok {
		if err := first.Verify(b.kit.Credentials); err != nil {
			return nil, err
		}
		return nil, errors.Join(err, b.state.saveReceipt(first), b.resend(ctx, first.Round))
	}
	return submission, err
}

func (b *Bank) submit(ctx context.Context, key *ckks.Key, number round.Number, weight uint64, values []float32) (*Submission, error) {
	if bad := b.Layout().CheckValues(values, key.Plan().Bound); bad != nil || len(values) != key.Plan().Parameters {
		if err := b.otherKeyInUse(ctx, key, number, weight); err != nil {
			return nil, err
		}
		if bad == nil {
			return nil, refusal.New(refusal.WrongKey, "the key is for a model of %d parameters, not %d; get the federation's current key", key.Plan().Parameters, len(values))
		}
		return nil, refusal.New(refusal.BadUpdate, "%v", bad)
	}
	spool, err := b.state.spool(key, b.cluster.Bank(), number, weight, values)
	if err != nil {
		return nil, err
	}
	defer spool.close()
	m := &meter{total: spool.size(), report: b.progress}
	upload := spool.upload()
	// The ciphertext is durable here before the receipt makes it matter.
	upload.Progress, upload.BeforeCommit = m.add, spool.awaitSealed
	receipt, err := b.cluster.Send(ctx, upload)
	if err != nil {
		return nil, err
	}
	b.state.dropSpools(number - 1)
	return &Submission{Receipt: receipt, Bytes: spool.size()}, b.state.saveReceipt(receipt)
}

// otherKeyInUse returns WrongKey if the round uses another of the bank's keys,
// whose bound may be different.
func (b *Bank) otherKeyInUse(ctx context.Context, key *ckks.Key, number round.Number, weight uint64) error {
	if len(b.keys) > 1 {
		if _, err := b.cluster.Begin(ctx, number, api.Begin{Key: key.ID(), Weight: weight}); refusal.Is(err, refusal.WrongKey) {
			return err
		}
	}
	return nil
}

// resend offers the cluster every encryption that was kept for a round. The
// cluster takes only the one that has the receipt.
func (b *Bank) resend(ctx context.Context, number round.Number) error {
	for _, spool := range b.state.sealedSpools(number) {
		if spool.open(b.keys) != nil {
			continue
		}
		err := b.cluster.Resend(ctx, spool.upload())
		spool.close()
		if refusal.Is(err, refusal.Unavailable) {
			return err
		}
	}
	return nil
}
