package rules

import (
	"fmt"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Nodes a and b have the result. One more has no room for the round, and the rest are down.
func TestFiveNodesPublishNothingFromTwoDisksUntilOneOfThemIsLeaving(t *testing.T) {
	for _, c := range []struct {
		nodes, leaving int
		isSafe         bool
	}{{3, 0, true}, {4, 0, true}, {5, 0, false}, {5, 1, true}, {6, 1, false}} {
		r := &round.Round{
			Number: 1, Phase: round.Closed, Cramped: []round.NodeName{"c"}, ResultReplicas: []round.ReplicaSet{{"a", "b", "c"}},
		}
		has := &Report{Results: map[int]round.Result{0: {Sum: round.Hash{1}}}}
		s := &State{Reports: map[round.Number]map[round.NodeName]*Report{1: {"a": has, "b": has}}}
		for i := range c.nodes {
			name := round.NodeName(fmt.Sprintf("%c", 'a'+i))
			s.Nodes = append(s.Nodes, round.Node{Name: name, Down: i > 2, Draining: i >= c.nodes-c.leaving})
		}
		if _, awaited, isUnsafe := s.UnsafeResult(r); isUnsafe == c.isSafe || isUnsafe && awaited != "c" {
			t.Errorf("%+v: unsafe is %t, awaiting %q", c, isUnsafe, awaited)
		}
	}
}
