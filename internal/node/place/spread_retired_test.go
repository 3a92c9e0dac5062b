package place

import (
	"fmt"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestEachNodeOfASiteThatReturnsGetsItsOwnShareOfARetiredRound(t *testing.T) {
	h, r := new(round.Head), new(round.Round)
	for i := range 9 {
		h.Nodes = append(h.Nodes, round.Node{Name: round.NodeName(fmt.Sprint(i)), Zone: fmt.Sprint(i / 3), Down: i >= 6})
	}
	for i := range 9 {
		replicas := round.ReplicaSet{h.Nodes[i%3].Name, h.Nodes[3+i%3].Name, h.Nodes[(i+1)%3].Name}
		r.ResultReplicas = append(r.ResultReplicas, replicas)
	}
	for i := 6; i < 9; i++ {
		h.Nodes[i].Down = false
		spread, _ := Spread(h, true, r.ResultReplicas)
		r.ResultReplicas = spread[0]
		if got := len(r.ShardsOf(h.Nodes[i].Name)); got != 3 {
			t.Errorf("node %d has got %d shards of 9", i, got)
		}
	}
}
