package place_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// cluster returns nodes, sorted by name, in zones of the given sizes.
func cluster(zoneSizes ...int) *round.Head {
	h := &round.Head{}
	for zone, size := range zoneSizes {
		for range size {
			h.Nodes = append(h.Nodes, round.Node{
				Name: round.NodeName(fmt.Sprintf("n%03d", len(h.Nodes))), Zone: fmt.Sprint(zone),
			})
		}
	}
	return h
}

func zonesOf(h *round.Head, names []round.NodeName) int {
	zones := map[string]bool{}
	for _, name := range names {
		node, _ := h.Node(name)
		zones[node.Zone] = true
	}
	return len(zones)
}

func loads(placement []round.ReplicaSet) []int {
	load := map[round.NodeName]int{}
	for _, replicas := range placement {
		for _, name := range replicas {
			load[name]++
		}
	}
	return slices.Sorted(maps.Values(load))
}

// An update of the first target: 200 MB.
const ciphertexts, ciphertextBytes = 1221, 163840

func TestPlacementSpreadsOverZones(t *testing.T) {
	for _, sizes := range [][]int{
		{3}, {4}, {30}, {100}, {1, 1, 1}, {10, 10, 10}, {5, 5}, {2, 2, 1}, {34, 33, 33}, {8, 1, 1}, {3, 3, 3, 3, 3},
	} {
		h := cluster(sizes...)
		placement := place.Place(h.Nodes, ciphertexts, ciphertextBytes)
		for shard, replicas := range placement {
			if distinct := slices.Compact(slices.Sorted(slices.Values(replicas[:]))); len(distinct) != round.Replicas {
				t.Fatalf("zones %v: shard %d is on %v", sizes, shard, replicas)
			}
			if zonesOf(h, replicas[:]) != min(len(sizes), round.Replicas) {
				t.Errorf("zones %v: shard %d is on %v, which share a zone needlessly", sizes, shard, replicas)
			}
		}
		load := loads(placement)
		if even := slices.Min(sizes) == slices.Max(sizes); len(load) != len(h.Nodes) || even && load[0] != load[len(load)-1] {
			t.Errorf("zones %v: the nodes have %v shards", sizes, load)
		}
	}
}

// pieceShares returns the least and the most pieces that a node takes, as parts of the mean.
func pieceShares(placement []round.ReplicaSet, nodes int) (least, most float64) {
	pieces := map[round.NodeName]float64{}
	for _, replicas := range placement {
		for _, name := range replicas.Active() {
			pieces[name] += float64(nodes) / float64(round.ActiveReplicas*len(placement))
		}
	}
	shares := slices.Sorted(maps.Values(pieces))
	return shares[0], shares[len(shares)-1]
}

func TestNodesTakeEqualSharesOfThePieces(t *testing.T) {
	for nodes := 3; nodes <= 20; nodes++ {
		h := cluster((nodes+2)/3, (nodes+1)/3, nodes/3)
		least, most := pieceShares(place.Place(h.Nodes, ciphertexts, ciphertextBytes), nodes)
		if least < 0.99 || most > 1.01 {
			t.Errorf("of %d nodes in three zones, one takes %.2f of the mean, and another %.2f", nodes, least, most)
		}
	}
}

func TestNoNodeInheritsAllOfAnothersPieces(t *testing.T) {
	for nodes := 4; nodes <= 20; nodes++ {
		h := cluster((nodes+2)/3, (nodes+1)/3, nodes/3)
		before := place.Place(h.Nodes, ciphertexts, ciphertextBytes)
		for _, lost := range h.Nodes {
			after, _ := place.ReplaceUnfit(h, func(n round.Node) bool { return n.Name != lost.Name }, before)
			// Without one of four nodes, another may be alone outside the first zone. It must then have every piece.
			mustHaveAll := nodes == 4 && lost.Zone != h.Nodes[0].Zone
			if _, most := pieceShares(after[0], nodes); mustHaveAll && most < 1.99 || !mustHaveAll && most > 1.6 {
				t.Errorf("without %s of %d nodes, another takes %.2f of what it did", lost.Name, nodes, most)
			}
			for shard, replicas := range after[0] {
				for _, name := range before[shard] {
					if replicas.Has(name) == (name == lost.Name) {
						t.Errorf("without %s, shard %d went from %v to %v", lost.Name, shard, before[shard], replicas)
					}
				}
			}
		}
	}
}

