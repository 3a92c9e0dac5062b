package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// checkSaved holds the cluster to every receipt. The recorded banks never send
// a receipted update again, so if a receipt came before enough copies were
// durable, a lost disk or a power cut leaves its round unpublished or without it.
func checkSaved(r *record, complain complain) (applied int) {
	for _, n := range r.rounds {
		waived := n.isAbandoned() || (n.excused && n.manifest == nil)
		for _, e := range only(n.events, Confirm) {
			if e.Outcome != OK && e.Outcome != Unknown && !waived {
				complain("no second node stood by a receipt: %s: %s", e, e.Note)
			}
		}
		for _, e := range only(n.events, Submit, OK, refusal.Duplicate) {
			if e.Receipt == nil || waived {
				continue // the concern of checkRefused, or of checkAbandoned
			}
			applied++
			switch {
			case n.manifest == nil:
				complain("the %s has a receipt, but the round never published", e)
			case !n.listed[*e.Receipt] || n.manifest.Digests[e.Receipt.Bank] != e.Digest:
				complain("the %s has a receipt that is not in the manifest", e)
			}
		}
	}
	return applied
}

// checkExactlyOnce compares the fingerprint of each published sum with the
// weighted sum of the fingerprints of its banks' updates. Unlike a tolerance,
// this sees the lightest bank missing, halved or doubled in any shard.
func checkExactlyOnce(r *record, complain complain) (applied int) {
	for _, n := range r.published() {
		var want residue.Fingerprint
		for _, u := range n.manifest.Banks {
			want = r.params.AddScaled(want, u.Fingerprint, u.Weight)
		}
		for _, e := range only(n.events, Audit, OK, refusal.VerificationFailed) {
			applied++
			if e.Outcome != OK {
				complain("%s: %s", e, e.Note)
			} else if e.Sum != want {
				complain("the sum of round %d has the fingerprint %s, but its banks' updates add up to %s", n.number, e.Sum, want)
			}
		}
		if len(only(n.events, Audit, OK)) == 0 && !n.excused {
			complain("the sum of round %d could never be audited", n.number)
		}
	}
	return applied
}

// checkSameBanks holds a manifest to what the banks really sent: each bank at
// most once, with its own weight and ciphertext. That every shard covers just
// these follows from checkExactlyOnce.
func checkSameBanks(r *record, complain complain) (applied int) {
	for _, n := range r.published() {
		var total uint64
		listed, sent := map[round.Bank]bool{}, map[Update]bool{}
		for _, e := range only(n.events, Submit, OK, Unknown) {
			sent[*e.Sent] = true
		}
		for _, u := range n.manifest.Banks {
			applied++
			if listed[u.Bank] {
				complain("round %d lists %s twice", n.number, u.Bank)
			}
			if !sent[u] {
				complain("round %d lists an update of %s at weight %d that was never sent, or was refused",
					n.number, u.Bank, u.Weight)
			}
			listed[u.Bank], total = true, total+u.Weight
		}
		if total != n.manifest.TotalWeight {
			complain("the weights of round %d add up to %d, not %d", n.number, total, n.manifest.TotalWeight)
		}
	}
	return applied
}

// checkImmutable requires the same bytes of every read of a round, an unbroken
// chain of manifests, and that nothing goes away before its time.
func checkImmutable(r *record, complain complain) (applied int) {
	var previous []*roundRecord // the last round and, if that was forfeited, the one that it chains to
	for _, n := range r.published() {
		i := slices.IndexFunc(previous, func(p *roundRecord) bool {
			return n.manifest.Previous == p.number && n.manifest.PreviousManifest == p.hash
		})
		if i < 0 && len(previous) > 0 {
			complain("round %d does not chain to the manifest of round %d", n.number, previous[0].number)
		}
		if i >= 0 && n.forfeited {
			previous = []*roundRecord{n, previous[i]}
		} else {
			previous = []*roundRecord{n}
		}
		for _, e := range n.events {
			if e.Outcome == OK && e.Hash != (round.Hash{}) {
				applied++
			}
			switch {
			case e.Outcome == refusal.Expired && (e.Op == Manifest || !r.mayHaveExpired(e)):
				complain("%s, which is too soon", e)
			case e.Outcome != OK || e.Hash == round.Hash{}:
			case e.Op != Shard && e.Hash != n.hash:
				complain("the %s gave manifest %s, and an earlier read %s", e, e.Hash, n.hash)
			case e.Op == Shard && !n.manifest.hasShard(e):
				complain("the %s gave bytes for shard %d that are not the manifest's", e, e.Shard)
			}
		}
	}
	return applied
}

