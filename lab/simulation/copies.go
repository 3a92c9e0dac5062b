package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// item is something that the cluster stores. The oracle knows it by its hash.
type item struct {
	hash   round.Hash
	kind   string
	round  round.Number
	update *update // of a piece, or the last one in a partial sum
	// place is that of a piece that has a receipt, or of a partial sum. Such an item is or
	// ends with the update at position receipts of its group, counting from 1.
	place    round.GroupShard
	receipts int
	// replicas are the nodes that have been replicas of a piece at its receipt or since.
	replicas []round.NodeName
	// keepers are the drives on which it has ever been durable.
	keepers []*drive
}

const (
	aPiece    = "piece"
	aPartial  = "partial"
	aResult   = "result"
	aManifest = "manifest"
	aConsent  = "consent" // the signatures of one group's banks
)

func (it *item) hasChecksum() bool { return it.kind == aManifest || it.kind == aConsent }

func (o *oracle) register(it item) { o.items[it.hash] = &it }

// expect tells the oracle of an update before it is sent.
func (o *oracle) expect(u *update) {
	o.updates[u.digest()] = u
	for _, p := range u.pieces {
		o.register(item{hash: p.Hash, kind: aPiece, round: u.header.Round, update: u})
	}
}

// identify finds the item in a file. A piece or a result is stored as it is, and a
// manifest or signatures after their hash.
func (o *oracle) identify(name string, data []byte) *content {
	c := &content{data: data}
	const size = len(round.Hash{})
	hash := round.HashOf(o.followRecipe(data))
	if strings.Contains(name, aPartial) {
		hash = partialID(hash)
	}
	if it := o.items[hash]; it != nil {
		c.items = []*item{it}
	} else if len(data) > size {
		if it := o.items[round.Hash(data)]; it != nil && it.hasChecksum() && it.hash == round.HashOf(data[size:]) {
			c.items = []*item{it}
		}
	}
	return c
}

// promised counts the nodes on which something is durable, or was until a fault
// that the cluster cannot know of yet.
func (o *oracle) promised(hash round.Hash, nodes []round.NodeName) (copies int) {
	return o.promisedSince(0, hash, nodes)
}

// promisedSince leaves out the nodes that lost their copy before a revision of the ledger.
func (o *oracle) promisedSince(revision int64, hash round.Hash, nodes []round.NodeName) (copies int) {
	for _, m := range o.w.machines {
		struckAt, struck := m.drive.destroyed[hash]
		if slices.Contains(nodes, m.record.Name) && (m.drive.durable.holds(hash) || struck && struckAt >= revision) {
			copies++
		}
	}
	return copies
}

// keeps reports whether something is durable now, and has not been removed.
func (v *drive) keeps(hash round.Hash) bool { return v.durable.holds(hash) && v.visible.holds(hash) }

// intact counts the drives other than except that keep something.
func (o *oracle) intact(hash round.Hash, except *drive) (copies int) {
	for _, m := range o.w.machines {
		if m.drive != except && m.drive.keeps(hash) {
			copies++
		}
	}
	return copies
}

func (o *oracle) checkCopies(r *round.Round, event string, want int) {
	for shard, result := range r.Results {
		replicas := r.ResultReplicas[shard][:]
		if copies := min(o.promised(result.Sum, replicas), o.promised(result.Aggregate, replicas)); copies < want {
			o.w.violate("%s with too few copies: round %d has %d of shard %d", event, r.Number, copies, shard)
		}
	}
}

func (o *oracle) checkManifestCopies(r *round.Round, event string, want int) {
	var nodes []round.NodeName
	for _, m := range o.w.machines {
		nodes = append(nodes, m.record.Name)
	}
	if copies := o.promised(round.HashOf(o.history(r.Number).manifest), nodes); copies < want {
		o.w.violate("%s with too few copies: round %d has %d of its manifest", event, r.Number, copies)
	}
}

