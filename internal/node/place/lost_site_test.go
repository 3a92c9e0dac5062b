package place

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A bank connects to each node of its group, and each of those follows the group's receipts.
func TestAGroupKeepsToFewNodesWhenASiteIsLost(t *testing.T) {
	for _, count := range []int{9, 15, 30} {
		h := new(round.Head)
		for i := range count {
			h.Nodes = append(h.Nodes, round.Node{Name: round.NodeName(fmt.Sprintf("node-%02d", i)), Zone: fmt.Sprint(i % 3)})
		}
		groups, _ := Groups(h.Nodes, 10_000, round.DefaultGroupBanks, 300, 45_000)
		for i := range h.Nodes {
			h.Nodes[i].Down = i%3 == 0
		}
		groups, _ = ReplaceUnfit(h, round.Node.TakesWork, groups...)
		active := map[round.NodeName]int{}
		for _, group := range groups {
			used := map[round.NodeName]bool{}
			for _, replicas := range group {
				for position, name := range replicas {
					used[name] = true
					if position < round.ActiveReplicas {
						active[name]++
					}
				}
			}
			if len(used) > round.Replicas {
				t.Errorf("of %d nodes, a group uses %d", count, len(used))
			}
		}
		mean := len(groups) * len(groups[0]) * round.ActiveReplicas / len(active)
		if most := slices.Max(slices.Collect(maps.Values(active))); len(active) != count*2/3 || most > mean+1 {
			t.Errorf("of %d nodes, these take pieces: %v", count, active)
		}
	}
}