// mayHaveExpired reports whether enough later rounds can have published before
// e ended. None can before a bank has begun to submit to it.
func (r *record) mayHaveExpired(e Event) bool {
	later := 0
	for _, n := range r.published() {
		if n.number > e.Round && slices.ContainsFunc(only(n.events, Submit), func(s Event) bool { return s.Start < e.End }) {
			later++
		}
	}
	return later >= r.Retained
}

// checkAccurate requires that every round was decrypted, and never badly.
func checkAccurate(r *record, complain complain) (applied int) {
	for _, n := range r.published() {
		if len(only(n.events, Fetch, OK)) == 0 && !n.excused {
			complain("round %d could never be fetched", n.number)
		}
	}
	for _, e := range only(r.events, Fetch, OK, refusal.VerificationFailed) {
		applied++
		if e.Outcome != OK {
			complain("%s: %s", e, e.Note)
		} else if !(e.MaxError <= r.Tolerance) {
			complain("the %s is off by %g", e, e.MaxError)
		}
	}
	return applied
}

// checkSameValues requires that all fetches of a round gave the same values to the byte,
// whether they came from its low bits or from all of it.
func checkSameValues(r *record, complain complain) (applied int) {
	for _, n := range r.published() {
		fetches := only(n.events, Fetch, OK)
		for _, e := range fetches[min(1, len(fetches)):] {
			if e.Values != (round.Hash{}) {
				applied++
			}
			if e.Values != fetches[0].Values {
				complain("the %s gave other values than the %s", e, fetches[0])
			}
		}
	}
	return applied
}

// checkRefused requires that an upload which began after the bank had a receipt,
// or after the round was known to be closed, was not accepted; that a sound upload
// is refused for no other reason; and that each attack got its refusal.
// checkOneHistory covers the races.
func checkRefused(r *record, complain complain) (applied int) {
	for _, n := range r.rounds {
		opened, closed := First(n.events, isOpening), First(n.events, Event.ShowsClosed)
		receipts, abandoned := map[round.Bank]*Event{}, n.isAbandoned()
		for i, e := range n.events {
			if e.Receipt != nil && (receipts[e.Receipt.Bank] == nil || e.End < receipts[e.Receipt.Bank].End) {
				receipts[e.Receipt.Bank] = &n.events[i]
			}
		}
		for _, e := range only(n.events, Submit) {
			receipt := receipts[e.Sent.Bank]
			if e.Outcome != Unknown && (e.Outcome != OK || r.isBefore(closed, e) || r.isBefore(receipt, e)) {
				applied++
			}
			switch {
			case !slices.Contains([]Outcome{
				OK, Unknown, refusal.Duplicate, refusal.RoundClosed, refusal.RoundNotOpen,
			}, e.Outcome):
				complain("the %s was sound, but: %s", e, e.Note)
			case e.Outcome == refusal.RoundNotOpen && r.isBefore(opened, e):
				complain("the %s came after the %s", e, opened)
			case e.Outcome == refusal.Duplicate && (e.Receipt == nil || e.Receipt.Bank != e.Sent.Bank),
				e.Outcome == refusal.RoundClosed && r.isBefore(receipt, e) && !abandoned:
				complain("the %s did not carry the bank's first receipt", e)
			case e.Outcome == OK && (e.Receipt == nil || *e.Receipt != *e.Sent):
				complain("the %s got a receipt for another update", e)
			case e.Outcome == OK && r.isBefore(closed, e):
				complain("the %s was accepted after the %s", e, closed)
			case e.Outcome == OK && r.isBefore(receipt, e), e.Receipt != nil && *e.Receipt != *receipt.Receipt:
				complain("the %s got a second receipt, after the %s", e, receipt)
			}
		}
		for _, e := range only(n.events, Attack) {
			if e.Outcome == Unknown {
				continue
			}
			applied++
			if !slices.Contains(e.Want, e.Outcome) {
				complain("the %s was %s, which must get one of %v. %s", e, e.What, e.Want, e.Note)
			}
		}
	}
	return applied
}

