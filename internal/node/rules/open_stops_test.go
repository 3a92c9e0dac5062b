package rules_test

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Every receipt is guarded by the head, so each of these steps fails the commits that are under way.
func TestRetainedRoundsLeaveALostSiteInFewChangesOfTheHead(t *testing.T) {
	if knownbug.Stands(t, "bug 636", "changes of the head") {
		return
	}
	const retained = 200
	s := withRounds("aabbcc", 4)
	for n := round.Number(2); n <= retained; n++ {
		s.Rounds[n] = new(*s.Rounds[1])
		s.Rounds[n].Number = n
	}
	s.Newest, s.Settings.RetainRounds, s.Settings.Manual = retained, retained, true
	apply(s, s.MarkAll(s.Nodes[4:], true))
	steps := 0
	for c, _ := s.Next(rules.Clock{}); c != nil; c, _ = s.Next(rules.Clock{}) {
		if apply(s, c); c.Head != nil {
			steps++
		}
	}
	if steps > retained/10 {
		t.Fatalf("%d rounds take %d changes of the head", retained, steps)
	}
}