func TestSpansTileAnUpdate(t *testing.T) {
	for _, count := range []int{1, 2, 29, 31, ciphertexts, 24415, 1 << 20} {
		shards, next := len(place.Place(cluster(30).Nodes, count, ciphertextBytes)), 0
		if shards > round.MaxShards {
			t.Errorf("%d ciphertexts make %d shards", count, shards)
		}
		for shard := range shards {
			span := round.SpanOf(shard, shards, count)
			if span.First != next || span.Count < max(count/shards, 1) || span.Count > count/shards+1 {
				t.Fatalf("shard %d of %d, of %d ciphertexts, is %+v", shard, shards, count, span)
			}
			next += span.Count
		}
		if next != count {
			t.Errorf("the shards cover %d of %d ciphertexts", next, count)
		}
	}
}

func TestPlacementUsesUnusableNodesLast(t *testing.T) {
	h := cluster(5)
	h.Nodes[0].Down, h.Nodes[1].Draining = true, true
	for _, replicas := range place.Place(h.Nodes, ciphertexts, ciphertextBytes) {
		if replicas.Has("n000") || replicas.Has("n001") {
			t.Fatalf("promise 1, that an update has working replicas: a shard is on %v", replicas)
		}
	}
	h.Nodes[2].Down = true
	for _, replicas := range place.Place(h.Nodes, ciphertexts, ciphertextBytes) {
		if !replicas.Has("n001") || !replicas.Has("n003") || !replicas.Has("n004") {
			t.Fatalf("promise 1: a shard is on %v, not on the three nodes that are alive", replicas)
		}
	}
}

func TestReplacementKeepsZonesAndSharesTheLoad(t *testing.T) {
	h := cluster(10, 10, 10)
	h.Newest = 1
	before := place.Place(h.Nodes, ciphertexts, ciphertextBytes)
	h.Nodes[7].Down = true
	s := &rules.State{
		Head:   *h,
		Rounds: map[round.Number]*round.Round{1: {Number: 1, Phase: round.Open, Quorum: 1, ResultReplicas: before}},
	}
	s.Settings.RetainRounds = 1
	change, err := s.Next(rules.Clock{})
	if err != nil || change == nil {
		t.Fatal(change, err)
	}
	after := change.Rounds[0].ResultReplicas
	for shard := range after {
		for i, name := range before[shard] {
			if moved := after[shard][i] != name; moved != (name == "n007") || zonesOf(h, after[shard][:]) != 3 {
				t.Errorf("shard %d went from %v to %v", shard, before[shard], after[shard])
			}
		}
	}
	if was, is := slices.Max(loads(before)), slices.Max(loads(after)); is > was+2 {
		t.Errorf("the busiest node went from %d shards to %d", was, is)
	}
}

func TestArchivistsBarelyChange(t *testing.T) {
	for n := round.Number(1); n < 20*place.ArchiveRun; n += place.ArchiveRun {
		h := cluster(4, 4, 4)
		before := place.Archivists(h, n)
		if zonesOf(h, before[:3]) != 3 || len(before) != len(h.Nodes) ||
			!slices.Equal(before, place.Archivists(h, n+place.ArchiveRun-2)) {
			t.Fatalf("round %d has archivists %v", n, before)
		}
		h.Nodes[slices.IndexFunc(h.Nodes, func(node round.Node) bool { return node.Name == before[0] })].Down = true
		if after := place.Archivists(h, n); !slices.Contains(after[:3], before[1]) ||
			!slices.Contains(after[:3], before[2]) || after[len(after)-1] != before[0] {
			t.Errorf("without %s, round %d has archivists %v in place of %v", before[0], n, after, before)
		}
	}
}

func TestShardsThatDoNotDivideAmongTheNodesSpreadOut(t *testing.T) {
	if _, most := pieceShares(place.Results(cluster(5).Nodes, 7), 5); most > 1.1 {
		t.Errorf("of five nodes with seven shards, one takes %.2f of the mean", most)
	}
}