// checkAnswered requires that, in a load test's published round, every bank got a
// final answer to each of its calls, and the aggregate.
func checkAnswered(r *record, complain complain) (applied int) {
	for _, n := range r.published() {
		if !r.LoadTest || n.excused {
			continue
		}
		for _, e := range n.events {
			if e.Bank != "" && e.Outcome == Unknown && e.What != Struck {
				complain("the %s got no answer: %s", e, e.Note)
			}
		}
		applied += r.Banks
		if readers := len(only(n.events, Download, OK)); readers != r.Banks {
			complain("%d of %d banks got the aggregate of round %d", readers, r.Banks, n.number)
		}
	}
	return applied
}

// checkQuorum requires a quorum of banks in every round that anyone saw any
// part of.
func checkQuorum(r *record, complain complain) (applied int) {
	for _, n := range r.rounds {
		if i := slices.IndexFunc(n.events, Event.showsPublished); i >= 0 && n.manifest == nil {
			complain("the %s, but the round has no manifest", n.events[i])
		} else if n.manifest != nil && (len(n.manifest.Banks) < r.Quorum || n.manifest.Quorum != r.Quorum) {
			complain("round %d published with %d banks and a quorum of %d, and the quorum is %d",
				n.number, len(n.manifest.Banks), n.manifest.Quorum, r.Quorum)
		}
	}
	return len(r.published())
}

// clockSlack allows for clocks that round their time, or run at slightly different rates.
const clockSlack = 50 * time.Millisecond

// checkDeadline requires that a round which lacks a bank stayed open until its
// deadline, which long outages put off. It goes by the recorder's clock alone, since a node could lie about its own.
func checkDeadline(r *record, complain complain) (applied int) {
	for i, n := range r.rounds {
		if n.manifest == nil || len(n.manifest.Banks) >= r.Banks-r.revokedAndAbsent(n) || n.isForged() {
			continue
		}
		unopenedAt, known := n.lastAnswer(refusal.RoundNotOpen)
		if opened := First(n.events, isOpening); opened != nil {
			unopenedAt, known = opened.Start, true
		} else if i > 0 {
			// A round opens only once the one before it has published or been abandoned.
			at, ok := r.rounds[i-1].lastAnswer(refusal.NotPublished)
			unopenedAt, known = max(unopenedAt, at), known || ok
		}
		if !known {
			continue
		}
		applied++
		if closed := First(n.events, Event.ShowsClosed); closed.End+r.Skew+clockSlack < r.deadlineAfter(unopenedAt) {
			complain("round %d opened after %.3f s and lacks a bank, but was closed before its deadline: %s",
				n.number, unopenedAt.Seconds(), closed)
		}
	}
	return applied
}

// deadlineAfter is the earliest deadline of a round that opened after some time. An outage of
// over 15 s does not count towards it, if it begins at least a second before.
func (r *record) deadlineAfter(unopenedAt time.Duration) time.Duration {
	deadline, outages := unopenedAt+r.Deadline, only(r.events, Outage)
	slices.SortFunc(outages, func(a, b Event) int { return cmp.Compare(a.Start, b.Start) })
	for _, e := range outages {
		if length := e.End - e.Start; length > 15*time.Second && unopenedAt <= e.Start && e.Start < deadline-time.Second {
			deadline += length
		}
	}
	return deadline
}

// lastAnswer returns when the last call began that had the outcome.
func (n *roundRecord) lastAnswer(outcome Outcome) (start time.Duration, found bool) {
	for _, e := range n.events {
		if e.Outcome == outcome {
			start, found = max(start, e.Start), true
		}
	}
	return start, found
}

// revokedAndAbsent counts the banks that round n had no need to wait for.
func (r *record) revokedAndAbsent(n *roundRecord) int {
	banks := map[round.Bank]bool{}
	for _, order := range only(r.events, Revoke, OK, Unknown) {
		publishedBefore := slices.ContainsFunc(n.events, func(e Event) bool {
			return e.showsPublished() && e.End < order.Start
		})
		if !publishedBefore && !slices.ContainsFunc(n.manifest.Banks, func(u Update) bool { return u.Bank == order.Bank }) {
			banks[order.Bank] = true
		}
	}
	return len(banks)
}

