package rules_test

import (
	"fmt"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestOnlyALargeClusterWithGroupsSparesItsVoters(t *testing.T) {
	for _, c := range []struct {
		nodes, banks int
		spared       bool
	}{{40, 10_000, false}, {60, 300, false}, {50, 10_000, true}, {100, 10_000, true}} {
		s := &rules.State{}
		for i := range c.nodes {
			s.Nodes = append(s.Nodes, round.Node{Name: round.NodeName(fmt.Sprintf("node-%03d", i))})
		}
		for _, voter := range s.Nodes[:5] {
			if change := s.MarkVoter(voter.Name, true); change != nil {
				s.Head = *change.Head
			}
		}
		r := &round.Round{}
		r.Groups, r.ResultReplicas = place.Groups(s.Nodes, c.banks, round.DefaultGroupBanks, 1222, 20_000)
		for i, node := range s.Nodes {
			if idle := !r.Involves(node.Name); idle != (c.spared && i < 5) {
				t.Errorf("%+v: %s is idle: %v", c, node.Name, idle)
			}
		}
	}
}
