package rules_test

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Bug 229. Node a has just been revoked, and b is next.
func TestARevocationIsPutOffOnlyWhileAVoteIsAboutToMove(t *testing.T) {
	f, began := play(t, "next -> 1 open"), time.Now()
	operator := f.kits.Operator("olga")
	revoke := func(s *rules.State, name round.NodeName, after time.Duration) *policy.SignedOrder {
		what := policy.Instruction{Revoke: new(round.RevocationOfNode(name))}
		return must.Get(s.Tip().Sign(operator, began.Add(after), what))
	}
	s := *f.State
	s.Policy = must.Get(s.With(revoke(&s, "a", 0)))
	s.Nodes = []round.Node{{Name: "a", Down: true}, {Name: "b"}, {Name: "c"}, {Name: "d"}}
	for what, c := range map[string]struct {
		voters   []round.NodeName
		after    time.Duration
		isPutOff bool
	}{
		"a still has its vote":        {[]round.NodeName{"a", "b", "c"}, time.Second, true},
		"d has no vote yet":           {[]round.NodeName{"b", "c"}, time.Second, true},
		"the vote has moved":          {[]round.NodeName{"b", "c", "d"}, time.Second, false},
		"a is still one of four":      {[]round.NodeName{"a", "b", "c", "d"}, time.Second, true},
		"a stays one of four":         {[]round.NodeName{"a", "b", "c", "d"}, time.Minute, false},
		"b keeps the vote from going": {[]round.NodeName{"a", "b", "c"}, time.Minute, false},
	} {
		change, err := s.CarryOut(revoke(&s, "b", c.after), began, rules.Handover{Voters: c.voters})
		if refusal.Is(err, refusal.Unavailable) != c.isPutOff || (change == nil) != c.isPutOff {
			t.Errorf("%s: %v", what, err)
		}
	}
	s.Nodes = s.Nodes[:3]
	three := rules.Handover{Voters: []round.NodeName{"a", "b", "c"}}
	if change, err := s.CarryOut(revoke(&s, "b", time.Second), began, three); change == nil {
		t.Errorf("with no spare and no vote to go: %v", err)
	}
}

func TestAnySerialNumberMayBeAVoters(t *testing.T) {
	f, now := play(t, "next -> 1 open"), time.Now()
	s, operator := *f.State, f.kits.Operator("olga")
	revoke := func(serial string) *policy.SignedOrder {
		return must.Get(s.Tip().Sign(operator, now, policy.Instruction{Revoke: &round.Revocation{Serial: serial}}))
	}
	s.Policy = must.Get(s.With(revoke("a1")))
	s.Nodes = []round.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}}
	for _, silent := range [][]round.NodeName{nil, {"a"}} {
		h := rules.Handover{Voters: []round.NodeName{"a", "b", "c"}, SilentVoters: silent}
		if _, err := s.CarryOut(revoke("b2"), now, h); refusal.Is(err, refusal.Unavailable) != (silent != nil) {
			t.Errorf("with %v silent: %v", silent, err)
		}
	}
}
