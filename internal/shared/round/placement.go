package round

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
)

const (
	// When a node dies, a bank must send again the piece that was on its way there. With
	// piecesPerUpdate, a bank that needs the whole deadline loses only a few seconds.
	piecesPerUpdate = 36
	// maxPieceBytes keeps a piece small enough that a node can hold many in memory.
	maxPieceBytes = 4 << 20
	// With so many banks that they form groups, the cost of each piece's request, acks
	// and place in the ledger matters more, and pieces may be as large as groupPieceBytes.
	groupPieceBytes = 2 << 20
	// A piece smaller than minPieceBytes costs more in its request than in its bytes.
	// A small update is still cut into minShards, to share the work between some nodes.
	minPieceBytes, minShards = 256 << 10, 9
	// MaxShards bounds a receipt, which has one hash for each shard.
	MaxShards = 1024
)

// Span is a run of ciphertext indexes.
type Span struct {
	First int `json:"first"`
	Count int `json:"count"`
}

// SpanOf cuts ciphertexts into nearly equal shards, and returns one.
func SpanOf(shard, shards, ciphertexts int) Span {
	first := shard * ciphertexts / shards
	return Span{First: first, Count: (shard+1)*ciphertexts/shards - first}
}

// ReplicaSet is the nodes that hold a shard.
type ReplicaSet [Replicas]NodeName

// Has reports whether node is in the set.
func (rs ReplicaSet) Has(node NodeName) bool { return slices.Contains(rs[:], node) }

// Active returns the replicas that take the pieces and sum them.
func (rs ReplicaSet) Active() []NodeName { return rs[:ActiveReplicas] }

// Standby returns the replica that is sent no pieces, and copies the others' partial sums.
func (rs ReplicaSet) Standby() NodeName { return rs[ActiveReplicas] }

// MakeStandby has the replica at position i change places with the standby.
func (rs *ReplicaSet) MakeStandby(i int) { rs[i], rs[ActiveReplicas] = rs[ActiveReplicas], rs[i] }

// PlaceGroups divides the nodes among the groups of banks, and cuts an update into shards.
// In each group, and once more for the results, a shard gets a node of the ring and its
// next neighbours in other zones. The nodes get equal shares, and each is the standby for a
// third of its shards. Each round is placed afresh: its pieces do not exist yet, so nothing moves.
func PlaceGroups(nodes []Node, banks, groupBanks, ciphertexts, ciphertextBytes int) (groups [][]ReplicaSet, results []ReplicaSet) {
	ring := ringOf(nodes)
	if others := withoutVoters(ring); groupCount(banks, groupBanks, len(others)) > 1 {
		ring = ringOf(others) // so that the zones take turns again
	}
	count := groupCount(banks, groupBanks, len(ring))
	shards := shardCount(len(ring)/count, count, ciphertexts, ciphertextBytes)
	for group := range count {
		groups = append(groups, placeOn(ring[group*len(ring)/count:(group+1)*len(ring)/count], shards))
	}
	return groups, placeOn(ring, shards)
}

// shardCount gives every node of a group the same number of shards, unless that would make the pieces tiny.
func shardCount(nodes, groups, ciphertexts, ciphertextBytes int) int {
	updateBytes := ciphertexts * ciphertextBytes
	pieceBytes := min(max(updateBytes/piecesPerUpdate+1, minPieceBytes*3/2), maxPieceBytes)
	if groups > 1 {
		pieceBytes = max(pieceBytes, groupPieceBytes)
	}
	perNode := (updateBytes-1)/(nodes*pieceBytes) + 1
	return min(nodes*perNode, max(updateBytes/minPieceBytes, minShards), ciphertexts, MaxShards)
}

func placeOn(ring []Node, shards int) []ReplicaSet {
	placement := make([]ReplicaSet, shards)
	for shard := range placement {
		// With fewer shards than nodes, the shards spread out over the ring.
		start := shard * max(len(ring), len(placement)) / len(placement)
		var chosen []Node
		for len(chosen) < Replicas {
			best := -1
			for step := range ring {
				i := (start + step) % len(ring)
				if !holds(chosen, ring[i]) && (best < 0 || zoneMates(chosen, ring[i]) < zoneMates(chosen, ring[best])) {
					best = i
				}
			}
			placement[shard][len(chosen)] = ring[best].Name
			chosen = append(chosen, ring[best])
		}
	}
	return placement
}

func holds(chosen []Node, n Node) bool {
	return slices.ContainsFunc(chosen, func(c Node) bool { return c.Name == n.Name })
}

func zoneMates(chosen []Node, n Node) int {
	mates := 0
	for _, c := range chosen {
		if c.Zone == n.Zone {
			mates++
		}
	}
	return mates
}

