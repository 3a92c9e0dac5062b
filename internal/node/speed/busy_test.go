package speed

import (
	"context"
	"log/slog"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/host"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// loadedPeers all say that they store so many bytes a second.
type loadedPeers struct {
	fakePeers
	rate float64
}

func (p loadedPeers) Health(context.Context, round.Node) (*api.Health, error) {
	return &api.Health{Load: &api.Load{BytesPerSecond: p.rate}}, nil
}

func TestABusyJudgeDoesNotTryANodeThatStoresHalfAsMuch(t *testing.T) {
	for rate, isFoundSlow := range map[float64]bool{50e6: false, 30e6: true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			meter, activity := new(host.Meter), new(clock.Activity)
			activity.Note()
			go meter.Run(ctx, fstest.MapFS{}, activity)
			for range 8 { // They keep its disk busy, at 80 MB/s.
				go func() {
					for isOn := true; isOn; activity.Note() {
						end := meter.Writing(1e6)
						isOn = clock.Sleep(ctx, time.Second/10)
						end()
					}
				}()
			}
			time.Sleep(host.LoadSpan)
			c := &cluster{state: &rules.State{}}
			c.takes = func(_ int, of round.Node) time.Duration { return when(of.Name == name(1), slow) }
			for i := range 5 {
				c.state.Nodes = append(c.state.Nodes, round.Node{Name: name(i)})
			}
			peers := loadedPeers{fakePeers{c, 0}, rate}
			j := New(Config{Self: name(0), View: c, Peers: peers, Meter: meter, Log: slog.New(slog.DiscardHandler)})
			if j.investigate(ctx, c.state.Nodes[1]); (len(j.Findings()) > 0) != isFoundSlow {
				t.Errorf("beside a load of %+v, a node that stores %v is found slow: %v", meter.Load(), rate, !isFoundSlow)
			}
		})
	}
}
