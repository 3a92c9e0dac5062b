package round_test

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// TestStageNamesTheFirstThingThatARoundLacks gives a round with two groups and key holders
// what it needs, one thing at a time.
func TestStageNamesTheFirstThingThatARoundLacks(t *testing.T) {
	replicas := []round.ReplicaSet{{"a", "b", "c"}}
	r := &round.Round{
		Number: 1, Key: round.Key{Holders: &round.Holders{}},
		Groups: [][]round.ReplicaSet{replicas, replicas}, Placement: replicas,
	}
	s := newState(round.Head{Nodes: []round.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}}, round.Policy{})
	s.Reports = map[round.Number]map[round.NodeName]*round.Report{1: {}}
	list := func(group int) {
		s.Groups[round.GroupID{Round: 1, Group: group}] = round.Group{Summary: round.GroupSummary{Final: true}}
	}
	report := func(node round.NodeName, sum byte) {
		s.Reports[1][node] = &round.Report{Results: map[int]round.Result{0: {Sum: round.Hash{sum}}}}
	}
	for _, step := range []struct {
		what string
		do   func()
		want round.Stage
	}{
		{"it opens", func() { r.Phase = round.Open }, round.AwaitingReceipts},
		{"it closes", func() { r.Phase = round.Closed }, round.AwaitingLists},
		{"one group lists its banks", func() { list(0) }, round.AwaitingLists},
		{"the other does", func() { list(1) }, round.AwaitingKeySums},
		{"the key holders open it", func() { r.KeySums = []round.KeySum{{}} }, round.AwaitingResults},
		{"one replica reports", func() { report("a", 1) }, round.AwaitingResults},
		{"another reports something else", func() { report("b", 2) }, round.AwaitingResults},
		{"the third agrees with the first", func() { report("c", 1) }, round.AwaitingPublication},
		{"the third restarts", func() { s.Nodes[2].Incarnation++ }, round.AwaitingResults},
		{"it publishes", func() { r.Phase = round.Published }, round.AwaitingCopies},
		{"it retires", func() { r.Phase = round.Retired; clear(s.Groups) }, round.AwaitingNothing},
		{"its phase is forged", func() { r.Phase = "other" }, round.AwaitingReceipts},
	} {
		step.do()
		if got := s.Stage(r); got != step.want {
			t.Errorf("after %s, the round is %v, want %v", step.what, got, step.want)
		}
	}
}
