package aggregator

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// hungPeers has every file, but the disk of node "hung" never answers.
type hungPeers struct{ Peers }

func (hungPeers) File(ctx context.Context, from round.Node, _ round.Number, _ int, _ round.Hash) ([]byte, error) {
	if from.Name == "hung" {
		clock.Sleep(ctx, time.Hour)
	}
	return nil, ctx.Err()
}

func TestPeerThatHungIsAskedLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := New(Config{Peers: hungPeers{}, Log: slog.New(slog.DiscardHandler)})
		state := &round.State{Head: round.Head{Nodes: []round.Node{{Name: "down", Down: true}, {Name: "hung"}, {Name: "well"}}}}
		expect := func(want ...round.NodeName) {
			t.Helper()
			if got := n.promptFirst(state, []round.NodeName{"down", "hung", "well"}); !slices.Equal(got, want) {
				t.Errorf("got %v, want %v", got, want)
			}
		}
		expect("hung", "well", "down")
		for _, peer := range state.Nodes {
			_, _ = n.fetchFrom(t.Context(), peer, file{}) // only its memory matters
		}
		expect("well", "down", "hung")
		time.Sleep(hungMemory)
		expect("hung", "well", "down")
	})
}
