package simulation

import (
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// partialID tells a partial sum from the result that has the same bytes.
func partialID(hash round.Hash) round.Hash { return round.HashOf(append(hash[:], aPartial...)) }

// expectPartialSums works out what a group's partial sums must be, now that one more update has its receipt.
func (o *oracle) expectPartialSums(r *round.Round, group int, u *update) {
	h := o.history(r.Number)
	h.groups[group] = append(h.groups[group], u)
	for shard, p := range u.pieces {
		place := round.GroupShard{GroupID: round.GroupID{Round: r.Number, Group: group}, Shard: shard}
		receipts := len(h.groups[group])
		hash := partialID(round.HashOf(exactSum(r.Key.Residue, r.Span(shard), h.groups[group])))
		// A sum that a strike has voided comes back if its updates do, and files may still hold it.
		if o.items[hash] == nil {
			o.register(item{hash: hash, kind: aPartial, round: r.Number, place: place})
		}
		o.items[hash].update, o.items[hash].receipts = u, receipts
		h.sums[place] = append(h.sums[place], o.items[hash])
		o.items[p.Hash].place, o.items[p.Hash].receipts = place, receipts
		o.items[p.Hash].replicas = append(o.items[p.Hash].replicas, r.Groups[group][shard][:]...)
	}
}

// noteReplicas adds the present replicas to those of every piece that has a receipt.
func (o *oracle) noteReplicas(r *round.Round) {
	for group, updates := range o.history(r.Number).groups {
		for _, u := range updates {
			for shard, p := range u.pieces {
				it := o.items[p.Hash]
				it.replicas = append(it.replicas, r.Groups[group][shard][:]...)
			}
		}
	}
}

// sumsCovering returns the right partial sums that include a piece or an earlier partial sum.
func (o *oracle) sumsCovering(it *item) []*item {
	if it.receipts == 0 {
		return nil
	}
	return o.history(it.round).sums[it.place][it.receipts-1:]
}

// isAgreed reports whether two nodes have reported a partial sum, so that a third may use it.
func (o *oracle) isAgreed(sum *item) bool { return len(o.signersOf(sum)) >= 2 }

// isSignedThrice reports whether three nodes have reported a partial sum. While no node
// can have seemed down, they must also be in every zone, or in three.
func (o *oracle) isSignedThrice(sum *item) bool {
	signers := o.signersOf(sum)
	return len(signers) >= 3 && (!o.w.isHealthy() || o.spansZones(signers))
}

func (o *oracle) spansZones(nodes []round.NodeName) bool {
	zones := map[string]bool{}
	for _, name := range nodes {
		zones[o.w.machine(name).record.Zone] = true
	}
	return len(zones) >= min(o.w.Zones, 3)
}

func (o *oracle) signersOf(sum *item) []round.NodeName { return signersIn(o.state, sum) }

func signersIn(state *rules.State, sum *item) (nodes []round.NodeName) {
	group, _ := state.Group(sum.place.GroupID) // the oracle follows every group
	for _, h := range group.Sums[sum.place.Shard] {
		if partialID(h.Hash) == sum.hash && !slices.Contains(nodes, h.Report.Node) {
			nodes = append(nodes, h.Report.Node)
		}
	}
	return nodes
}

// isSuperseded reports whether some files have an agreed partial sum that can stand in for an earlier one, or for
// a piece. Until its round has published, a piece needs three signers. So a deletion takes no update off any disk.
// Its entries must be saved, or a strike could void it.
// That sum may have rotted, for no node can rule that out at the moment when it deletes.
func (o *oracle) isSuperseded(it *item, left files, at time.Time) bool {
	if it.kind == aPartial && o.w.Miscounts {
		return true
	}
	isSigned := o.isAgreed
	if it.kind == aPiece && o.history(it.round).manifest == nil {
		isSigned = o.isSignedThrice
	}
	return slices.ContainsFunc(o.sumsCovering(it), func(sum *item) bool {
		return sum.update.isSaved && isSigned(sum) && (left.holds(sum.hash) || left.heldUntilRot(sum, at))
	})
}

// isSummedElsewhere reports whether a drive other than except has an agreed sum that includes a piece.
func (o *oracle) isSummedElsewhere(except *drive, piece *item) bool {
	return slices.ContainsFunc(o.sumsCovering(piece), func(sum *item) bool {
		return o.intact(sum.hash, except) > 0 && o.isAgreed(sum)
	})
}

// needsDrive reports whether one of the pieces in a partial sum survives on no drive but v, in any form.
func (o *oracle) needsDrive(v *drive, sum *item) bool {
	return slices.ContainsFunc(o.history(sum.round).groups[sum.place.Group][:sum.receipts], func(u *update) bool {
		piece := o.items[u.pieces[sum.place.Shard].Hash]
		return o.intact(piece.hash, v) == 0 && !o.isSummedElsewhere(v, piece)
	})
}

// keptSince is promisedSince for an item that a partial sum may stand in for. A sum counts
// on a node only if that node has signed it, for the others' signatures may lapse.
func (o *oracle) keptSince(revision int64, it *item, nodes []round.NodeName) (copies int) {
	for _, node := range nodes {
		if slices.ContainsFunc(append([]*item{it}, o.sumsCovering(it)...), func(form *item) bool {
			return o.promisedSince(revision, form.hash, []round.NodeName{node}) > 0 &&
				(form.kind != aPartial || slices.Contains(o.signersOf(form), node))
		}) {
			copies++
		}
	}
	return copies
}
