package history

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Where a lie was told. What names one in a Lie, and Note says what the lie was.
const (
	InUpload = "upload" // in an answer to Bank's upload
	InRead   = "read"   // in an answer to Bank's read
	ToPeer   = "peer"   // in a file that another node asked for
	InLedger = "ledger" // in the ledger's records of the round
)

// Misleads reports whether a lie to a bank excuses the outcome of a call. One node may make the call fail.
// It never excuses an answer that the bank has verified, nor a bank's belief that a round was abandoned.
func (lie Event) Misleads(e Event) bool {
	if lie.End < e.Start || e.End < lie.Start {
		return false
	}
	switch isProbe := len(e.Nodes) == 1; {
	case lie.What == InUpload:
		return (e.Op == Submit || e.Op == Attack) && e.Bank == lie.Bank && e.Round == lie.Round &&
			e.Outcome != OK && e.Receipt == nil
	case lie.What != InRead:
		return false
	case e.Op == Fetch:
		// A fetch also reads earlier manifests, so the lie may be about any round.
		return e.Bank == lie.Bank && e.Outcome != OK && e.Outcome != refusal.Abandoned
	default:
		// A question to the liar alone. Of those answers, only a manifest is verified.
		return isProbe && e.Nodes[0] == lie.Nodes[0] && e.Round == lie.Round &&
			(e.Op == Latest || e.Op == Shard || e.Op == Manifest && e.Outcome != OK)
	}
}

// withLies returns the events with the outcome unknown of each call that a lie excuses. Once the
// ledger's records of a round are forged, even honest nodes may refuse an upload to it wrongly.
func withLies(events []Event) []Event {
	lies := only(events, Lie)
	if len(lies) == 0 {
		return events
	}
	events = slices.Clone(events)
	for i, e := range events {
		isRefusedUpload := (e.Op == Submit || e.Op == Attack) && e.Outcome != OK
		for j := range lies {
			lie := &lies[j]
			isForged := lie.What == InLedger && lie.Round == e.Round && lie.Start < e.End
			if isForged && isRefusedUpload || lie.End >= e.Start && lie.Start <= e.End && lie.Misleads(e) {
				events[i].Outcome, events[i].Receipt, events[i].Hash = Unknown, nil, round.Hash{}
				break
			}
		}
	}
	return events
}

// isForged reports whether a liar may have written to the ledger's records of the round.
func (n *roundRecord) isForged() bool {
	return slices.ContainsFunc(n.events, func(e Event) bool { return e.Op == Lie && e.What == InLedger })
}

// checkUnforged requires that, whatever a node has said, a bank accepts only the manifest that the honest
// nodes gave the operator, and that two different nodes vouch for it. That this is the sum of a quorum of
// real updates is the concern of checkExactlyOnce, checkSameBanks, checkAccurate and checkQuorum.
func checkUnforged(r *record, complain complain) (applied int) {
	for _, n := range r.rounds {
		lies := len(only(n.events, Lie, OK))
		applied += lies
		if lies == 0 {
			continue
		}
		if n.manifest != nil && len(slices.Compact(slices.Clone(n.manifest.Vouchers))) < round.VouchersNeeded {
			complain("round %d has only the vouchers of %v", n.number, n.manifest.Vouchers)
		}
		for _, e := range slices.Concat(only(n.events, Fetch, OK), only(n.events, Manifest, OK)) {
			if e.Hash != n.hash {
				complain("the %s accepted a manifest that the honest nodes never published", e)
			}
		}
	}
	return applied
}