// expectConsents works out each group's file of signatures, when a round publishes.
func (o *oracle) expectConsents(r *round.Round) {
	for group := range r.Groups {
		if receipts, _ := o.state.ReceiptsOf(round.GroupID{Round: r.Number, Group: group}); len(receipts) > 0 {
			hash := round.HashOf(record.ConsentsOf(receipts).Bytes())
			o.register(item{hash: hash, kind: aConsent, round: r.Number})
			o.history(r.Number).consents[group] = hash
		}
	}
}

func replicasOf(group []round.ReplicaSet) (nodes []round.NodeName) {
	for _, replicas := range group {
		nodes = append(nodes, replicas[:]...)
	}
	return nodes
}

func (o *oracle) checkConsentCopies(r *round.Round) {
	for group, placement := range r.Groups {
		hash, hasBanks := o.history(r.Number).consents[group]
		if copies := o.promised(hash, replicasOf(placement)); hasBanks && copies < 3 {
			o.w.violate("retired with too few copies: round %d has %d of group %d's signatures", r.Number, copies, group)
		}
	}
}

// isNeeded says whether the design forbids a node to delete something.
func (o *oracle) isNeeded(it *item) bool {
	h, r := o.history(it.round), o.state.Rounds[it.round]
	switch {
	case it.kind == aManifest:
		return true
	case h.dropped:
		return false
	case it.kind == aResult || it.kind == aConsent:
		return true
	case it.kind == aPartial || slices.Contains(h.updates, it.update):
		return r.Phase != round.Retired
	}
	_, hasAnother := h.entries[it.update.header.Bank]
	return !h.closed && !hasAnother
}

// checkDeletion checks a file that has just been removed or replaced. What was
// in it may live on in its replacement, or in another file that is durable.
// The node could know only what it had read by the time that it called.
func (o *oracle) checkDeletion(m *machine, name string, old *content, calledAt time.Time) {
	o.checkDeletionOutlivesALoss(m, name, old)
	left := maps.Clone(m.drive.visible)
	maps.DeleteFunc(left, func(other string, c *content) bool {
		// A file that is being written again with the same bytes stays durable throughout.
		durable := m.drive.durable[other]
		return other != name && (durable == nil || !slices.Equal(durable.data, c.data))
	})
	for _, it := range old.items {
		wasKept := left.holds(it.hash) || m.drive.struckAt[it.hash].After(calledAt) && left.heldUntilRot(it, calledAt)
		if o.isNeeded(it) && !wasKept && !o.isSuperseded(it, left, calledAt) && !o.hasMoved(it, m) {
			o.w.violate("deleted what is needed: %s removed %s, with a %s of round %d", m.name, name, it.kind, it.round)
		}
	}
}

// hasMoved says whether a node may delete a result: it was replaced in a retired round, and three other nodes have
// the result, or had it when this one asked them to read it. A copy that its node has deleted does not count.
func (o *oracle) hasMoved(it *item, from *machine) bool {
	r := o.state.Rounds[it.round]
	if it.kind != aResult || r.Phase != round.Retired || !slices.Contains(r.Former, from.record.Name) {
		return false
	}
	askedAt, hasAsked := from.mayShed(it)
	copies := 0
	for _, m := range o.w.machines {
		if m != from && (m.drive.keeps(it.hash) || !m.drive.struckAt[it.hash].Before(askedAt)) {
			copies++
		}
	}
	return hasAsked && copies >= round.Replicas
}

// mayShed reports whether a node has asked three others to read a result, and none has refused. It is then right to
// delete its own copy, whatever strikes theirs after those reads.
func (m *machine) mayShed(it *item) (askedAt time.Time, may bool) {
	if m.process != nil {
		askedAt, may = m.process.rereadAt[it.hash]
	}
	return askedAt, may
}

