// Package refusal is the one list of reasons for which SealedSum says no.
// The HTTP API, the command line, the metrics and the documents all use it.
package refusal

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Code names a kind of refusal. Codes are stable: scripts branch on them.
type Code string

// The codes. docs/protocol.md says what a client does about each.
const (
	Duplicate          Code = "duplicate"
	RoundClosed        Code = "round_closed"
	RoundNotOpen       Code = "round_not_open"
	NotPublished       Code = "not_published"
	Abandoned          Code = "abandoned"
	Expired            Code = "expired"
	BadUpdate          Code = "bad_update"
	BadRequest         Code = "bad_request"
	WrongKey           Code = "wrong_key"
	Forbidden          Code = "forbidden"
	NotHeld            Code = "not_held"
	MissingAcks        Code = "missing_acks"
	Overloaded         Code = "overloaded"
	Unavailable        Code = "unavailable"
	VerificationFailed Code = "verification_failed"
	Terms              Code = "terms"
	Incompatible       Code = "incompatible"
	RejectedUpdate     Code = "rejected_update"
	Stale              Code = "stale"
)

// Kind describes a code.
type Kind struct {
	Code   Code
	Status int  // the HTTP status
	Retry  bool // whether the same request may succeed later
}

// Kinds lists every code.
var Kinds = []Kind{
	{Duplicate, http.StatusConflict, false},
	{RoundClosed, http.StatusConflict, false},
	{RoundNotOpen, http.StatusConflict, true},
	{NotPublished, http.StatusNotFound, true},
	{Abandoned, http.StatusGone, false},
	{Expired, http.StatusGone, false},
	{BadUpdate, http.StatusUnprocessableEntity, false},
	{BadRequest, http.StatusBadRequest, false},
	{WrongKey, http.StatusUnprocessableEntity, false},
	{Forbidden, http.StatusForbidden, false},
	{NotHeld, http.StatusNotFound, false},
	{MissingAcks, http.StatusConflict, false},
	{Overloaded, http.StatusTooManyRequests, true},
	{Unavailable, http.StatusServiceUnavailable, true},
	{VerificationFailed, http.StatusBadGateway, false},
	{Terms, http.StatusConflict, false},
	{Incompatible, http.StatusBadRequest, false},
	{RejectedUpdate, http.StatusUnprocessableEntity, false},
	{Stale, http.StatusConflict, false},
}

// Kind returns the description of c. An unknown code is treated as Unavailable.
func (c Code) Kind() Kind {
	for _, k := range Kinds {
		if k.Code == c {
			return k
		}
	}
	return Unavailable.Kind()
}

// Error is a refusal. Its message says what to do next.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	Retry   bool   `json:"retry"`
	// RetryAfterS is the time to wait before trying again, in seconds.
	RetryAfterS float64 `json:"retry_after_s,omitempty"`
	// Receipt is the bank's signed receipt, with Duplicate.
	Receipt json.RawMessage `json:"receipt,omitempty"`
	// Shards lists the shards that need new acks, with MissingAcks.
	Shards []int `json:"shards,omitempty"`
	// Closed says, with NotPublished, that the round no longer waits for any bank's update.
	Closed bool `json:"closed,omitempty"`
	// InDoubt says, with Expired or Abandoned, that the node has only the ledger's word for it.
	// With Unavailable, it says that the node has found no manifest of a retired round, and wants the bank's receipt.
	InDoubt bool `json:"in_doubt,omitempty"`
	// SentTo is, with Terms, a round that may already have the same values. Only a bank's own client sets it.
	SentTo uint64 `json:"sent_to,omitempty"`
	// BaseRound is, with Stale, the round to which the operators have reverted the model.
	BaseRound uint64 `json:"base_round,omitempty"`
	// NeedsApproval says, with Forbidden, that an order is sound, and takes a second operator.
	NeedsApproval bool `json:"needs_approval,omitempty"`
	// LacksBase says, with Stale, that a bank cannot measure a move from a lost round. No node can set it.
	LacksBase bool `json:"-"`
	// SameValues says, with Duplicate, that the receipt is for the very values of this call. No node can set it.
	SameValues bool `json:"-"`
	// Awaited names, with NotPublished, banks that a summed round lacks. A bank's client asks for them separately.
	Awaited []string `json:"-"`
	// Ticket keeps the place of a bank that is told Overloaded while it waits to begin an upload.
	// ProbeBytes then asks it for a probe of that size, by which the node measures its link.
	Ticket     string `json:"ticket,omitempty"`
	ProbeBytes int    `json:"probe_bytes,omitempty"`
	// Others names some nodes to try, since the one that refuses may be the only one that the caller still knows.
	Others []Node `json:"others,omitempty"`
}

// MaxOthers bounds the nodes that a refusal names.
const MaxOthers = 6

// Node says where a node is.
type Node struct {
	Name string `json:"name"`
	URL  string `json:"url"`
}

const (
	defaultRetryAfter = timing.Retry
	// maxRetryAfter keeps a faulty node from sending a caller away for good.
	maxRetryAfter = time.Minute
)

// New returns a refusal with a formatted message.
func New(code Code, format string, args ...any) *Error {
	e := &Error{Code: code, Message: fmt.Sprintf(format, args...), Retry: code.Kind().Retry}
	if e.Retry {
		e.RetryAfterS = defaultRetryAfter.Seconds()
	}
	return e
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// RetryAfter is the time to wait before trying again. It comes from the
// network, so it is bounded.
func (e *Error) RetryAfter() time.Duration {
	return time.Duration(min(max(e.RetryAfterS, 0), maxRetryAfter.Seconds()) * float64(time.Second))
}

// Is reports whether err is a refusal with one of the codes.
func Is(err error, codes ...Code) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && slices.Contains(codes, e.Code)
}

// From returns the refusal in err. Any other error becomes Unavailable, the
// one answer that promises nothing about the outcome.
func From(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	return New(Unavailable, "%v; try again", err)
}
