package rules

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestAShardMovesToTheOnlyTwoNodesThatHaveRoom(t *testing.T) {
	for name, cramped := range map[string][]round.NodeName{"three have room": {"a", "b"}, "two have": {"a", "b", "e"}} {
		t.Run(name, func(t *testing.T) {
			if len(cramped) == 3 && knownbug.Stands(t, "the rest of bug 546", "the shard stays on two nodes with no room") {
				return
			}
			r := &round.Round{Number: 1, Phase: round.Open, Groups: [][]round.ReplicaSet{{{"a", "b", "c"}}}, Cramped: cramped}
			s := &State{Rounds: map[round.Number]*round.Round{1: r}}
			s.Newest = 1
			for _, name := range []round.NodeName{"a", "b", "c", "d", "e"} {
				s.Nodes = append(s.Nodes, round.Node{Name: name})
			}
			if c := s.replace(); c == nil || !c.Rounds[0].Involves("d") {
				t.Error("the shard stays on two nodes with no room")
			}
		})
	}
}
