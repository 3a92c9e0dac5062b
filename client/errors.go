package client

import (
	"context"
	"errors"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// Code is a reason for a refusal. Test for one with [errors.Is].
type Code string

func (c Code) Error() string { return string(c) }

// The codes. An error without one arose on this machine, for instance from a file.
const (
	// ErrDuplicate means that the bank already has a receipt for the round. It is in [Error.Receipt].
	ErrDuplicate = Code(refusal.Duplicate)
	// ErrRoundClosed means that the update came too late, and is not in the round.
	ErrRoundClosed = Code(refusal.RoundClosed)
	// ErrRoundNotOpen means that the update came too early.
	ErrRoundNotOpen = Code(refusal.RoundNotOpen)
	// ErrNotPublished means that the round has no aggregate yet.
	ErrNotPublished = Code(refusal.NotPublished)
	// ErrAbandoned means that the round will never have an aggregate.
	ErrAbandoned = Code(refusal.Abandoned)
	// ErrExpired means that the round's aggregate is no longer kept.
	ErrExpired = Code(refusal.Expired)
	// ErrBadUpdate means a wrong length, NaN, a value beyond the bound, or a weight beyond the cap.
	ErrBadUpdate = Code(refusal.BadUpdate)
	// ErrBadRequest means that an argument is wrong.
	ErrBadRequest = Code(refusal.BadRequest)
	// ErrWrongKey means that the round uses a key that the kit lacks or has replaced.
	ErrWrongKey = Code(refusal.WrongKey)
	// ErrForbidden means that the kit's owner is not an enrolled bank, or that its certificate has expired.
	ErrForbidden = Code(refusal.Forbidden)
	// ErrNotHeld means that a node lacked a file. Call again.
	ErrNotHeld = Code(refusal.NotHeld)
	// ErrMissingAcks means that too few nodes confirmed the upload. Submitting again resumes it.
	ErrMissingAcks = Code(refusal.MissingAcks)
	// ErrOverloaded means that the cluster stayed too busy for all of [Options.Patience].
	ErrOverloaded = Code(refusal.Overloaded)
	// ErrUnavailable means that no answer came, so the outcome is unknown. It is safe to call again.
	ErrUnavailable = Code(refusal.Unavailable)
	// ErrVerificationFailed means that an answer was forged or damaged, or contradicts an earlier one.
	ErrVerificationFailed = Code(refusal.VerificationFailed)
	// ErrTerms means that the round is weaker than the terms in the bank's kit.
	ErrTerms = Code(refusal.Terms)
	// ErrRejectedUpdate means that the key holders refused the update, or its shares. It is not in the round.
	ErrRejectedUpdate = Code(refusal.RejectedUpdate)
	// ErrStale means that a round has published which the bank believed not to have. Fetch the latest round.
	ErrStale = Code(refusal.Stale)
	// ErrIncompatible means that this program is too old or too new for the cluster or for the kit.
	ErrIncompatible = Code(refusal.Incompatible)
)

// ErrClosed is the error of a call on a Bank that has been closed.
var ErrClosed = errors.New("the bank's client is closed")

// Error is a refusal, by the cluster or by the bank's own checks. Its text says what to do next.
type Error struct {
	Code Code
	// RetryAfter is not 0 if the same call may succeed after that long.
	RetryAfter time.Duration
	// Receipt is the bank's receipt, verified, if Code is [ErrDuplicate].
	Receipt *Receipt
	// SameValues says, with [ErrDuplicate], that the bank's state folder shows the receipt to be for these very values.
	SameValues bool
	// SentTo is not 0 if Code is [ErrTerms] because that round may already have the same values.
	SentTo uint64
	// BaseRound is not 0 if Code is [ErrStale] because a node says that the model was reverted. See [Bank.FetchBase].
	BaseRound uint64
	// Manifest is the round's, verified, if Code is [ErrBadUpdate] because its banks asked different questions.
	Manifest *Manifest

	causes []error
}

func (e *Error) Error() string { return e.causes[0].Error() }

// Unwrap returns what lies behind the refusal. That includes the context's error,
// if the call was interrupted.
func (e *Error) Unwrap() []error { return e.causes }

// Is reports whether target is the refusal's Code.
func (e *Error) Is(target error) bool { return target == e.Code }

// publicError turns a refusal or an interruption into an *Error, and leaves other errors alone.
// interruption is why the call's context ended, or nil.
func publicError(err, interruption error) error {
	refused, ok := errors.AsType[*refusal.Error](err)
	if !ok && interruption != nil && (errors.Is(err, interruption) || errors.Is(err, context.Canceled)) {
		refused = refusal.New(refusal.Unavailable, "interrupted")
	} else if !ok {
		return err
	}
	public := &Error{
		Code: Code(refused.Code), RetryAfter: refused.RetryAfter(), SentTo: refused.SentTo,
		BaseRound: refused.BaseRound, causes: []error{err},
	}
	if interruption != nil {
		public.causes = append(public.causes, interruption)
	}
	if receipt, ok := remote.ReceiptIn(err); ok {
		public.Receipt, public.SameValues = receiptOf(receipt), refused.SameValues
	}
	if mixed, ok := errors.AsType[mixedQuestions](err); ok {
		public.Manifest = mixed.manifest
	}
	return public
}

// mixedQuestions is the refusal of a round that has published, and whose totals no bank may have.
type mixedQuestions struct {
	error
	manifest *Manifest
}

func (m mixedQuestions) Unwrap() error { return m.error }
