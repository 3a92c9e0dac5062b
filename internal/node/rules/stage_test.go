package rules_test

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// TestStageNamesTheFirstThingThatARoundLacks gives a round with two groups and key holders
// what it needs, one thing at a time.
func TestStageNamesTheFirstThingThatARoundLacks(t *testing.T) {
	replicas := []round.ReplicaSet{{"a", "b", "c"}}
	r := &round.Round{
		Number: 1, Key: round.Key{Holders: &round.Holders{}},
		Groups: [][]round.ReplicaSet{replicas, replicas}, ResultReplicas: replicas,
	}
	s := newState(round.Head{Nodes: []round.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}}, policy.Policy{})
	s.Reports = map[round.Number]map[round.NodeName]*rules.Report{1: {}}
	list := func(group int) {
		s.EditGroup(round.GroupID{Round: 1, Group: group}, func(g *rules.Group) { g.Summary.Final = true })
	}
	report := func(node round.NodeName, sum byte) {
		s.Reports[1][node] = &rules.Report{Results: map[int]round.Result{0: {Sum: round.Hash{sum}}}}
	}
	for _, step := range []struct {
		what string
		do   func()
		want rules.Stage
	}{
		{"it opens", func() { r.Phase = round.Open }, rules.AwaitingReceipts},
		{"it closes", func() { r.Phase = round.Closed }, rules.AwaitingLists},
		{"one group lists its banks", func() { list(0) }, rules.AwaitingLists},
		{"the other does", func() { list(1) }, rules.AwaitingKeySums},
		{"the key holders unmask it", func() { r.KeySums = []round.KeySum{{}} }, rules.AwaitingResults},
		{"one replica reports", func() { report("a", 1) }, rules.AwaitingResults},
		{"another reports something else", func() { report("b", 2) }, rules.AwaitingResults},
		{"the third agrees with the first", func() { report("c", 1) }, rules.AwaitingPublication},
		{"the third restarts", func() { s.Nodes[2].Incarnation++ }, rules.AwaitingResults},
		{"it publishes", func() { r.Phase = round.Published }, rules.AwaitingCopies},
		{"it retires", func() { r.Phase = round.Retired; s.ForgetGroups(1) }, rules.AwaitingNothing},
		{"its phase is forged", func() { r.Phase = "other" }, rules.AwaitingReceipts},
	} {
		step.do()
		if got := s.Stage(r); got != step.want {
			t.Errorf("promise 8, that no round publishes in part: after %s, the round is %v, want %v", step.what, got, step.want)
		}
	}
}
