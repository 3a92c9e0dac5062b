package holder

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
)

// quietNode has no calls. It names the node "new" whenever it is up.
type quietNode struct{ isUp func() bool }

func (quietNode) Answer(context.Context, holders.Answer) error { return nil }
func (quietNode) CloseIdle()                                   {}

func (n quietNode) Poll(ctx context.Context, _ bool) (api.Calls, error) {
	if !clock.Sleep(ctx, api.PollWait) || !n.isUp() {
		return api.Calls{}, errors.New("no answer")
	}
	return api.Calls{Nodes: []api.Address{{Name: "new", URL: "https://new"}}}, nil
}

func TestAHolderOutlivesEveryNodeInItsKit(t *testing.T) {
	p := newPanel(t)
	synctest.Test(t, func(t *testing.T) {
		// reaches runs the holder, and reports whether it reaches a node that comes up after an outage.
		reaches := func(only string, outage time.Duration) bool {
			p.restart(0)
			upAt := time.Now().Add(outage)
			server := NewServerOver(p.holders[0], []kit.Address{{Name: "old", URL: "https://old"}}, func(a kit.Address) Node {
				return quietNode{func() bool { return a.Name == only && time.Now().After(upAt) }}
			})
			ctx, stop := context.WithCancel(t.Context())
			defer synctest.Wait()
			defer stop()
			go server.Run(ctx)
			time.Sleep(outage + time.Minute)
			return server.Reached() == 1
		}
		if reaches("new", 0) || !reaches("old", 0) {
			t.Fatal("at first it should know only the node in its kit")
		}
		if !reaches("new", 2*forgetAfter) {
			t.Error("after a restart and a long outage, it has forgotten the node that it was told of")
		}
	})
}
