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

func TestOnlyANodeThatLeftThisRoundKeepsALaggardFromBeingSetAside(t *testing.T) {
	s, now := stateWithNodes(5), time.Now()
	back, late := &s.Nodes[0], s.Nodes[1:2]
	back.Zone, back.QuietAt = "another", now.UnixMilli()
	for name, c := range map[string]struct {
		openedAfter time.Duration
		former      []round.NodeName
		mayGo       bool
	}{
		"it left this round":                 {-time.Second, []round.NodeName{back.Name}, false},
		"it was away before the round":       {time.Second, nil, true},
		"a wrong clock has dated that round": {-24 * time.Hour, nil, true},
	} {
		r := &round.Round{OpenedAt: now.Add(c.openedAfter), Former: c.former}
		s.Newest, s.Rounds = 1, map[round.Number]*round.Round{1: r}
		mayGo := s.Laggards([]round.NodeName{late[0].Name}, r) != nil
		if mayGo != c.mayGo || s.MayRest(late) != mayGo {
			t.Errorf("if %s, a laggard may be set aside: %t, and a slow link: %t", name, mayGo, s.MayRest(late))
		}
	}
}