// isIrreplaceable says whether a drive has the last copy of something that the
// cluster may be counting on. It counts on nothing that only one node ever had.
// A scenario may lose pieces, which banks can send again, or results that some
// replica has yet to fold, but not both.
func (o *oracle) isIrreplaceable(v *drive, it *item) bool {
	if it.kind == aPartial {
		return !o.w.Reckless && o.isNeeded(it) && o.needsDrive(v, it)
	}
	if it.kind == aPiece && (o.w.Reckless || o.isSummedElsewhere(v, it)) ||
		it.kind == aResult && !o.w.Reckless && len(it.keepers) < 3 {
		return false
	}
	return len(it.keepers) > 1 && o.isNeeded(it) && !slices.ContainsFunc(o.w.machines, func(m *machine) bool {
		_, mayShed := m.mayShed(it)
		// A node answers for its copy again once it has decided to keep it.
		mayShed = mayShed && !slices.Contains(m.process.node.Blobs.HeldResults(it.round, nil), it.hash)
		return m.drive != v && m.drive.keeps(it.hash) && !mayShed
	})
}

func (o *oracle) updatesWithLostPieces(n round.Number) []*update {
	var lost []*update
	for _, u := range o.history(n).updates {
		for _, p := range u.pieces {
			if o.intact(p.Hash, nil) == 0 && !o.isSummedElsewhere(nil, o.items[p.Hash]) {
				lost = append(lost, u)
				break
			}
		}
	}
	return lost
}

// unrepaired describes one way in which the cluster is not yet as good as new:
// three copies of all that it keeps, on live nodes, and nothing that it need not keep.
func (o *oracle) unrepaired() string {
	for n := range o.state.Latest + 1 {
		if m := o.history(n).manifest; m != nil && o.intact(round.HashOf(m), nil) < 3 {
			return fmt.Sprintf("the manifest of round %d has fewer than three copies", n)
		}
	}
	for _, node := range o.state.Nodes {
		if lost := o.w.machine(node.Name).lost; lost != node.Down {
			return fmt.Sprintf("%s is lost: %t, and marked down: %t", node.Name, lost, node.Down)
		}
	}
	for _, r := range o.state.SortedRounds() {
		if r.Phase == round.Published {
			return fmt.Sprintf("round %d has not retired", r.Number)
		}
		if flaw := o.inTooFewZones(r); flaw != "" {
			return flaw
		}
		for shard, result := range r.Results {
			for _, name := range r.ResultReplicas[shard] {
				if f := o.w.machine(name).drive.durable; !f.holds(result.Sum) || !f.holds(result.Aggregate) {
					return fmt.Sprintf("%s lacks shard %d of round %d", name, shard, r.Number)
				}
			}
		}
		for group, placement := range r.Groups {
			hash, hasBanks := o.history(r.Number).consents[group]
			for _, name := range replicasOf(placement) {
				if hasBanks && !o.w.machine(name).drive.durable.holds(hash) {
					return fmt.Sprintf("%s lacks group %d's signatures of round %d", name, group, r.Number)
				}
			}
		}
	}
	for _, m := range o.w.machines {
		if m.leaving && !m.removed {
			return fmt.Sprintf("%s has not been removed", m.name)
		}
		if !m.lost && !m.process.node.View.Joined() {
			return fmt.Sprintf("%s has not joined", m.name)
		}
		for _, name := range m.drive.visible.names() {
			if slices.ContainsFunc(m.drive.visible[name].items, func(it *item) bool { return !o.isNeeded(it) }) {
				return fmt.Sprintf("%s still has %s", m.name, name)
			}
		}
	}
	return ""
}

// inTooFewZones names a shard of an open or a retired round that lacks a zone, although a node there takes work.
func (o *oracle) inTooFewZones(r *round.Round) string {
	working := map[string]bool{}
	for _, node := range o.state.Nodes {
		if !node.Down && !node.Draining && !node.Quiet && !node.Slow {
			working[node.Zone] = true
		}
	}
	for _, replicas := range slices.Concat(append(slices.Clone(r.Groups), r.ResultReplicas)...) {
		zones := map[string]bool{}
		for _, name := range replicas {
			zones[o.w.machine(name).record.Zone] = true
		}
		if r.Phase != round.Closed && len(zones) < min(len(working), round.Replicas) {
			return fmt.Sprintf("round %d has a shard on %v, in %d zones of %d", r.Number, replicas, len(zones), len(working))
		}
	}
	return ""
}
