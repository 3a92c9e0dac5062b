package rules_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// inZones has a node for each letter, named after its zone and its position. A capital is down.
func inZones(zones string) *rules.State {
	s := &rules.State{}
	for i, letter := range zones {
		zone := string(letter | ' ')
		name := round.NodeName(fmt.Sprintf("%s%02d", zone, i))
		s.Nodes = append(s.Nodes, round.Node{Name: name, Zone: zone, Down: letter < 'a'})
	}
	return s
}

func TestASiteThatComesBackGetsItsPartOfTheOpenRound(t *testing.T) {
	for _, banks := range []int{300, 400} {
		s := inZones("AAAAbbbbcccc")
		r := &round.Round{Number: 1, Phase: round.Open, Quorum: 2, Banks: banks}
		r.Groups, r.ResultReplicas = place.Groups(s.Nodes, banks, round.DefaultGroupBanks, 1222, 160_000)
		before := slices.Concat(slices.Concat(r.Groups...), r.ResultReplicas)
		s.Newest, s.Rounds = 1, map[round.Number]*round.Round{1: r}
		s.Head = *s.MarkAll(s.Nodes[:4], false).Head
		change, _ := s.Next(rules.Clock{})
		if change == nil {
			t.Fatal("the site gets no work")
		}
		r = change.Rounds[0]
		active := map[round.NodeName]bool{}
		for i, replicas := range slices.Concat(slices.Concat(r.Groups...), r.ResultReplicas) {
			zones := []byte{replicas[0][0], replicas[1][0], replicas[2][0]}
			newcomers := slices.DeleteFunc(slices.Clone(replicas[:]), before[i].Has)
			if slices.Sort(zones); string(zones) != "abc" || len(newcomers) != 1 {
				t.Errorf("a shard has moved from %v to %v", before[i], replicas)
			}
			if i < len(r.Groups)*r.Shards() {
				active[replicas[0]], active[replicas[1]] = true, true
				if left := slices.DeleteFunc(before[i][:], replicas.Has); !slices.Contains(r.Former, left[0]) {
					t.Errorf("nobody will look for the pieces that %s has", left[0])
				}
			}
		}
		s.Rounds[1] = r
		if again, _ := s.Next(rules.Clock{}); again != nil || len(active) != len(s.Nodes) {
			t.Errorf("%d nodes take pieces, and a further step is due: %t", len(active), again != nil)
		}
	}
}

func TestThePiecesOfALostSiteStillGoToTwoSites(t *testing.T) {
	groups, _ := place.Groups(inZones("aaaabbbbcccc").Nodes, 300, round.DefaultGroupBanks, 1222, 160_000)
	groups, _ = place.ReplaceUnfit(&inZones("AAAAbbbbcccc").Head, round.Node.TakesWork, groups...)
	for _, replicas := range groups[0] {
		if replicas[0][0] == replicas[1][0] {
			t.Errorf("the first two replicas of %v are in one site", replicas)
		}
	}
}

func TestAReceiptsCopiesAreInTwoSitesWheneverTheyCanBe(t *testing.T) {
	replicas := round.ReplicaSet{"a00", "b02", "a01"}
	for _, c := range []struct {
		zones   string
		holders []round.NodeName
		want    bool
	}{
		{"aabC", []round.NodeName{"a00", "a01"}, false},
		{"aabC", []round.NodeName{"b02"}, false},
		{"aabC", []round.NodeName{"a01", "b02"}, true},
		{"aaBC", []round.NodeName{"a00", "a01"}, true},
		{"aab", []round.NodeName{"a00", "a01"}, true},
	} {
		if inZones(c.zones).AreEnoughCopies(replicas, c.holders) != c.want {
			t.Errorf("with the nodes %s, copies on %v should be enough: %t", c.zones, c.holders, c.want)
		}
	}
}

func TestNoGroupOfThreeOrMoreHasAMajorityOfTheVotes(t *testing.T) {
	for _, zones := range []string{"aaaaaaaaa", "aaabbbccc", "aaaabbbbcccc"} {
		s, third := inZones(zones), len(zones)/3
		voters := []int{0, 1, third, third + 1, 2 * third}
		if zones[third] == 'a' {
			voters = []int{0, 1, 2, 3, 4}
		}
		for _, i := range voters {
			s.Head = *s.MarkVoter(s.Nodes[i].Name, true).Head
		}
		r := &round.Round{}
		r.Groups, r.ResultReplicas = place.Groups(s.Nodes, 600, round.DefaultGroupBanks, 1222, 160_000)
		votes := make([]int, 3)
		for _, i := range voters {
			votes[r.GroupsOf(s.Nodes[i].Name)[0]]++
		}
		if slices.Max(votes) > 2 {
			t.Errorf("with the zones %s, the groups have %v votes", zones, votes)
		}
	}
}

func TestAGroupIsBehindOnlyIfTheOthersAreWellAhead(t *testing.T) {
	for receipts, want := range map[[3]int][]int{
		{5, 60, 50}: {0}, {40, 60, 50}: nil, {0, 8, 9}: nil, {0, 0, 200}: nil, {200, 200, 90}: {2},
	} {
		s := inZones("aaabbbccc").Copy()
		r := &round.Round{Phase: round.Open, Groups: make([][]round.ReplicaSet, 3), GroupBanks: []int{200, 200, 200}}
		for group, banks := range receipts {
			s.EditGroup(round.GroupID{Group: group}, func(g *rules.Group) { g.Summary.Banks = banks })
		}
		if got := s.GroupsBehind(r); !slices.Equal(got, want) {
			t.Errorf("with %v receipts, the groups %v are behind, and not %v", receipts, got, want)
		}
	}
}

func TestASumReplacesPiecesOnceItIsInAllTheSitesThatTakeWork(t *testing.T) {
	s := inZones("aabc")
	s.Nodes[3].Quiet = true // It sits out a cut, and is never marked down.
	s.Newest = 1
	r := &round.Round{Number: 1, Phase: round.Open, Groups: [][]round.ReplicaSet{{{"a00", "b02", "a01"}}}}
	s.Rounds = map[round.Number]*round.Round{1: r}
	s = s.Copy()
	s.AddReceipt(&record.Receipt{Round: 1})
	id, sum := round.GroupShard{GroupID: round.GroupID{Round: 1}}, record.PartialSum{Receipts: 1}
	for _, name := range r.Groups[0][0] {
		report := &record.PartialReport{Round: 1, Node: name, Sums: []record.PartialSum{sum}}
		s.AddPartialReport(report, identity.Signer{NotAfter: time.Now().Add(time.Hour)})
	}
	if !s.ReplacesPieces(id, sum) {
		t.Error("the pieces wait for a site that has no replica, and the disks fill")
	}
	s.Nodes[3].Quiet = false
	if s.ReplacesPieces(id, sum) {
		t.Error("the pieces go before a third site that works has the sum")
	}
}
