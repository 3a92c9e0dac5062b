package remote

import (
	"fmt"
	"testing"

	"github.com/sealedsum/sealedsum/internal/api"
	"github.com/sealedsum/sealedsum/internal/round"
)

func infoFor(nodes, zones, ciphertexts int) *api.RoundInfo {
	info := &api.RoundInfo{Nodes: make([]api.Address, nodes)}
	records := make([]round.Node, nodes)
	for i := range records {
		records[i] = round.Node{Name: round.NodeName(fmt.Sprintf("node-%03d", i)), Zone: fmt.Sprint(i % zones)}
	}
	info.Placement = round.Place(records, ciphertexts, 327_680)
	return info
}

// Banks are spread evenly over the lanes, so one bank of each stands for all.
func TestRoutesLoadEveryReplicaAlike(t *testing.T) {
	for _, nodes := range []int{3, 4, 6, 30, 99, 100} {
		for _, zones := range []int{1, 3} {
			for _, ciphertexts := range []int{1, 41, 77, 611, 1526} {
				info := infoFor(nodes, zones, ciphertexts)
				visits, meetings := map[stop]int{}, 0
				for lane := range round.Replicas {
					met := map[round.NodeName]bool{}
					for _, s := range (&Cluster{lane: lane}).route(info, allShards(len(info.Placement))) {
						visits[s]++
						met[s.node] = true
					}
					meetings += len(met)
				}
				// Only where the ring closes may a node serve two lanes.
				if len(info.Placement) <= nodes && meetings > nodes+4 {
					t.Errorf("%d nodes, %d zones, %d ciphertexts: 3 banks meet %d nodes", nodes, zones, ciphertexts, meetings)
				}
				for shard, replicas := range info.Placement {
					for _, node := range replicas {
						if got := visits[stop{shard, node}]; got != 1 {
							t.Fatalf("%d nodes, %d zones, %d ciphertexts: %s serves shard %d to %d of 3 banks", nodes, zones, ciphertexts, node, shard, got)
						}
					}
				}
			}
		}
	}
}
