package speed

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestSpeedsThatKeepWaveringMoveARoundsShardsOnlyAFewTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j, s := new(Judge), &rules.State{Head: round.Head{Nodes: []round.Node{{Name: name(0)}}}}
		for s.Newest = 1; s.Newest <= 2; s.Newest++ {
			moves := 0
			for range 150 {
				if time.Sleep(time.Second); j.isSettled(s) {
					s.Nodes, moves = []round.Node{{Name: name(0), Speed: s.Nodes[0].Speed + 1}}, moves+1
				}
			}
			if moves != 6 { // at once, after 11 s, and then every 31 s
				t.Errorf("the shards of round %d move %d times", s.Newest, moves)
			}
		}
	})
}

// rehearsed is nodes that have those results, or have none yet where that is 0.
type rehearsed struct {
	Peers
	results []int64
}

func (r rehearsed) Health(_ context.Context, of round.Node) (*api.Health, error) {
	for i, result := range r.results {
		if name(i) == of.Name {
			return &api.Health{Rehearsal: result}, nil
		}
	}
	return nil, errors.New("no such node")
}

func TestARehearsalSetsTheSpeedsOfANewClusterIfTheyClearlyDiffer(t *testing.T) {
	for what, test := range map[string]struct {
		results     []int64
		incarnation uint64
		isDone      bool
		speeds      []int
	}{
		"they differ by two":   {[]int64{100, 200, 100, 200}, 1, true, []int{67, 134, 67, 134}},
		"they differ a little": {[]int64{100, 140, 100, 140}, 1, true, []int{0, 0, 0, 0}},
		"one has no result":    {[]int64{100, 200, 0, 200}, 1, false, []int{0, 0, 0, 0}},
		"one lies":             {[]int64{100, 100, 100, math.MaxInt64}, 1, true, []int{67, 67, 67, 200}},
		"they have restarted":  {[]int64{100, 200, 100, 200}, 2, true, []int{0, 0, 0, 0}},
	} {
		c := &cluster{state: &rules.State{}, changed: make(chan struct{})}
		for i := range test.results {
			c.state.Nodes = append(c.state.Nodes, round.Node{Name: name(i), Incarnation: test.incarnation})
		}
		j := New(Config{Self: name(0), View: c, Peers: rehearsed{results: test.results}, Log: slog.New(slog.DiscardHandler)})
		isDone := j.compareRehearsals(t.Context())
		var speeds []int
		for _, n := range c.state.Nodes {
			speeds = append(speeds, n.Speed)
		}
		if isDone != test.isDone || !slices.Equal(speeds, test.speeds) {
			t.Errorf("if %s, the speeds are %v, and the matter is settled: %t", what, speeds, isDone)
		}
	}
}

func TestANodeThatHasComeBackIsIdleUntilItHasAShare(t *testing.T) {
	s, r := &rules.State{}, &round.Round{Number: 1, Phase: round.Open, Banks: 300, Former: []round.NodeName{name(5)}}
	for i := range 6 {
		s.Nodes = append(s.Nodes, round.Node{Name: name(i)})
	}
	r.Groups, r.ResultReplicas = place.Groups(slices.Clone(s.Nodes[:5]), r.Banks, round.DefaultGroupBanks, 1222, 160_000)
	s.Newest, s.Rounds = 1, map[round.Number]*round.Round{1: r}
	if s.Nodes[5].Quiet = true; hasIdleNode(s) {
		t.Error("a quiet node counts")
	}
	if s.Nodes[5].Quiet = false; !hasIdleNode(s) {
		t.Fatal("one that has come back does not count")
	}
	if s.Rounds[1] = s.ShareOut().Rounds[0]; hasIdleNode(s) || s.ShareOut() != nil {
		t.Errorf("afterwards the shards are at %v", s.Current().Groups)
	}
}