// ringOf orders the nodes that take work so that zones take turns. With too few, it
// adds slow and then unusable ones: a shard always has three replicas, alive or not.
func ringOf(nodes []Node) []Node {
	ring := slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return !n.TakesWork() })
	for _, n := range nodes {
		if len(ring) < Replicas && n.Usable() && n.Slow {
			ring = append(ring, n)
		}
	}
	for _, down := range []bool{false, true} {
		for _, n := range nodes {
			if len(ring) < Replicas && !n.Usable() && n.Down == down {
				ring = append(ring, n)
			}
		}
	}
	size, seen, position := map[string]float64{}, map[string]float64{}, map[NodeName]float64{}
	for _, n := range ring {
		size[n.Zone]++
	}
	for _, n := range ring {
		position[n.Name] = (seen[n.Zone] + 0.5) / size[n.Zone]
		seen[n.Zone]++
	}
	slices.SortFunc(ring, func(a, b Node) int {
		return cmp.Or(cmp.Compare(position[a.Name], position[b.Name]), cmp.Compare(a.Zone, b.Zone))
	})
	return ring
}

// replaceUnfit returns the placements with every replica that is not fit swapped for
// a spare node, where there is one, and whether anything changed. The other
// replicas stay, so only what must move does.
func (h *Head) replaceUnfit(isFit func(Node) bool, placements ...[]ReplicaSet) ([][]ReplicaSet, bool) {
	load := map[NodeName]int{}
	for _, replicas := range slices.Concat(placements...) {
		for position, name := range replicas {
			load[name] += loadAt(position)
		}
	}
	unfit := func(name NodeName) bool { n, known := h.Node(name); return !known || !isFit(n) }
	if !slices.ContainsFunc(slices.Collect(maps.Keys(load)), unfit) {
		return placements, false
	}
	placements, changed := slices.Clone(placements), false
	for p := range placements {
		placements[p] = slices.Clone(placements[p])
		for shard := range placements[p] {
			replicas := &placements[p][shard]
			for i, name := range replicas {
				if !unfit(name) {
					continue
				}
				if spare, ok := h.spareFor(*replicas, name, load); ok {
					replicas[i], changed = spare, true
					load[spare] += loadAt(i)
				}
			}
			if slices.ContainsFunc(replicas[:], unfit) && h.standSlowBy(replicas) {
				changed = true
			}
		}
	}
	return placements, changed
}

// loadAt weighs a replica's work. The first two take every piece and serve every
// download, so to count the standby's alike would let some spares get far too much.
func loadAt(position int) int {
	if position < ActiveReplicas {
		return 10
	}
	return 1
}

// spareFor picks the least loaded node that keeps the set spread over zones. A slow
// node is picked last, and only in place of one that is unusable.
func (h *Head) spareFor(replicas ReplicaSet, leaving NodeName, load map[NodeName]int) (NodeName, bool) {
	var staying, spares, slowSpares []Node
	for _, n := range h.Nodes {
		switch {
		case replicas.Has(n.Name) && n.Name != leaving:
			staying = append(staying, n)
		case !replicas.Has(n.Name) && n.TakesWork():
			spares = append(spares, n)
		case !replicas.Has(n.Name) && n.Usable():
			slowSpares = append(slowSpares, n)
		}
	}
	if n, known := h.Node(leaving); len(spares) == 0 && !(known && n.Usable()) {
		spares = slowSpares
	}
	if len(spares) == 0 {
		return "", false
	}
	return slices.MinFunc(spares, func(a, b Node) int {
		return cmp.Or(cmp.Compare(zoneMates(staying, a), zoneMates(staying, b)), cmp.Compare(load[a.Name], load[b.Name]))
	}).Name, true
}

// ArchiveRun is how many consecutive rounds have the same archivists.
const ArchiveRun = 256

// Archivists ranks the nodes as keepers of round n's manifest, the usable ones
// first. The first three must keep it. The ranking is by rendezvous hashing,
// so it needs no record in the ledger and barely changes with the nodes.
func (h *Head) Archivists(n Number) []NodeName {
	type ranked struct {
		node  Node
		score Hash
	}
	ranking := make([]ranked, len(h.Nodes))
	for i, node := range h.Nodes {
		ranking[i] = ranked{node, HashOf(binary.BigEndian.AppendUint64([]byte(node.Name), uint64(n/ArchiveRun)))}
	}
	slices.SortFunc(ranking, func(a, b ranked) int { return slices.Compare(a.score[:], b.score[:]) })
	// Each zone's best node comes before any zone's second.
	var first, rest, unusable []NodeName
	zones := map[string]bool{}
	for _, r := range ranking {
		switch {
		case !r.node.Usable():
			unusable = append(unusable, r.node.Name)
		case zones[r.node.Zone]:
			rest = append(rest, r.node.Name)
		default:
			first, zones[r.node.Zone] = append(first, r.node.Name), true
		}
	}
	return slices.Concat(first, rest, unusable)
}
