package ingest

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Confirm returns a bank's receipt, once this node has witnessed it. It reads the ledger only if the view lacks it.
func (s *Service) Confirm(ctx context.Context, number round.Number, bank round.Bank) (record.Entry, error) {
	state, err := s.awaitReceipt(ctx, number, bank)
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
	if filed, ok := errors.AsType[*DuplicateError](err); ok && filed.IsPending {
		return record.Entry{}, &PendingError{filed.Entry}
	} else if ok {
		return filed.Entry, nil
	}
	return record.Entry{}, cmp.Or(err, error(refusal.New(refusal.NotHeld,
		"%s has no receipt for round %d; commit first", bank, number)))
}

// awaitReceipt returns the view once a bank's entry is saved in it, or is not likely to get it. A bank asks just after
// its commit, when the receipt is on its way here. A read of the ledger would take several times as long.
func (s *Service) awaitReceipt(ctx context.Context, number round.Number, bank round.Bank) (*rules.State, error) {
	if _, err := s.View.Current(); err != nil {
		return nil, err
	}
	for until := time.Now().Add(timing.RoundTrip); ; {
		state, changed := s.View.State()
		receipt, isFollowed := state.ReceiptOf(number, bank)
		_, refused := state.OpenTo(number, bank)
		isOnItsWay := refused == nil && isFollowed || state.IsPending(receipt)
		if left := time.Until(until); isOnItsWay && left > 0 && ctx.Err() == nil {
			clock.Await(ctx, changed, nil, left)
			continue
		}
		return state, nil
	}
}
