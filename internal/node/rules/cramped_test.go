package rules

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestAShardMovesToTheOnlyTwoNodesThatHaveRoom(t *testing.T) {
	for name, cramped := range map[string][]round.NodeName{"three have room": {"a", "b"}, "two have": {"a", "b", "e"}} {
		t.Run(name, func(t *testing.T) {
			if len(cramped) == 3 && knownbug.Stands(t, "the rest of bug 546", "the shard stays on two nodes with no room") {
				return
			}
			r := &round.Round{Number: 1, Phase: round.Open, Groups: [][]round.ReplicaSet{{{"a", "b", "c"}}}, Cramped: cramped}
			s := &State{Rounds: map[round.Number]*round.Round{1: r}}
			s.Newest = 1
			for _, name := range []round.NodeName{"a", "b", "c", "d", "e"} {
				s.Nodes = append(s.Nodes, round.Node{Name: name})
			}
			if c := s.replace(); c == nil || !c.Rounds[0].Involves("d") {
				t.Error("the shard stays on two nodes with no room")
			}
		})
	}
}

// draining has four nodes, of which a is draining, and one round.
func draining(r *round.Round) *State {
	s := &State{Rounds: map[round.Number]*round.Round{1: r}}
	s.Newest, s.Latest = 1, 1
	s.Nodes = []round.Node{{Name: "a", Draining: true}, {Name: "b"}, {Name: "c"}, {Name: "d"}}
	return s
}

func TestARetiredRoundMovesToANodeThatHadSatItOut(t *testing.T) {
	marked, replicas := []round.NodeName{"d"}, []round.ReplicaSet{{"a", "b", "c"}}
	for name, r := range map[string]*round.Round{"it had no room": {Cramped: marked}} {
		r.Number, r.Phase, r.ResultReplicas, r.Groups = 1, round.Retired, replicas, [][]round.ReplicaSet{replicas}
		if c := draining(r).replace(); c == nil || c.Rounds[0].Involves("a") {
			t.Errorf("%s: the round stays on the draining node", name)
		}
	}
}

func TestADeadNodesDrainWaitsForANodeThatHadNoRoom(t *testing.T) {
	for _, phase := range []round.Phase{round.Published, round.Retired} {
		r := &round.Round{
			Number: 1, Phase: phase, ResultReplicas: []round.ReplicaSet{{"d", "b", "c"}}, Cramped: []round.NodeName{"d"},
		}
		s, whole := draining(r), round.Holding{Finished: map[round.Number]int64{1: 0}}
		s.Nodes[0].Down = true
		h := Handover{Holdings: map[round.NodeName]round.Holding{"b": whole, "c": whole}}
		if s.lacking(h, r, s.UsableNodes()) == "" {
			t.Errorf("promise 11: a drain ends with a round that is %v on two disks", phase)
		}
	}
}

func TestARetiredRoundMovesToANodeThatHadNoRoomOnlyIfThereIsNoOther(t *testing.T) {
	replicas := []round.ReplicaSet{{"a", "b", "c"}}
	s := draining(&round.Round{
		Number: 1, Phase: round.Retired, ResultReplicas: replicas, Groups: [][]round.ReplicaSet{replicas},
		Cramped: []round.NodeName{"d"},
	})
	s.Nodes = append(s.Nodes, round.Node{Name: "e"})
	if c := s.replace(); c == nil || c.Rounds[0].Involves("d") {
		t.Error("promise 11: the results do not go to the node that has room")
	}
}

func TestARetiredRoundLeavesANodeThatHadNoRoomOnceThreeOthersWork(t *testing.T) {
	replicas := []round.ReplicaSet{{"d", "b", "c"}}
	s := draining(&round.Round{
		Number: 1, Phase: round.Retired, ResultReplicas: replicas, Groups: [][]round.ReplicaSet{replicas},
		Cramped: []round.NodeName{"d"},
	})
	s.Nodes[0].Draining = false
	if c := s.replace(); c == nil || c.Rounds[0].Involves("d") {
		t.Error("promise 11: the results stay with a node that may have no room for them")
	}
}
