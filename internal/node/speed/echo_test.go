package speed

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// echoingPeers counts the whole trials of the node that is marked.
type echoingPeers struct {
	fakePeers
	roundTrip, echoTakes time.Duration
	trials               *atomic.Int64
}

func (p echoingPeers) RoundTrip() time.Duration { return p.roundTrip }

func (p echoingPeers) Echo(ctx context.Context, _ round.Node, _ int) error {
	clock.Sleep(ctx, p.echoTakes)
	return ctx.Err()
}

func (p echoingPeers) Trial(ctx context.Context, of round.Node, bytes int) error {
	if of.Slow {
		p.trials.Add(1)
	}
	return p.fakePeers.Trial(ctx, of, bytes)
}

func TestAMarkedNodeGetsAWholeTrialOnlyOnceASmallEchoIsQuick(t *testing.T) {
	const ms = time.Millisecond
	for what, x := range map[string]struct {
		roundTrip, echoTakes time.Duration
		want                 verdict
	}{
		"a slow link": {20 * ms, 140 * ms, failed}, "a sound one": {20 * ms, 45 * ms, passed},
		"a far one": {100 * ms, 205 * ms, passed}, "a full one": {20 * ms, stopped, failed},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := &cluster{state: &rules.State{}, takes: func(int, round.Node) time.Duration { return quick }}
			for i := range 5 {
				c.state.Nodes = append(c.state.Nodes, round.Node{Name: name(i), Slow: i == 1})
			}
			peers := echoingPeers{fakePeers{c, 0}, x.roundTrip, x.echoTakes, new(atomic.Int64)}
			j := New(Config{Self: name(0), View: c, Peers: peers, Log: slog.New(slog.DiscardHandler)})
			got := j.try(t.Context(), c.state.Nodes[1], whenMarked)
			if got != x.want || (peers.trials.Load() > 0) != (got == passed) {
				t.Errorf("%s: the verdict is %v after %d whole trials, want %v", what, got, peers.trials.Load(), x.want)
			}
		})
	}
}
