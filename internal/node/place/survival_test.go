package place

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const comparedNodes, comparedCiphertextBytes = 100, 327_680

func zonedNodes(count, zones int) []round.Node {
	nodes := make([]round.Node, count)
	for i := range nodes {
		nodes[i] = round.Node{Name: round.NodeName(fmt.Sprintf("node-%03d", i)), Zone: fmt.Sprint(i % zones)}
	}
	return nodes
}

// The placements that Place is compared with. Both keep a set in three zones,
// given nodes whose zones take turns.
func placeAtRandom(nodes []round.Node, shards int) []round.ReplicaSet {
	random := rand.New(rand.NewPCG(1, 2))
	placement := make([]round.ReplicaSet, shards)
	for shard := range placement {
		for zone := range round.Replicas {
			placement[shard][zone] = nodes[zone+
				round.Replicas*random.IntN((len(nodes)-zone+round.Replicas-1)/round.Replicas)].Name
		}
	}
	return placement
}

func placeInTriples(nodes []round.Node, shards int) []round.ReplicaSet {
	placement := make([]round.ReplicaSet, shards)
	for shard := range placement {
		for i := range round.Replicas {
			placement[shard][i] = nodes[shard%(len(nodes)/round.Replicas)*round.Replicas+i].Name
		}
	}
	return placement
}

// exposure is what failures can do to a placement.
type exposure struct {
	// stall is the chance that two random nodes share a shard, and loss that
	// three hold all of one.
	stall, loss float64
	// fullest is the most shards on one node, as a multiple of the mean.
	fullest float64
	// These are means over the failure of each node that holds something: how many
	// nodes can feed its successors, how many successors there are, and the most
	// shards that one node must then send or fetch.
	sources, successors, busiest float64
}

func exposureOf(nodes []round.Node, placement []round.ReplicaSet) (e exposure) {
	pairs, sets, load := map[[2]round.NodeName]bool{}, map[round.ReplicaSet]bool{}, map[round.NodeName]float64{}
	for _, set := range placement {
		slices.Sort(set[:])
		sets[set], pairs[[2]round.NodeName{
			set[0], set[1],
		}], pairs[[2]round.NodeName{set[0], set[2]}], pairs[[2]round.NodeName{
			set[1], set[2],
		}] =
			true, true, true, true
		for _, name := range set {
			load[name]++
			e.fullest = max(e.fullest, load[name]*float64(len(nodes))/float64(round.Replicas*len(placement)))
		}
	}
	n := float64(len(nodes))
	e.stall, e.loss = float64(len(pairs))/(n*(n-1)/2), float64(len(sets))/(n*(n-1)*(n-2)/6)
	for i, failed := range nodes {
		head := round.Head{Nodes: slices.Clone(nodes)}
		head.Nodes[i].Down = true
		mended, _ := ReplaceUnfit(&head, round.Node.Usable, placement)
		sent, fetched, busiest := map[round.NodeName]float64{}, map[round.NodeName]float64{}, 0.0
		for shard, set := range placement {
			for seat, name := range mended[0][shard] {
				if set[seat] == failed.Name {
					fetched[name]++
				} else if set.Has(failed.Name) {
					sent[name] += 1.0 / (round.Replicas - 1)
				}
				busiest = max(busiest, sent[name], fetched[name])
			}
		}
		share := 1 / float64(len(load))
		e.sources += share * float64(len(sent))
		e.successors += share * float64(len(fetched))
		e.busiest += share * busiest
	}
	return e
}

// With -v, this prints the table in journal/placement.md.
func TestTwoFailuresRarelyMeetInAShard(t *testing.T) {
	nodes := zonedNodes(comparedNodes, round.Replicas)
	for _, ciphertexts := range []int{77, 611, 1526, 12_209} {
		ring := Place(nodes, ciphertexts, comparedCiphertextBytes)
		for i, placement := range [][]round.ReplicaSet{
			ring, placeAtRandom(nodes, len(ring)), placeInTriples(nodes, len(ring)),
		} {
			e := exposureOf(nodes, placement)
			t.Logf("| %d | %s | %.1f%% | %.3f%% | %.2f | %.1f | %.1f | %.2f |",
				len(ring), []string{"ring", "random", "triples"}[i],
				100*e.stall, 100*e.loss, e.fullest, e.sources, e.successors, e.busiest)
			if i == 0 && (e.stall > 0.045 || e.fullest > 1.7) {
				t.Errorf("%d shards on the ring: %+v", len(ring), e)
			}
		}
	}
}

func TestNoShardHasTwoReplicasInOneZone(t *testing.T) {
	for count := round.Replicas; count <= comparedNodes; count++ {
		head := round.Head{Nodes: zonedNodes(count, round.Replicas)}
		for _, set := range Place(head.Nodes, 611, comparedCiphertextBytes) {
			zones := map[string]bool{}
			for _, name := range set {
				node, _ := head.Node(name)
				zones[node.Zone] = true
			}
			if len(zones) < round.Replicas {
				t.Fatalf("%d nodes: %v is in %d zones", count, set, len(zones))
			}
		}
	}
}
