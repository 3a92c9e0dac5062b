package client

// This file is for models that are too large to have a second time in memory.

import (
	"context"
	"math"

	"github.com/sealedsum/sealedsum/internal/bank/history"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Source is a flat vector that is read by ranges, in any order and by several goroutines at once.
type Source interface {
	// ReadValues fills dst with the values from position first on.
	ReadValues(dst []float32, first int) error
}

// Typed is a Source whose tensors were trained in another type than float32.
type Typed interface {
	// Dtype returns a tensor's type as safetensors spells it, such as "BF16".
	Dtype(tensor string) string
}

// NoBase is the [Update.Base] of values that were trained from no round, as for [Bank.Submit].
const NoBase = math.MaxUint64

// Update is what [Bank.SubmitFrom] sends. [Bank.SubmitLate] explains the numbers.
type Update struct {
	Round, Base, Lag, Weight uint64
	// IsStamped says that [Bank.BaseIn] gave the base, as for [Bank.SubmitStamped].
	IsStamped bool
	// IsOnlyStamped says that the user has not named that base too. IgnoresStamps, with NoBase, frees the values
	// from any base that an earlier call had only in that way.
	IsOnlyStamped, IgnoresStamps bool
	// ClipsMoves cuts each move down to the step bound, in a model of differences, where it would be refused. It is
	// for weights that were trained on from an update that reached no round, and so have more than one round's training.
	ClipsMoves bool
	// IsUnsaid says that Base is NoBase only because the user named none. After round 1, that gets [ErrBadUpdate].
	IsUnsaid bool
	// KeepsGiven has [Bank.GiveBase] return [ErrBadRequest] rather than replace other values that a call without it
	// gave. It is for a program that gives whatever values it has, at each of its starts.
	KeepsGiven bool
	// Statement, if set, is compared with the round's layout, as by [Bank.CheckStatement].
	Statement []byte
	// Source has Parameters values.
	Source     Source
	Parameters int
}

// SubmitFrom is [Bank.SubmitLate] in a few MB of memory for each core. It reads the source twice: to check it,
// and to encrypt it. If the two readings differ, the error is [ErrBadUpdate], and the update gets no receipt.
func (b *Bank) SubmitFrom(ctx context.Context, u Update) (*Submission, error) {
	if u.Source == nil {
		return nil, publicError(refusal.New(refusal.BadUpdate, "the update has no Source: give it one"), nil)
	}
	from := history.Origin{Base: round.Number(u.Base), Lag: u.Lag, WasFetched: u.IsStamped, IsUnsaid: u.IsUnsaid}
	from.IsOnlyStamped, from.IgnoresStamps = u.IsOnlyStamped, u.IgnoresStamps
	values := newFloats(interruptible{u.Source, ctx, b.lifetime}, u.Parameters)
	values.clipsMoves, values.statement = u.ClipsMoves, u.Statement
	return b.submitPlaintext(ctx, u.Round, from, u.Weight, values)
}

// interruptible is a source that ends with its call or its bank, since reading a large one takes a while.
type interruptible struct {
	Source
	call, bank context.Context
}

func (s interruptible) ReadValues(dst []float32, first int) error {
	if s.bank.Err() != nil {
		return ErrClosed
	}
	if s.call.Err() != nil {
		return refusal.New(refusal.Unavailable, "interrupted while the update was being read; submit it again")
	}
	return s.Source.ReadValues(dst, first)
}

// Dtype is that of [Typed]. A source that does not say has float32.
func (s interruptible) Dtype(tensor string) string {
	if typed, isTyped := s.Source.(Typed); isTyped {
		return typed.Dtype(tensor)
	}
	return "F32"
}

// StateDir is the folder that has this model's state.
func (b *Bank) StateDir() string { return string(b.state) }
