package remote

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func infoFor(nodes, zones, ciphertexts int) *api.RoundInfo {
	info := &api.RoundInfo{Nodes: make([]api.Address, nodes)}
	records := make([]round.Node, nodes)
	for i := range records {
		records[i] = round.Node{Name: round.NodeName(fmt.Sprintf("node-%03d", i)), Zone: fmt.Sprint(i % zones)}
	}
	_, info.PieceReplicas = place.Groups(records, 1, 1, ciphertexts, 327_680)
	return info
}

// Banks are spread evenly over the positions, so one bank of each stands for all.
func TestSchedulesLoadEveryReplicaAlike(t *testing.T) {
	for _, nodes := range []int{3, 4, 6, 30, 99, 100} {
		for _, zones := range []int{1, 3} {
			for _, ciphertexts := range []int{1, 41, 77, 611, 1526} {
				info := infoFor(nodes, zones, ciphertexts)
				requests, meetings := map[string]int{}, 0
				for position := range round.ActiveReplicas {
					met := map[round.NodeName]bool{}
					shards := scripted(nil).newTransfer(info, nil).allShards()
					for _, s := range newSchedule(info, shards, position, window{max: usualWindow}).waiting {
						requests[fmt.Sprint(s.shard, s.node, s.planned)]++
						met[s.node] = true
					}
					meetings += len(met)
				}
				// Only where the ring closes may a node serve two positions.
				if len(info.PieceReplicas) <= nodes && meetings > min(nodes, 2*len(info.PieceReplicas))+4 {
					t.Errorf("%d nodes, %d zones, %d ciphertexts: 2 banks meet %d nodes", nodes, zones, ciphertexts, meetings)
				}
				for shard, replicas := range info.PieceReplicas {
					for _, node := range replicas.Active() {
						if got := requests[fmt.Sprint(shard, node, node)]; got != 1 {
							t.Fatalf("%d nodes, %d zones, %d ciphertexts: %s serves shard %d to %d of 2 banks",
								nodes, zones, ciphertexts, node, shard, got)
						}
					}
				}
			}
		}
	}
}

func TestTransferSendsMoreToFasterReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow = "node-000"
		info := infoFor(6, 1, 611)
		tr := scripted(nil).newTransfer(info, nil)
		var requests, atSlow atomic.Int64
		err := tr.run(t.Context(), tr.allShards(),
			window{usualWindow, usualWindow}, func(_ context.Context, at shardRequest) error {
				requests.Add(1)
				if !info.PieceReplicas[at.shard].Has(at.node) {
					return fmt.Errorf("%s does not hold shard %d", at.node, at.shard)
				}
				time.Sleep(10 * time.Millisecond)
				if at.node == slow {
					atSlow.Add(1)
					time.Sleep(time.Second)
				}
				return nil
			})
		if err != nil || int(requests.Load()) != len(info.PieceReplicas) || atSlow.Load() > 4 {
			t.Errorf("%d requests for %d shards, %d at the slow node: %v",
				requests.Load(), len(info.PieceReplicas), atSlow.Load(), err)
		}
	})
}

func TestSlowLinkHoldsFewBuffers(t *testing.T) {
	for uplink, want := range map[float64]int{0: firstUploadWindow, 0.1: 1, 0.6: 2, 1: 3, 1e300: firstUploadWindow} {
		s := newUploader((&Cluster{UplinkMBS: uplink}).newTransfer(&api.RoundInfo{
			UpdateBytes: 20e6, PieceReplicas: make([]round.ReplicaSet, 10), Nodes: make([]api.Address, 3),
		}, nil), Upload{})
		w := s.window()
		first := w.size
		w.adjust(2 * slowRequest)
		if first != want || w.size > first {
			t.Errorf("at %g MB/s the window is %d, and %d after a slow request", uplink, first, w.size)
		}
	}
}

func TestABankUsesEveryNodeWhenTheLinksBetweenThemAreShort(t *testing.T) {
	for short, want := range map[api.Resource]int{"": 3, api.Processor: 3, api.Link: 6} {
		info, met := infoFor(6, 1, 6), map[round.NodeName]bool{}
		info.Short = short
		shards := scripted(nil).newTransfer(info, nil).allShards()
		for _, s := range newSchedule(info, shards, 0, window{max: usualWindow}).waiting {
			met[s.node] = true
		}
		if len(met) != want {
			t.Errorf("where %q is short, a bank meets %d nodes, want %d", short, len(met), want)
		}
	}
}
