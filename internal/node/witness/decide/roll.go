// Package decide has the rules for what a node may confirm, sign and pass over, since the ledger may be forged.
// It has no clock, socket, disk or lock. The scripts in testdata play them, and journal/three-witnesses.md argues them.
//
// A node confirms a receipt only if [Memory.Admit] takes it, and [Heard.AgainstReceipt] finds nothing. It signs for
// a closed round only if [Memory.Check] passes, the others' answers leave [Findings] empty, [Roll.MaySign],
// and no node is [Roll.Awaited].
package decide

import "github.com/sealedsum/sealedsum/internal/shared/round"

// Peer is what a node knows of another.
type Peer struct {
	// HasAnswered is about the question in hand. IsInDoubt is set if it said that it has lost some of its memory.
	HasAnswered, IsInDoubt bool
	// IsGone is set if it has been silent ever since a restore or an override, which may have left it behind.
	IsGone bool
	// IsInTransit is set if it is draining, or has been looked for and has never run under a valid certificate.
	IsInTransit bool
	// IsSilent is set if it has missed a question, and has not spoken since.
	IsSilent bool
	// IsLost is set if it has been silent since a question that two others answered.
	IsLost bool
	// HasLost is the node that it had lost itself, by its last word.
	HasLost round.NodeName
	// HasTestified is set if it has said what it has witnessed, since the last of the round's [Departures].
	HasTestified bool
}

// Answering returns what is known of the node once it has answered.
func (p Peer) Answering(isInDoubt bool) Peer {
	return Peer{HasAnswered: true, IsInDoubt: isInDoubt, IsInTransit: p.IsInTransit}
}

// Roll has every other node that the kit names or that has ever spoken, unless an order has revoked it.
// The ledger's list and its marks have no say, since one node can write those.
type Roll map[round.NodeName]Peer

func (r Roll) count(is func(Peer) bool) (n int) {
	for _, p := range r {
		if is(p) {
			n++
		}
	}
	return n
}

// Witnesses is how many nodes must confirm a receipt or an order. Of three, one may lie and one be out of reach,
// and the last still tells whoever is about to sign. After a restore, three would need a fourth to bear a fault.
// So would three that are replacing a node, or whose fourth has never run.
func (r Roll) Witnesses() int {
	nodes, present := 1+len(r), 1+r.count(func(p Peer) bool { return !p.IsGone })
	if r.Partner() != "" {
		return round.VouchersNeeded
	}
	if r.staying() >= round.NodesForMostWitnesses || nodes >= round.NodesForDepartures && present > round.MostWitnesses {
		return round.MostWitnesses
	}
	return round.VouchersNeeded
}

// Partner names the only other node that is left of four, if one was lost before the second fell silent. Those two
// go on together. The second must have said that it had lost the first too, or only this node's links may have failed.
// So the partner can be the liar only if two honest nodes are out of reach.
func (r Roll) Partner() (partner round.NodeName) {
	var away int
	var isLossShared bool
	for name, p := range r {
		if !p.IsLost && !p.IsSilent {
			partner = name
			continue
		}
		away++
		isLossShared = isLossShared || p.HasLost != name && r[p.HasLost].IsLost
	}
	if 1+len(r) != round.NodesForMostWitnesses || !isLossShared || away != len(r)-1 || r.staying() <= len(r) {
		return ""
	}
	return partner
}

func (r Roll) staying() int {
	return 1 + r.count(func(p Peer) bool { return !p.IsGone && !p.IsInTransit })
}

// hasHeardEnough reports whether those that have answered include an honest one.
func (r Roll) hasHeardEnough() bool {
	return r.count(func(p Peer) bool { return p.HasAnswered && !p.IsInDoubt }) >= round.VouchersNeeded
}

// ShowsLoss reports whether it is the silent nodes that are out of reach, and not this one.
func (r Roll) ShowsLoss() bool { return r.hasHeardEnough() }

// MaySign reports whether the node may pass over those that are silent. If it is the one that is cut off, it
// may hear only the liar. A small cluster must take that risk, or one dead node would stop it.
func (r Roll) MaySign() bool {
	if partner, hasOne := r[r.Partner()]; hasOne {
		return partner.HasAnswered && !partner.IsInDoubt
	}
	return r.Witnesses() == round.VouchersNeeded || r.hasHeardEnough()
}

// MayStopWaiting reports whether all have answered but nodes that were lost already.
// If a liar is among those, there is only one honest node to pass over, or two were out of reach.
// With two witnesses even that one may be the last, so it always gets its full time.
func (r Roll) MayStopWaiting() bool {
	unheard := r.count(func(p Peer) bool { return !p.HasAnswered || p.IsInDoubt })
	lost := r.count(func(p Peer) bool { return p.IsLost })
	return unheard == lost && r.Witnesses() == round.MostWitnesses && r.hasHeardEnough()
}

// HasRelearnt reports whether the answers make up for a damaged note. If all have answered, nobody knows more.
func (r Roll) HasRelearnt() bool {
	return r.hasHeardEnough() || r.count(func(p Peer) bool { return !p.HasAnswered && !p.IsGone }) == 0
}
