package control

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// greetings answers for all the other nodes, and counts the plain greetings.
type greetings struct{ atomic.Int64 }

func (g *greetings) Testimony(_ context.Context, _ round.Node, q *api.Inquiry) (*api.Testimony, error) {
	if !q.WantsHandover {
		g.Add(1)
	}
	return new(api.Testimony), nil
}

func TestANodeGreetsAllOnceWhenOneIsLostOrComesBack(t *testing.T) {
	withCluster(t, 6, func(s *policy.Settings) { s.ReplaceAfter = timing.Idle }, func(x *cluster) {
		a, sent := x.start("a"), new(greetings)
		a.Witness.Peers = sent
		a.RunLoops(a.Witness.Run, a.watchNeighbours)
		expect := func(want int64, when string) {
			if pass(2 * quietProbeEvery); sent.Load() != want {
				t.Errorf("%s, the node sent %d greetings, want %d", when, sent.Load(), want)
			}
			sent.Store(0)
		}
		expect(5, "at its start")
		expect(0, "while nothing changed")
		neighbour := a.watched(x.State())[0].Name
		x.answerFor(neighbour, nil)
		expect(5, "when a neighbour fell silent")
		x.answerFor(neighbour, &api.Health{})
		expect(5, "when that came back")
		x.markDown("a", true)
		expect(5, "when a node that it does not watch was marked down")
	})
}
