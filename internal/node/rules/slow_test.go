package rules

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func stateWithNodes(count int) *State {
	s := &State{}
	for i := range count {
		s.Nodes = append(s.Nodes, round.Node{Name: round.NodeName(fmt.Sprintf("node-%02d", i))})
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

func TestAWholeSiteCanBeMarkedSlowWhileThreeOtherNodesWork(t *testing.T) {
	for nodes, want := range map[int]int{4: 1, 5: 2, 7: 3, 8: 3} {
		s := stateWithNodes(nodes)
		for i := range s.Nodes {
			s.Nodes[i].Zone = fmt.Sprint(i % 3)
		}
		for zone := range 3 {
			for i := zone; i < nodes; i += 3 {
				if c := s.MarkSlow(s.Nodes[i].Name, 0, true); c != nil {
					s.Head = *c.Head
				}
			}
		}
		if marked := nodes - s.countNodes(round.Node.TakesWork); marked != want {
			t.Errorf("%d of %d nodes were marked, want %d", marked, nodes, want)
		}
	}
}

func TestOnlyRoundsUnderWayMoveOffASlowNode(t *testing.T) {
	for _, nodes := range []int{3, 4, 12} {
		s := stateWithNodes(nodes)
		placement := placeOneGroup(s.Nodes, 100, 300_000)
		s.Rounds = map[round.Number]*round.Round{
			1: {Number: 1, Phase: round.Retired, ResultReplicas: placement, Groups: [][]round.ReplicaSet{placement}},
			2: {Number: 2, Phase: round.Open, ResultReplicas: placement, Groups: [][]round.ReplicaSet{placement}},
		}
		s.Nodes[1].Slow = true
		moved := s.replace().Rounds[0]
		s.Rounds[moved.Number] = moved
		if moved.Number != 2 || s.replace() != nil {
			t.Errorf("%d nodes: round %d moved, and then %v", nodes, moved.Number, s.replace())
		}
		for _, replicas := range slices.Concat(moved.Groups[0], moved.ResultReplicas) {
			if i := slices.Index(replicas[:], s.Nodes[1].Name); i >= 0 && (nodes > round.Replicas || i < round.ActiveReplicas) {
				t.Errorf("%d nodes: a shard is still on %v", nodes, replicas)
			}
		}
		next := placeOneGroup(s.Nodes, 100, 300_000)
		if (&round.Round{ResultReplicas: next}).Involves(s.Nodes[1].Name) != (nodes == round.Replicas) {
			t.Errorf("promise 1, that a shard has three replicas: of %d nodes, the next round is on %v", nodes, next)
		}
	}
}

func placeOneGroup(nodes []round.Node, ciphertexts, ciphertextBytes int) []round.ReplicaSet {
	groups, _ := place.Groups(nodes, 1, 1, ciphertexts, ciphertextBytes)
	return groups[0]
}

func TestStarvedNodesAreMarkedWhileHalfOfAllAndAWholeGroupRemain(t *testing.T) {
	for nodes, want := range map[int]int{3: 1, 4: 1, 5: 2, 6: 3, 9: 4, 12: 6} {
		s := stateWithNodes(nodes)
		s.Head = *s.MarkStarved(s.Nodes).Head
		if marked := len(slices.DeleteFunc(slices.Clone(s.Nodes), round.Node.TakesWork)); marked != want {
			t.Errorf("%d of %d nodes were marked", marked, nodes)
		}
		if s.MarkStarved(s.Nodes) != nil {
			t.Errorf("more of %d nodes were marked in a second step", nodes)
		}
	}
	if s := stateWithNodes(6); s.MarkStarved([]round.Node{{Name: s.Nodes[0].Name, Incarnation: 7}}) != nil {
		t.Error("another incarnation was marked")
	}
}
