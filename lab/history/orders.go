package history

import (
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// withRevocations returns the events with each upload's outcome unknown if it
// was forbidden once the bank's revocation had been ordered: an earlier try
// within the same call may have got a receipt.
func withRevocations(events []Event) []Event {
	events = slices.Clone(events)
	for _, order := range only(events, Revoke, OK, Unknown) {
		for i, e := range events {
			if e.Op == Submit && e.Outcome == refusal.Forbidden &&
				e.Sent != nil && e.Sent.Bank == order.Bank && order.Start < e.End {
				events[i].Outcome = Unknown
			}
		}
	}
	return events
}

// withForfeits returns the events with an outcome unknown if it only says that a forfeited round is gone.
// Every other answer is still checked, so the round may not open again, or come back as another.
func withForfeits(events []Event) []Event {
	for _, loss := range only(events, Forfeit) {
		for i, e := range events {
			isGone := e.Outcome == refusal.Abandoned || e.Op == Submit && e.Outcome == refusal.RoundClosed
			if isGone && e.Round == loss.Round && loss.Start < e.End {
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

// checkExpelled requires that a revoked node vouches for no round whose uploads all began after the order.
func checkExpelled(r *record, complain complain) (applied int) {
	for _, order := range only(r.events, Expel) {
		if order.Outcome != OK && order.Outcome != Unknown {
			complain("%s: %s", order, order.Note)
		}
	}
	for _, order := range only(r.events, Expel, OK) {
		for _, n := range r.published() {
			if slices.ContainsFunc(only(n.events, Submit), func(e Event) bool { return e.Start < order.End }) {
				continue
			}
			applied++
			if len(n.manifest.Vouchers) == 0 || slices.Contains(n.manifest.Vouchers, round.NodeName(order.Nodes[0])) {
				complain("round %d has the vouchers of %v, after the %s", n.number, n.manifest.Vouchers, order)
			}
		}
	}
	return applied
}

// checkDelivered requires that the nodes carry the authority's letters. Whoever has looked for theirs
// holds every certificate that was published before, and a bank also the key of the round that it asked about.
func checkDelivered(r *record, complain complain) (applied int) {
	renewals, rotations, keyOfRound := only(r.events, Renew, OK), only(r.events, Rotate), map[round.Number]round.KeyID{}
	age := func(key round.KeyID) int {
		return slices.IndexFunc(rotations, func(order Event) bool { return order.Key == key })
	}
	for _, n := range r.published() {
		keyOfRound[n.number] = n.manifest.Key
	}
	for _, e := range slices.Concat(only(r.events, Renew), only(r.events, Collect)) {
		if e.Outcome != OK && e.Outcome != Unknown && !r.cameTooLateForKey(e) && !r.askedForLostKey(e) {
			complain("%s: %s", e, e.Note)
		}
	}
	for _, e := range only(r.events, Collect, OK) {
		applied++
		isMissed := func(renewal Event) bool { return renewal.End < e.Start && e.Expires.Before(renewal.Expires) }
		if i := slices.IndexFunc(renewals, isMissed); i >= 0 {
			complain("the %s left a certificate older than that of the %s", e, renewals[i])
		}
		if key, published := keyOfRound[e.Round]; published && e.Bank != "" && age(e.Key) < age(key) {
			complain("the %s left the bank without the round's key", e)
		}
	}
	return applied
}

// cameTooLateForKey reports whether a bank was rightly told that a round is closed when it asked for the
// round's key. Nodes no longer name a key once its round has closed and a later one has a new key.
func (r *record) cameTooLateForKey(e Event) bool {
	replaces := func(order Event) bool {
		// An order that got no answer may have been repeated, and then its round is known.
		isOld := func(same Event) bool { return same.Key == order.Key && same.Round <= e.Round }
		return order.Start < e.End && !slices.ContainsFunc(only(r.events, Rotate, OK), isOld)
	}
	hasClosed := func(n *roundRecord) bool { return n.number == e.Round && r.mayHaveClosedBy(n, e.End) }
	return e.Op == Collect && e.Bank != "" && e.Outcome == refusal.RoundClosed &&
		slices.ContainsFunc(r.rounds, hasClosed) && slices.ContainsFunc(only(r.events, Rotate, OK, Unknown), replaces)
}

// askedForLostKey reports whether a bank was rightly told that a round is closed, since its number was given up.
func (r *record) askedForLostKey(e Event) bool {
	return e.Op == Collect && e.Bank != "" && e.Outcome == refusal.RoundClosed &&
		slices.ContainsFunc(r.events, func(loss Event) bool {
			return (loss.Op == Forfeit || loss.Op == Abandon && loss.What == Skipped) && loss.Round == e.Round &&
				loss.Start < e.End
		})
}

// mayHaveClosedBy reports whether a round can have been closed or abandoned by some time. It cannot have closed
// before a quorum of banks had begun to send, or before each update that got a receipt was on its way.
func (r *record) mayHaveClosedBy(n *roundRecord, at time.Duration) bool {
	isEarlier := func(e Event) bool { return e.Start < at }
	if n.manifest == nil && slices.ContainsFunc(only(n.events, Abandon, OK, Unknown), isEarlier) {
		return true
	}
	banks, sent := map[round.Bank]bool{}, map[Update]bool{}
	for _, e := range only(n.events, Submit) {
		if isEarlier(e) {
			banks[e.Sent.Bank], sent[*e.Sent] = true, true
		}
	}
	for _, updates := range []map[Update]bool{n.listed, n.receipted} {
		for u := range updates {
			if !sent[u] {
				return false
			}
		}
	}
	return len(banks) >= r.Quorum
}

// checkBackedUp requires that a backup which was finished passes its audit. That it has the
// manifests which readers saw is the concern of checkImmutable.
func checkBackedUp(r *record, complain complain) (applied int) {
	for _, e := range only(r.events, Backup) {
		if e.Outcome == Unknown {
			continue
		}
		applied++
		if e.Outcome != OK {
			complain("%s: %s", e, e.Note)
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
		if first >= 0 &&
			slices.ContainsFunc(only(n.events, Submit, OK), func(e Event) bool { return e.End < orders[first].Start }) {
			complain("round %d was open before its key was ordered", n.number)
		}
	}
	return applied
}
