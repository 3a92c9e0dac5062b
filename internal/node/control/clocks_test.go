package control

import (
	"context"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// skewedPeers answer at once, by clocks that are so far ahead. Any other hangs.
type skewedPeers map[round.NodeName]time.Duration

func (skewedPeers) Opinion(context.Context, round.Node, []round.NodeName) (*api.Opinion, error) {
	return nil, errBroken
}

func (p skewedPeers) Health(ctx context.Context, of round.Node) (*api.Health, error) {
	if ahead, answers := p[of.Name]; answers {
		return &api.Health{Now: time.Now().Add(ahead)}, nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

// The answers are old by the time that the probe of the hanging neighbour has ended.
func TestANeighbourThatHangsDoesNotSetTheAgreedClockBack(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, c := range []struct {
		peers      skewedPeers
		want, less time.Duration
	}{
		{peers: skewedPeers{"b": 0}},
		{peers: skewedPeers{"b": 0, "c": 0}},
		{peers: skewedPeers{"b": year}},
		{peers: skewedPeers{"b": 0, "c": -year, "d": year}},
		{peers: skewedPeers{"b": -year, "c": -year}, want: -year, less: time.Minute},
	} {
		withCluster(t, 4, nil, func(x *cluster) {
			a := x.start("a")
			a.Peers = c.peers
			a.probe(x.Context(), a.neighbours(x.State()))
			pass(time.Second)
			if got := time.Until(a.View.AgreedNow()); got > c.want || got < c.want-c.less {
				x.Errorf("with the neighbours %v the agreed clock is %v ahead, want %v", c.peers, got, c.want)
			}
		})
	}
}
