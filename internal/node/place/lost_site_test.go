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

// Every piece needs a node in each of the two sites that are left, so a helper in the other site could take over none.
func TestASlowNodeCanPassShardsOnWhenASiteIsLost(t *testing.T) {
	for slow := range 15 {
		h := new(round.Head)
		for i := range 15 {
			h.Nodes = append(h.Nodes, round.Node{Name: round.NodeName(fmt.Sprintf("node-%02d", i)), Zone: fmt.Sprint(i % 3)})
		}
		r := &round.Round{Revision: 1}
		r.Groups, _ = Groups(h.Nodes, 10_000, round.DefaultGroupBanks, 300, 45_000)
		h.Nodes[slow].Speed = round.UsualSpeed / 2
		for i := range h.Nodes {
			h.Nodes[i].Down = i%3 == (slow+1)%3
		}
		r.Groups, _ = ReplaceUnfit(h, round.Node.TakesWork, r.Groups...)
		r.Groups, _ = Balance(h.Nodes, r)
		active := 0
		for _, group := range r.Groups {
			used := map[round.NodeName]bool{}
			for _, replicas := range group {
				if slices.Contains(replicas.Active(), h.Nodes[slow].Name) {
					active++
				}
				if zones := zonesOf(h, replicas); zones[0] == zones[1] {
					t.Errorf("the pieces go to one site: %v", replicas)
				}
				used[replicas[0]], used[replicas[1]], used[replicas[2]] = true, true, true
			}
			if len(used) != round.Replicas {
				t.Errorf("a group uses %v", used)
			}
		}
		if shards := len(r.Groups[0]); active == 0 || active > shards*2/3 {
			t.Errorf("node %d has half the speed, and takes the pieces of %d shards of %d", slow, active, shards)
		}
	}
}
