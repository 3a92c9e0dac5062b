package ingest

import (
	"cmp"
	"context"
	"errors"

	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Confirm returns a bank's receipt, once this node has witnessed it. It reads the ledger only if the view lacks it.
func (s *Service) Confirm(ctx context.Context, number round.Number, bank round.Bank) (record.Entry, error) {
	state, err := s.View.Current()
	if err != nil {
		return record.Entry{}, err
	}
	if receipt, _ := state.ReceiptOf(number, bank); receipt != nil && s.Witness.Witness(ctx, state, receipt) == nil {
		return receipt.Entry, nil
	}
	state, err = s.View.Fresh(ctx)
	if err != nil {
		return record.Entry{}, err
	}
	_, err = state.OpenTo(number, bank)
	if refusal.Is(err, refusal.Duplicate, refusal.RoundClosed) {
		err = s.withEarlierReceipt(ctx, err, number, bank)
	} else {
		err = cmp.Or(s.refuseDuplicate(ctx, state, number, bank), err)
	}
	if filed, ok := errors.AsType[*DuplicateError](err); ok {
		return filed.Entry, nil
	}
	return record.Entry{}, cmp.Or(err, error(refusal.New(refusal.NotHeld,
		"%s has no receipt for round %d; commit first", bank, number)))
}
