package remote

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// crowdedRead is one bank's download from nodes that serve hundreds.
type crowdedRead struct {
	took time.Duration
	// asked counts each node's requests, and connections is the most that it had at once.
	asked, connections map[round.NodeName]int
}

func readInACrowd(t *testing.T, takes func(round.NodeName) time.Duration) crowdedRead {
	info := infoFor(3, 1, 9)
	info.Banks = 750
	return readFrom(t, info, takes)
}

func readFrom(t *testing.T, info *api.RoundInfo, takes func(round.NodeName) time.Duration) crowdedRead {
	replies := map[string]*reply{}
	for i := range info.Nodes {
		name := info.PieceReplicas[i][0]
		info.Nodes[i] = api.Address{Name: name, URL: "https://" + string(name)}
		replies[info.Nodes[i].URL] = &reply{}
	}
	tr, began := scripted(replies, info.Nodes...).newTransfer(info, nil), time.Now()
	tr.pace.lateness, tr.isDownload = lateDownload, true
	read := crowdedRead{asked: map[round.NodeName]int{}, connections: map[round.NodeName]int{}}
	var mu sync.Mutex
	running := map[round.NodeName]int{}
	count := func(name round.NodeName, change int) {
		mu.Lock()
		defer mu.Unlock()
		running[name] += change
		read.asked[name] += max(change, 0)
		read.connections[name] = max(read.connections[name], running[name])
	}
	err := tr.run(t.Context(), tr.allShards(), tr.downloadWindow(), func(ctx context.Context, r shardRequest) error {
		return tr.onReplica(ctx, r, func(ctx context.Context, node Node) error {
			name := tr.nodes.nameOf(node)
			count(name, 1)
			defer count(name, -1)
			clock.Sleep(ctx, takes(name))
			return ctx.Err()
		})
	})
	if err != nil {
		t.Fatal(err)
	}
	read.took = time.Since(began)
	return read
}

func TestABankInACrowdKeepsToOneConnectionANodeAndLeavesNoneThatIsOnlyBusy(t *testing.T) {
	for range 20 {
		synctest.Test(t, func(t *testing.T) {
			millis := map[round.NodeName]time.Duration{"node-000": 2000, "node-001": 2600, "node-002": 4100}
			read := readInACrowd(t, func(name round.NodeName) time.Duration { return millis[name] * time.Millisecond })
			for name, want := range map[round.NodeName]int{"node-000": 4, "node-001": 3, "node-002": 2} {
				if read.asked[name] != want || read.connections[name] != 1 {
					t.Errorf("%s was asked for %d shards on %d connections, want %d on one",
						name, read.asked[name], read.connections[name], want)
				}
			}
		})
	}
}

func TestABankInACrowdAsksAStoppedNodeOnlyOnce(t *testing.T) {
	for range 20 {
		synctest.Test(t, func(t *testing.T) {
			read := readInACrowd(t, func(name round.NodeName) time.Duration {
				if name == "node-001" {
					return time.Hour
				}
				return 100 * time.Millisecond
			})
			if read.asked["node-001"] != 1 || read.took > time.Second {
				t.Errorf("the download took %s, and asked the stopped node %d times", read.took, read.asked["node-001"])
			}
		})
	}
}

func TestABankInACrowdTurnsToTheOtherHalfOfTheNodesForShardsThatOnlyASlowOneOfItsOwnHas(t *testing.T) {
	const shard = 100 * time.Millisecond
	info := infoFor(12, 1, 611)
	info.Banks = 300
	for i := range 8 {
		info.PieceReplicas[12+i*4] = round.ReplicaSet{"node-004", "node-005", "node-003"}
	}
	for range 20 {
		synctest.Test(t, func(t *testing.T) {
			read := readFrom(t, info, func(name round.NodeName) time.Duration {
				if name == "node-004" {
					return 2 * shard
				}
				return shard
			})
			if asked, connections := read.asked["node-004"], read.connections["node-004"]; asked > 6 || connections > 1 {
				t.Errorf("it asked the slow node for %d shards on %d connections, and took %s", asked, connections, read.took)
			}
		})
	}
}

func TestABankInACrowdAsksHalfOfTwelveNodesUnlessOneOfThoseHasStopped(t *testing.T) {
	const shard = 100 * time.Millisecond
	info := infoFor(12, 1, 72)
	info.Banks = 300
	for range 20 {
		synctest.Test(t, func(t *testing.T) {
			healthy := readFrom(t, info, func(round.NodeName) time.Duration { return shard })
			if connections := slices.Collect(maps.Values(healthy.connections)); len(connections) != 6 ||
				slices.Max(connections) != 1 {
				t.Errorf("the bank had these connections, and wants one to each of six nodes: %v", healthy.connections)
			}
			read := readFrom(t, info, func(name round.NodeName) time.Duration {
				if name == "node-004" {
					return time.Hour
				}
				return shard
			})
			if read.took > healthy.took+lateDownload.least {
				t.Errorf("with a stopped node the download took %s, and otherwise %s", read.took, healthy.took)
			}
		})
	}
}
