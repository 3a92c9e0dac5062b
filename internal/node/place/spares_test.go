package place_test

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestWhichSpareAReplicaGets(t *testing.T) {
	a, b, c := round.Node{Name: "a", Zone: "1"}, round.Node{Name: "b", Zone: "2"}, round.Node{Name: "c", Zone: "3"}
	down, slow := round.Node{Name: "a", Zone: "1", Down: true}, round.Node{Name: "a", Zone: "1", Slow: true}
	slowSpare, slowStandby := round.Node{Name: "d", Slow: true}, round.Node{Name: "c", Slow: true}
	for what, test := range map[string]struct {
		nodes []round.Node
		want  round.ReplicaSet
	}{
		"one in the zone that was left": {
			[]round.Node{down, b, c, {Name: "d", Zone: "2"}, {Name: "e", Zone: "1"}}, round.ReplicaSet{"e", "b", "c"},
		},
		"a slow one for one that is down":  {[]round.Node{down, b, c, slowSpare}, round.ReplicaSet{"c", "b", "d"}},
		"a slow one for one that has left": {[]round.Node{b, c, slowSpare}, round.ReplicaSet{"c", "b", "d"}},
		"no slow one for a slow one":       {[]round.Node{slow, b, c, slowSpare}, round.ReplicaSet{"c", "b", "a"}},
		"no slow standby for a slow one":   {[]round.Node{slow, b, slowStandby}, round.ReplicaSet{"a", "b", "c"}},
		"none for a sound one":             {[]round.Node{a, b, c, {Name: "d"}}, round.ReplicaSet{"a", "b", "c"}},
	} {
		h := &round.Head{Nodes: test.nodes}
		got, _ := place.ReplaceUnfit(h, round.Node.TakesWork, []round.ReplicaSet{{"a", "b", "c"}})
		if got[0][0] != test.want {
			t.Errorf("promise 11, that an update has three copies: for %s, got %v, want %v", what, got[0][0], test.want)
		}
	}
}

func TestAStandbyCountsAsLessBusyThanAnActiveReplica(t *testing.T) {
	h := &round.Head{Nodes: []round.Node{{Name: "a", Down: true}, {Name: "b"}, {Name: "c"}, {Name: "d"}, {Name: "e"}}}
	before := []round.ReplicaSet{{"a", "b", "c"}, {"d", "b", "e"}, {"b", "c", "e"}}
	if got, _ := place.ReplaceUnfit(h, round.Node.TakesWork, before); got[0][0][0] != "e" {
		t.Errorf("the spare is %s, and e only stands by", got[0][0][0])
	}
}

func TestOnlyALargeClusterSparesItsVotersAndNoGroupOutgrowsItsRecord(t *testing.T) {
	for _, c := range []struct{ nodes, banks, groupBanks, groups, voters int }{
		{nodes: 9, banks: 30, groupBanks: 10, groups: 3, voters: 3},
		{nodes: 30, banks: 30, groupBanks: 10, groups: 3},
		{nodes: 9, banks: 30_000, groupBanks: 10_000, groups: 3, voters: 3},
		{nodes: 9, banks: 30_003, groupBanks: 10_000, groups: 1, voters: 3},
	} {
		h := cluster(c.nodes)
		h.Nodes[0].Votes, h.Nodes[1].Votes, h.Nodes[2].Votes = true, true, true
		groups, _ := place.Groups(h.Nodes, c.banks, c.groupBanks, ciphertexts, ciphertextBytes)
		r, voters := &round.Round{Groups: groups}, 0
		for _, voter := range h.Nodes[:3] {
			voters += min(len(r.GroupsOf(voter.Name)), 1)
		}
		if len(groups) != c.groups || voters != c.voters {
			t.Errorf("%+v: there are %d groups, with %d voters in them", c, len(groups), voters)
		}
	}
}

func TestASlowerNodeIsNotTheSpareBecauseItHasLessWork(t *testing.T) {
	h := &round.Head{Nodes: []round.Node{
		{Name: "a", Down: true}, {Name: "b"}, {Name: "c"}, {Name: "d", Speed: 150}, {Name: "e", Speed: 50},
	}}
	before := []round.ReplicaSet{{"a", "b", "c"}, {"d", "b", "c"}, {"d", "c", "b"}, {"e", "c", "b"}}
	if got, _ := place.ReplaceUnfit(h, round.Node.TakesWork, before); got[0][0][0] != "d" {
		t.Errorf("the spare is %s, and d has twice the work of e with three times the speed", got[0][0][0])
	}
}