// checkSealed requires that no bank, which holds the key, got a piece or an
// unshrunk sum, and that every answer came over TLS.
func checkSealed(r *record, complain complain) (applied int) {
	for _, e := range only(r.events, Pry) {
		if e.Outcome == Unknown {
			continue
		}
		applied++
		if e.Outcome != refusal.Forbidden {
			complain("%s, where it should be forbidden", e)
		}
	}
	for _, e := range only(r.events, Plaintext) {
		complain("%s was answered without TLS 1.3 at %s", e.Bank, e.Note)
	}
	return applied
}

// checkKeyless requires that no node was found to have a secret key. No client could
// see that, so only a campaign that can read the nodes' files has anything to show.
func checkKeyless(r *record, complain complain) (applied int) {
	for _, e := range only(r.events, Search) {
		applied++
		if e.Outcome != OK {
			complain("%v has a secret key in %s", e.Nodes, e.Note)
		}
	}
	return applied
}

// checkAbandoned requires that only an operator's order ends a round unpublished,
// that such a round never publishes, and that the order is refused only for a
// round that had published or not opened.
func checkAbandoned(r *record, complain complain) (applied int) {
	for _, n := range r.rounds {
		for _, e := range n.events {
			ordered := func(order Event) bool { return order.Start < e.End }
			opened := func(submit Event) bool { return submit.End < e.Start }
			if e.showsAbandoned() || e.Op == Abandon && e.Outcome != Unknown {
				applied++
			}
			switch {
			case e.showsAbandoned() && n.manifest != nil:
				complain("the %s, but the round published", e)
			case e.Outcome == refusal.Abandoned && !slices.ContainsFunc(only(n.events, Abandon, OK, Unknown), ordered):
				complain("the %s, but nobody had ordered that", e)
			case e.Op == Abandon && e.Outcome != OK && e.Outcome != Unknown &&
				n.manifest == nil && slices.ContainsFunc(only(n.events, Submit, OK), opened):
				complain("the %s, though the round had opened and never published", e)
			}
		}
	}
	return applied
}

// checkReadable requires that a read is refused only for the state of its round.
// Anything else, such as a manifest whose signature fails, is a wrong answer.
func checkReadable(r *record, complain complain) (applied int) {
	for _, op := range []Op{Latest, Manifest, Shard, Download, Fetch, Audit} {
		sound := []Outcome{OK, Unknown, refusal.NotPublished}
		if op != Latest {
			sound = append(sound, refusal.Abandoned, refusal.Expired)
		}
		for _, e := range only(r.events, op) {
			if e.Outcome != Unknown {
				applied++
			}
			if !slices.Contains(sound, e.Outcome) {
				complain("%s: %s", e, e.Note)
			}
		}
	}
	return applied
}

// checkRecovers requires that a round published in every calm, that each node
// named by the calm then served it, and that no node gave up by itself.
func checkRecovers(r *record, complain complain) (applied int) {
	calms := only(r.events, Calm)
	if len(calms) == 0 && !r.LoadTest {
		complain("the record has no calm, so it cannot show that the cluster recovers")
	}
	for _, calm := range calms {
		var before, during round.Number
		served := map[string]round.Number{}
		for _, e := range r.events {
			switch {
			case !e.showsPublished() || e.End > calm.End:
			case e.End < calm.Start:
				before = max(before, e.Round)
			default:
				during = max(during, e.Round)
				if e.Op == Latest && len(e.Nodes) == 1 {
					served[e.Nodes[0]] = max(served[e.Nodes[0]], e.Round)
				}
			}
		}
		if during <= max(before, r.First-1) {
			complain("no round published from %.0f to %.0f s, with every fault healed: %s",
				calm.Start.Seconds(), calm.End.Seconds(), calm.Note)
			continue
		}
		for _, node := range calm.Nodes {
			if served[node] <= before {
				complain("%s did not come back from %.0f to %.0f s, with every fault healed",
					node, calm.Start.Seconds(), calm.End.Seconds())
			}
		}
	}
	for _, e := range only(r.events, Stall) {
		complain("waited from %.0f to %.0f s for %s", e.Start.Seconds(), e.End.Seconds(), e.Note)
	}
	for _, e := range only(r.events, Exit) {
		complain("%v ended by itself before %.0f s: %s", e.Nodes, e.End.Seconds(), e.Note)
	}
	return len(calms)
}
