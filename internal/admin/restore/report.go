package restore

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// Report says what has become of the lost orders.
type Report struct {
	Repeated []string `json:"repeated"`
	ByHand   []string `json:"by_hand"`
	// LeftOut are those that the backup cannot carry, or that the operators no longer meant.
	LeftOut []string `json:"left_out,omitempty"`
	// Awaited are those of ByHand without which no round should open.
	Awaited []string `json:"awaited,omitempty"`
	// Proposed has those that wait for a second operator.
	Proposed error `json:"-"`
	// NotRehearsed may need a key that only the real authority can give.
	NotRehearsed []string `json:"not_rehearsed,omitempty"`
}

// Print writes a line for each order.
func (r Report) Print(w io.Writer) {
	for _, what := range r.Repeated {
		fmt.Fprintf(w, "Repeated: %s.\n", what)
	}
	for _, what := range r.LeftOut {
		fmt.Fprintf(w, "Left out: %s.\n", what)
	}
	for _, what := range r.NotRehearsed {
		fmt.Fprintf(w, "Not rehearsed, since a rehearsal cannot publish the newer key: %s.\n", what)
	}
	for _, what := range r.ByHand {
		if slices.Contains(r.Awaited, what) {
			fmt.Fprintf(w, "NOT repeated, and a restore opens no round without it: %s.\n", what)
		} else {
			fmt.Fprintf(w, "NOT repeated, so give it again if it is still wanted: %s.\n", what)
		}
	}
}

// Leave lists an order as one for the operator to give.
func (r *Report) Leave(order, why any, isAwaited bool) {
	what := fmt.Sprintf("%v (%v)", order, why)
	r.ByHand = append(r.ByHand, what)
	if isAwaited {
		r.Awaited = append(r.Awaited, what)
	}
}

func (r *Report) refuse(order, why any) { r.Leave(order, why, true) }

func (r *Report) leaveOut(order, why any) {
	r.LeftOut = append(r.LeftOut, fmt.Sprintf("%v (%v)", order, why))
}

// Err is nil if rounds may open.
func (r Report) Err() error {
	if r.Awaited != nil {
		return fmt.Errorf("you must %s", strings.Join(r.Awaited, "; and "))
	}
	return r.Proposed
}

// lists reports whether the operator is told that an order was not given.
func (r *Report) lists(order any) bool {
	isIt := func(what string) bool { return strings.HasPrefix(what, fmt.Sprintf("%v (", order)) }
	return slices.ContainsFunc(r.LeftOut, isIt) || slices.ContainsFunc(r.ByHand, isIt)
}

func (r *Report) add(more *Report) {
	r.Repeated, r.ByHand = append(r.Repeated, more.Repeated...), append(r.ByHand, more.ByHand...)
	r.LeftOut, r.NotRehearsed = append(r.LeftOut, more.LeftOut...), append(r.NotRehearsed, more.NotRehearsed...)
	r.Awaited = append(r.Awaited, more.Awaited...)
	r.Proposed = errors.Join(r.Proposed, more.Proposed)
}
