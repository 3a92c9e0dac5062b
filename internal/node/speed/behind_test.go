package speed

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// The first group's nodes take ten times as long as the others, which is still quick enough for an ordinary trial.
func TestTheNodesOfAGroupThatIsBehindMustKeepUpWithTheOthers(t *testing.T) {
	for receipts, isSlow := range map[int]bool{5: true, 50: false} {
		synctest.Test(t, func(t *testing.T) {
			r := &round.Round{Number: 1, Phase: round.Open, GroupBanks: []int{200, 200, 200}}
			s := new(rules.State).Copy()
			s.Newest, s.Rounds = 1, map[round.Number]*round.Round{1: r}
			for group, banks := range []int{receipts, 60, 60} {
				replicas := round.ReplicaSet{name(3 * group), name(3*group + 1), name(3*group + 2)}
				for _, name := range replicas {
					s.Nodes = append(s.Nodes, round.Node{Name: name})
				}
				r.Groups = append(r.Groups, []round.ReplicaSet{replicas})
				s.EditGroup(round.GroupID{Round: 1, Group: group}, func(g *rules.Group) { g.Summary.Banks = banks })
			}
			c := &cluster{state: s}
			c.takes = func(_ int, of round.Node) time.Duration { return when(of.Name < name(3), 10*quick) }
			j := New(Config{Self: name(8), View: c, Peers: fakePeers{c, 8}, Log: slog.New(slog.DiscardHandler)})
			j.investigate(t.Context(), s.Nodes[0])
			if found := j.Findings(); (found != nil) != isSlow {
				t.Errorf("with %d receipts in the first group, the judge finds %v slow", receipts, found)
			}
		})
	}
}
