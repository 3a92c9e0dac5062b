package rules

import (
	"fmt"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/custody"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestOneSideOfACutSitsOutARoundThatNoThirdZoneBridges(t *testing.T) {
	for replicas, want := range map[round.ReplicaSet]string{
		{"a1", "b1", "b2"}: "[b1 b2]", {"a1", "a2", "b1"}: "[b1 b2]", {"a1", "b1", "c1"}: "[]", {"a1", "a2", "c1"}: "[]",
	} {
		s := &State{Rounds: map[round.Number]*round.Round{
			1: {Number: 1, Phase: round.Open, Groups: [][]round.ReplicaSet{{replicas}}},
		}}
		s.Newest = 1
		for _, name := range []round.NodeName{"a1", "a2", "b1", "b2", "c1"} {
			s.Nodes = append(s.Nodes, round.Node{Name: name, Zone: string(name[0])})
		}
		for _, change := range []*Change{s.AvoidCut("a", "b"), s.AvoidCut("b", "a")} {
			var got []round.NodeName
			if change != nil {
				got = change.Rounds[0].CutOff
			}
			if fmt.Sprint(got) != want {
				t.Errorf("with a shard on %v, %v sit out, and not %s", replicas, got, want)
			}
		}
	}
}

func TestANodeThatSatOutACutIsTheThirdDiskOnceAnotherDies(t *testing.T) {
	r := &round.Round{Number: 1, Phase: round.Open, Groups: [][]round.ReplicaSet{{{"a1", "a2", "b1"}}}}
	s := &State{Rounds: map[round.Number]*round.Round{1: r}}
	s.Newest = 1
	for _, name := range []round.NodeName{"a1", "a2", "b1", "b2", "c1"} {
		s.Nodes = append(s.Nodes, round.Node{Name: name, Zone: string(name[0])})
	}
	r = s.AvoidCut("a", "b").Rounds[0]
	if !s.headFor(r).Nodes[2].Down {
		t.Error("b1 keeps its shards")
	}
	s.Nodes[0].Down = true
	if s.Outlook(r) != custody.OnThree || s.headFor(r).Nodes[2].Down {
		t.Error("promise 11: two disks are enough, though four nodes work")
	}
}
