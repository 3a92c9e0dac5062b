package round

import (
	"fmt"
	"slices"
	"testing"
)

func stateWithNodes(count int) *State {
	s := &State{}
	for i := range count {
		s.Nodes = append(s.Nodes, Node{Name: NodeName(fmt.Sprintf("node-%02d", i))})
	}
	return s
}

func TestAtMostAThirdOfTheNodesAreMarkedSlow(t *testing.T) {
	for nodes, want := range map[int]int{3: 1, 5: 1, 6: 2, 12: 4} {
		s, marked := stateWithNodes(nodes), 0
		for _, n := range s.Nodes {
			if c := s.MarkSlow(n.Name, 0, true); c != nil {
				s.Head, marked = *c.Head, marked+1
			}
		}
		if marked != want {
			t.Errorf("%d of %d nodes were marked", marked, nodes)
		}
	}
}

func TestOnlyRoundsUnderWayMoveOffASlowNode(t *testing.T) {
	for _, nodes := range []int{3, 4, 12} {
		s := stateWithNodes(nodes)
		placement := Place(s.Nodes, 100, 300_000)
		s.Rounds = map[Number]*Round{
			1: {Number: 1, Phase: Retired, Placement: placement, Groups: [][]ReplicaSet{placement}},
			2: {Number: 2, Phase: Open, Placement: placement, Groups: [][]ReplicaSet{placement}},
		}
		s.Nodes[1].Slow = true
		moved := s.replace().Rounds[0]
		s.Rounds[moved.Number] = moved
		if moved.Number != 2 || s.replace() != nil {
			t.Errorf("%d nodes: round %d moved, and then %v", nodes, moved.Number, s.replace())
		}
		for _, replicas := range slices.Concat(moved.Groups[0], moved.Placement) {
			if i := slices.Index(replicas[:], s.Nodes[1].Name); i >= 0 && (nodes > Replicas || i < ActiveReplicas) {
				t.Errorf("%d nodes: a shard is still on %v", nodes, replicas)
			}
		}
		if next := Place(s.Nodes, 100, 300_000); (&Round{Placement: next}).Involves(s.Nodes[1].Name) != (nodes == Replicas) {
			t.Errorf("%d nodes: the next round is placed on %v", nodes, next)
		}
	}
}
