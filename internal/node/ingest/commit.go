package ingest

import (
	"cmp"
	"context"
	"errors"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Begin tells a bank whether it may upload, before it sends any ciphertext.
func (s *Service) Begin(
	ctx context.Context, number round.Number, bank round.Bank, b api.Begin,
) (*api.RoundInfo, error) {
	state, err := s.stateToBegin(ctx, number, bank, b)
	if err != nil {
		return nil, err
	}
	r, err := state.Admit(number, bank, b.Key, b.Weight)
	if refusal.Is(err, refusal.Duplicate, refusal.RoundClosed) {
		return nil, s.withEarlierReceipt(ctx, err, number, bank)
	}
	// A receipt comes before any other refusal.
	if err := cmp.Or(s.refuseDuplicate(ctx, state, number, bank), err); err != nil {
		return nil, err
	}
	bytesHere, _ := r.BytesAt(s.self)
	// An upload that was cut short needs room only for the rest.
	if err := s.Blobs.CheckRoom(max(bytesHere-s.bytesStored(r, bank), 0)); err != nil {
		return nil, s.View.Redirect(err)
	}
	return s.View.RoundInfo(state, r, bank), nil
}

// Invite is Begin for a small update, by the view as it is. It returns nil in place of any refusal. The bank itself
// compares its key and its weight, which the header of its piece has too.
func (s *Service) Invite(number round.Number, bank round.Bank) *api.RoundInfo {
	state, _ := s.View.State()
	r, err := state.OpenTo(number, bank)
	if _, isFollowed := state.ReceiptOf(number, bank); err != nil || bank == "" || !isFollowed || !r.IsSmall() {
		return nil
	}
	if bytesHere, _ := r.BytesAt(s.self); r.IsClosing || s.Blobs.CheckRoom(bytesHere) != nil {
		return nil
	}
	info := s.View.RoundInfo(state, r, bank)
	info.UpdateBytes = r.Params.WholeUpdateBytes()
	info.LeastWeight, info.Cap = state.Members[bank].LeastIn(number), state.Members[bank].CapIn(number)
	return info
}

// stateToBegin returns the view as it is, if that lets the bank in and has all that the nodes which named the key had
// read. Such a yes promises nothing, since the commit is guarded. A refusal always comes from a fresh view.
func (s *Service) stateToBegin(
	ctx context.Context, number round.Number, bank round.Bank, b api.Begin,
) (*rules.State, error) {
	state, _ := s.View.State()
	if _, isOutOfTouch := s.View.OutOfTouch(); b.Head > 0 && state.HeadRevision >= b.Head && !isOutOfTouch {
		if _, err := state.Admit(number, bank, b.Key, b.Weight); err == nil {
			return state, nil
		}
	}
	return s.View.Fresh(ctx)
}

// ExpectClaim is Expect for a claim that has yet to arrive.
func (s *Service) ExpectClaim(ctx context.Context, number round.Number, bank round.Bank) error {
	return s.withEarlierReceipt(ctx, s.View.Check(ctx, func(state *rules.State) error {
		_, err := state.OpenTo(number, bank)
		return err
	}), number, bank)
}

// savedWithin is how long a call waits for its entry to be saved. A bank would take a longer one for late.
const savedWithin = 3 * timing.RoundTrip

// Commit turns a bank's acks into its receipt, in four steps: check, screen, commit and save.
// Only a round with key holders needs the first two. If the last takes long, the error is a [PendingError].
func (s *Service) Commit(
	ctx context.Context, number round.Number, bank round.Bank, claim record.Claim,
) (record.Entry, error) {
	saving, cancel := context.WithTimeout(ctx, savedWithin)
	defer cancel()
	toScreen, err := s.checkBeforeScreen(ctx, number, bank, claim)
	if err != nil {
		return record.Entry{}, s.withEarlierReceipt(ctx, err, number, bank)
	}
	if toScreen != nil {
		if err := s.Screen(ctx, toScreen, bank, claim); err != nil {
			return record.Entry{}, s.confirmScreen(ctx, err, number, bank)
		}
	}
	change, err := s.View.Update(ctx, func(state *rules.State) (*rules.Change, error) {
		if toScreen == nil && hasKeyHolders(state.Rounds[number]) {
			return nil, refusal.New(refusal.Unavailable, "the record of round %d has changed; commit again", number)
		}
		change, err := state.Commit(number, bank, claim)
		if err == nil {
			err = s.refuseReopened(number)
		}
		return change, err
	})
	if err != nil {
		return record.Entry{}, s.withEarlierReceipt(ctx, err, number, bank)
	}
	state := s.AwaitSaved(saving, change.Receipt)
	own, _ := state.ReceiptOf(number, bank)
	if r := state.Rounds[number]; r != nil && r.Phase == round.Open && (own == nil || state.IsPending(own)) {
		return record.Entry{}, &PendingError{change.Receipt.Entry}
	}
	if s.Witness.Witness(ctx, state, change.Receipt) == nil {
		return change.Receipt.Entry, nil
	}
	// The round may have closed meanwhile, and even retired. A newer view then shows that the receipt is in it.
	if _, err := s.View.Fresh(ctx); err != nil {
		return record.Entry{}, err
	}
	err = s.withEarlierReceipt(ctx, record.Duplicate(number, bank), number, bank)
	if filed, ok := errors.AsType[*DuplicateError](err); ok && filed.Entry == change.Receipt.Entry && !filed.IsPending {
		return filed.Entry, nil
	}
	return record.Entry{}, refusal.New(refusal.Unavailable, "%s cannot confirm the receipt; try another node", s.self)
}

// checkBeforeScreen returns the round if it has key holders, and nil if it has none. They are
// asked only about a claim that nothing else stands in the way of.
func (s *Service) checkBeforeScreen(
	ctx context.Context, number round.Number, bank round.Bank, claim record.Claim,
) (toScreen *round.Round, err error) {
	err = s.View.Check(ctx, func(state *rules.State) error {
		r := state.Rounds[number]
		if r != nil && !hasKeyHolders(r) {
			return nil // the commit makes the same checks, and their signatures are costly
		}
		toScreen = r
		_, err := state.Commit(number, bank, claim)
		return err
	})
	return toScreen, err
}

// confirmScreen passes on the screen's refusal only if the bank could still get a receipt. The check
// before the screen may have passed on a view that was behind, and lacked the bank's first receipt.
func (s *Service) confirmScreen(ctx context.Context, refused error, number round.Number, bank round.Bank) error {
	if refusal.Is(refused, refusal.Unavailable) {
		return refused
	}
	state, err := s.View.Fresh(ctx)
	if err != nil {
		return err
	}
	if _, err := state.OpenTo(number, bank); err != nil {
		return s.withEarlierReceipt(ctx, err, number, bank)
	}
	return refused
}

func hasKeyHolders(r *round.Round) bool { return r != nil && r.Key.Holders != nil }

// PendingError says that the ledger counts an update, and has yet to save it. No node may sign its receipt.
type PendingError struct{ Entry record.Entry }

func (e *PendingError) Error() string { return e.Unwrap().Error() }

func (e *PendingError) Unwrap() error {
	return refusal.New(refusal.Unavailable, "the update of %s is counted, and waits for its third disk", e.Entry.Bank)
}

// DuplicateError is the refusal Duplicate together with the first receipt.
type DuplicateError struct {
	Round round.Number
	Entry record.Entry
	// IsPending is as in a [PendingError].
	IsPending bool
}

func (e *DuplicateError) Error() string { return e.Unwrap().Error() }
func (e *DuplicateError) Unwrap() error { return record.Duplicate(e.Round, e.Entry.Bank) }

// withEarlierReceipt turns a refusal into a DuplicateError if the bank has a receipt
// for the round, however long ago that closed. A bank that missed its receipt must not
// be told that it came too late.
func (s *Service) withEarlierReceipt(ctx context.Context, refused error, number round.Number, bank round.Bank) error {
	if !refusal.Is(refused, refusal.Duplicate, refusal.RoundClosed) {
		return refused
	}
	state, _ := s.View.State()
	if entry, _ := state.ReceiptOf(number, bank); state.IsPending(entry) {
		saving, cancel := context.WithTimeout(ctx, savedWithin)
		defer cancel()
		state = s.AwaitSaved(saving, entry)
	}
	if err := s.refuseDuplicate(ctx, state, number, bank); err != nil {
		return err
	}
	if _, known := state.ReceiptOf(number, bank); !known {
		// The round may have retired, and its receipts been deleted, just before that read.
		var err error
		state, err = s.View.Fresh(ctx)
		if err != nil {
			return err
		}
	}
	if state.Readable(number) == nil {
		m, err := s.Blobs.Manifest(ctx, state, number)
		if err != nil {
			return err
		}
		if entry, ok := m.Entry(bank); ok {
			return &DuplicateError{Round: number, Entry: entry}
		}
	}
	if _, err := state.OpenTo(number, bank); err != nil {
		return err
	}
	return refusal.New(refusal.Unavailable, "the record of round %d has changed; ask again", number)
}

// refuseDuplicate refuses a bank whose receipt is in the ledger. It asks the ledger
// itself if the view does not follow the bank's group.
func (s *Service) refuseDuplicate(
	ctx context.Context, state *rules.State, number round.Number, bank round.Bank,
) (err error) {
	receipt, known := state.ReceiptOf(number, bank)
	if !known {
		receipt, err = s.View.Ledger.Receipt(ctx, state.GroupOf(state.Rounds[number], bank), bank)
	}
	if err != nil || receipt == nil {
		return err
	}
	isSaved := !state.IsPending(receipt)
	if !known && state.Rounds[number].Phase == round.Open {
		isSaved, err = s.View.Ledger.IsSaved(ctx, receipt)
	}
	if err == nil && isSaved {
		err = s.Witness.Witness(ctx, state, receipt)
	}
	return cmp.Or(err, error(&DuplicateError{number, receipt.Entry, !isSaved}))
}
