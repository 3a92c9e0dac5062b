package control

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// clocks answers for nodes whose clocks run at some multiple of this node's.
type clocks struct {
	round  round.Number
	opened time.Time
	rates  map[round.NodeName]float64
}

func (clocks) Opinion(context.Context, round.Node, []round.NodeName) (*api.Opinion, error) {
	return nil, errBroken
}

func (c clocks) Health(ctx context.Context, of round.Node) (*api.Health, error) {
	rate, answers := c.rates[of.Name]
	if !answers {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &api.Health{Round: c.round, RoundAge: time.Duration(rate * float64(time.Since(c.opened)))}, nil
}

func TestDeadlineComesWhenASecondClockReachesIt(t *testing.T) {
	const deadline, never = time.Minute, 10 * time.Minute
	state := &rules.State{Head: round.Head{Newest: 2, Nodes: []round.Node{{Name: "a"}, {Name: "b"}, {Name: "self"}}}}
	for _, tc := range []struct {
		what  string
		peers clocks
		want  time.Duration
	}{
		{"all agree", clocks{round: 2, rates: map[round.NodeName]float64{"a": 1, "b": 1}}, deadline},
		{
			"this clock runs twice as fast as the others",
			clocks{round: 2, rates: map[round.NodeName]float64{"a": 0.5, "b": 0.5}}, 2 * deadline,
		},
		{"one other is slow", clocks{round: 2, rates: map[round.NodeName]float64{"a": 0.1, "b": 1}}, deadline},
		{"one other hangs", clocks{round: 2, rates: map[round.NodeName]float64{"b": 1}}, deadline},
		{"the others still time the last round", clocks{round: 1, rates: map[round.NodeName]float64{"a": 1, "b": 1}}, never},
	} {
		synctest.Test(t, func(t *testing.T) {
			tc.peers.opened = time.Now()
			c := New(Config{View: &view.View{Self: round.Node{Name: "self"}}, Peers: tc.peers})
			ctx, cancel := context.WithTimeout(t.Context(), never)
			defer cancel()
			for time.Sleep(deadline); ctx.Err() == nil && !c.neighbourReaches(ctx, state, deadline); {
			}
			if got := time.Since(tc.peers.opened).Round(time.Millisecond); got != tc.want {
				t.Errorf("%s: the deadline came after %s, not %s", tc.what, got, tc.want)
			}
		})
	}
}
