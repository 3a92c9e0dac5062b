package speed

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestSpeedsThatKeepWaveringMoveARoundsShardsOnlyAFewTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j, s := new(Judge), &rules.State{Head: round.Head{Nodes: []round.Node{{Name: name(0)}}}}
		for s.Newest = 1; s.Newest <= 2; s.Newest++ {
			moves := 0
			for range 150 {
				if time.Sleep(time.Second); j.isSettled(s) {
					s.Nodes, moves = []round.Node{{Name: name(0), Speed: s.Nodes[0].Speed + 1}}, moves+1
				}
			}
			if moves != 3 {
				t.Errorf("the shards of round %d move %d times", s.Newest, moves)
			}
		}
	})
}

func TestANodeThatHasComeBackIsIdleUntilItHasAShare(t *testing.T) {
	s, r := &rules.State{}, &round.Round{Number: 1, Phase: round.Open, Banks: 300, Former: []round.NodeName{name(5)}}
	for i := range 6 {
		s.Nodes = append(s.Nodes, round.Node{Name: name(i)})
	}
	r.Groups, r.ResultReplicas = place.Groups(slices.Clone(s.Nodes[:5]), r.Banks, round.DefaultGroupBanks, 1222, 160_000)
	s.Newest, s.Rounds = 1, map[round.Number]*round.Round{1: r}
	if s.Nodes[5].Quiet = true; hasIdleNode(s) {
		t.Error("a quiet node counts")
	}
	if s.Nodes[5].Quiet = false; !hasIdleNode(s) {
		t.Fatal("one that has come back does not count")
	}
	if s.Rounds[1] = s.ShareOut().Rounds[0]; hasIdleNode(s) || s.ShareOut() != nil {
		t.Errorf("afterwards the shards are at %v", s.Current().Groups)
	}
}
