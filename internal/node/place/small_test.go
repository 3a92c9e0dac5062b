package place_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestManyBanksSmallUpdatesHaveFewShardsAndTheNodesTakeTurns(t *testing.T) {
	var nodes []round.Node
	zoneOf := map[round.NodeName]string{}
	for i := range 7 {
		nodes = append(nodes, round.Node{Name: round.NodeName(fmt.Sprint("node-", i)), Zone: fmt.Sprint(i % 3)})
		zoneOf[nodes[i].Name] = nodes[i].Zone
	}
	for _, c := range []struct{ banks, ciphertexts, shards int }{{5, 10, 7}, {30, 10, 3}, {300, 10, 1}, {300, 80, 5}} {
		work := map[round.NodeName]int{}
		for n := range round.Number(len(nodes)) {
			groups, results := place.GroupsIn(n+1, nodes, c.banks, 1000, c.ciphertexts, 16<<10)
			if len(results) != c.shards || !slices.Equal(groups[0], results) {
				t.Fatalf("%+v: the pieces go to %v, and the results to %v", c, groups, results)
			}
			for _, replicas := range results {
				work[replicas[0]]++
				work[replicas[1]]++
				if a, b, s := zoneOf[replicas[0]], zoneOf[replicas[1]], zoneOf[replicas[2]]; a == b || a == s || b == s {
					t.Errorf("%+v: %v are not in three zones", c, replicas)
				}
			}
		}
		if len(work) != len(nodes) {
			t.Errorf("%+v: some nodes never take a piece: %v", c, work)
		}
	}
}
