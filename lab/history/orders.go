package history

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// withRevocations returns the events with each upload's outcome unknown if it
// was forbidden once the bank's revocation had been ordered: an earlier try
// within the same call may have got a receipt.
func withRevocations(events []Event) []Event {
	events = slices.Clone(events)
	for _, order := range only(events, Revoke, OK, Unknown) {
		for i, e := range events {
			if e.Op == Submit && e.Outcome == refusal.Forbidden && e.Sent != nil && e.Sent.Bank == order.Bank && order.Start < e.End {
				events[i].Outcome = Unknown
			}
		}
	}
	return events
}

// checkRevoked requires that no update counts which a bank first sent after its
// revocation. That an earlier receipt stands is the concern of checkSaved.
func checkRevoked(r *record, complain complain) (applied int) {
	for _, order := range only(r.events, Revoke) {
		if order.Outcome != OK && order.Outcome != Unknown {
			complain("%s: %s", order, order.Note)
		}
	}
	for _, order := range only(r.events, Revoke, OK) {
		for _, n := range r.rounds {
			submits := only(n.events, Submit)
			for _, e := range submits {
				inTime := func(try Event) bool { return *try.Sent == *e.Sent && try.Start < order.End }
				if e.Sent.Bank != order.Bank || slices.ContainsFunc(submits, inTime) {
					continue
				}
				applied++
				if n.tookEffect(*e.Sent) {
					complain("the %s counted after the %s", e, order)
				}
			}
		}
	}
	return applied
}

// checkRotated requires that an order names the next round, and that its key is
// used from then until a later order, and in no round that was open before.
func checkRotated(r *record, complain complain) (applied int) {
	orders := only(r.events, Rotate)
	for _, order := range orders {
		if order.Outcome != OK && order.Outcome != Unknown {
			complain("%s: %s", order, order.Note)
		}
		// The round before the one named had opened, so somebody had ended the one before that.
		ended := func(e Event) bool {
			return (e.Op == Submit || e.Op == Abandon) && e.Round+2 == order.Round && e.Start < order.End
		}
		if order.Outcome == OK && order.Round > r.First+1 && !slices.ContainsFunc(r.events, ended) {
			complain("the %s named a later round than the next", order)
		}
	}
	for _, n := range r.published() {
		// first is the first order for the round's key, or -1 for the original key.
		first := slices.IndexFunc(orders, func(order Event) bool { return order.Key == n.manifest.Key })
		for _, order := range only(orders[first+1:], Rotate, OK) {
			if order.Round <= n.number && order.Key != n.manifest.Key {
				complain("round %d has an older key than that of the %s", n.number, order)
			}
		}
		if first >= 0 {
			applied++
		}
		if first >= 0 && slices.ContainsFunc(only(n.events, Submit, OK), func(e Event) bool { return e.End < orders[first].Start }) {
			complain("round %d was open before its key was ordered", n.number)
		}
	}
	return applied
}
