package rules_test

import (
	"math"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestNoOrderTakesASettingAboveItsLimit(t *testing.T) {
	f := newFederation(testGenesis())
	got := f.order(policy.Instruction{Amend: &policy.Amendment{RetainRounds: new(math.MaxInt)}})
	if !strings.Contains(got, "bad_request") {
		t.Errorf("the largest retention was answered with %q", got)
	}
}

func TestARetiredRoundStaysOnANodeThatIsOnlyFull(t *testing.T) {
	for _, isFull := range []bool{true, false} {
		s := inZones("aabbcc")
		r := &round.Round{Number: 1, Phase: round.Retired}
		r.Groups, r.ResultReplicas = place.Groups(s.Nodes, 8, round.DefaultGroupBanks, 1222, 160_000)
		s.Newest, s.Latest, s.Rounds = 1, 1, map[round.Number]*round.Round{1: r}
		s.Settings.Manual, s.Settings.RetainRounds = true, 12
		s.Head = *s.MarkAll([]round.Node{{Name: s.Nodes[0].Name, Full: isFull}}, true).Head
		if change, err := s.Next(rules.Clock{}); err != nil || (change == nil) != isFull {
			t.Errorf("full: %v; the round moves: %v (%v)", isFull, change != nil, err)
		}
	}
}
