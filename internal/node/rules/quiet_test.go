package rules

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestAQuietNodeLeavesOnlyTheRoundUnderWayAndGetsAShareBack(t *testing.T) {
	s := stateWithNodes(6)
	placement, gone := placeOneGroup(s.Nodes, 100, 300_000), s.Nodes[1].Name
	s.Newest, s.Rounds = 2, map[round.Number]*round.Round{}
	for n, phase := range map[round.Number]round.Phase{1: round.Retired, 2: round.Open} {
		s.Rounds[n] = &round.Round{
			Number: n, Phase: phase, Banks: 4, ResultReplicas: placement, Groups: [][]round.ReplicaSet{placement},
		}
	}
	for _, step := range []struct {
		rule       func() *Change
		isInvolved bool
	}{
		{func() *Change { return s.MarkQuiet(s.Nodes[1:2], time.Now()) }, false},
		{func() *Change { return s.ClearQuiet(s.Nodes[1:2]) }, true},
	} {
		c := step.rule()
		if len(c.Rounds) != 1 || c.Rounds[0].Number != 2 || c.Rounds[0].Involves(gone) != step.isInvolved {
			t.Fatalf("with %+v, the rounds become %+v", c.Head.Nodes[1], c.Rounds)
		}
		if s.Head, s.Rounds[2] = *c.Head, c.Rounds[0]; s.replace() != nil {
			t.Error("the retired round moves too")
		}
	}
}
