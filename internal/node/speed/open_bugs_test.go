package speed

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// starvedPeers pass every trial, as a node with no work does, and say that they are starved to whoever asks.
type starvedPeers struct{ fakePeers }

func (starvedPeers) Health(context.Context, round.Node) (*api.Health, error) {
	return &api.Health{Starvation: time.Second}, nil
}

// The judge is not among the three neighbours that hear the node's health.
func TestNoMarkComesOffANodeThatIsStillStarved(t *testing.T) {
	if knownbug.Stands(t, "bug 643", "has lost its mark") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{state: &rules.State{}, changed: make(chan struct{})}
		c.takes = func(int, round.Node) time.Duration { return quick }
		for i := range 9 {
			c.state.Nodes = append(c.state.Nodes, round.Node{Name: name(i), Slow: i == 8})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		j := New(Config{Self: name(0), View: c, Peers: starvedPeers{fakePeers{c, 0}}, Log: slog.New(slog.DiscardHandler)})
		if j.awaitRecovery(ctx, c.state.Nodes[8]); !c.state.Nodes[8].Slow {
			t.Fatal("a node that is still starved has lost its mark")
		}
	})
}
