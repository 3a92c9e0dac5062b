package remote

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// behind is a cluster whose ledger has fallen behind. It counts each node's calls.
type behind struct {
	network
	mu    sync.Mutex
	calls map[round.NodeName]int
}

type behindNode struct {
	reply
	called func()
}

func (b *behind) Dial(a api.Address) Node {
	return &behindNode{called: func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.calls[a.Name]++
	}}
}

func (n *behindNode) AwaitManifest(
	context.Context, round.Number, record.Detail, time.Duration, func(api.Pulse),
) ([]byte, error) {
	n.called()
	return nil, refusal.New(refusal.Unavailable, "no ledger")
}

func (n *behindNode) Copies(context.Context, round.Number, api.CopiesQuestion) (*api.Copies, error) {
	n.called()
	return &api.Copies{IsPending: true}, nil
}

// bankOfAGroup is one of 2,000 on the first three of fifteen nodes.
func bankOfAGroup() (*Cluster, *behind) {
	b := &behind{network: network{Credentials: roundtest.New().Bank("bank")}, calls: map[round.NodeName]int{}}
	var all []api.Address
	for i := range 15 {
		all = append(all, api.Address{Name: round.NodeName(fmt.Sprint("node-", i)), URL: fmt.Sprint("https://node-", i)})
	}
	c := NewIn(b, Pinned{}, all)
	c.placed.Store(&placed{RoundInfo: api.RoundInfo{
		Round: 1, Banks: 2000, PieceReplicas: []round.ReplicaSet{{"node-0", "node-1", "node-2"}},
	}})
	return c, b
}

func TestOneOfThousandsAsksSeldomWhileEveryNodeRefusesItsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, b := bankOfAGroup()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		w := &waiter{Cluster: c, until: time.Now().Add(time.Hour)}
		_ = w.fetchManifest(ctx, 1, record.Short, pollFor)
		total := 0
		for _, calls := range b.calls {
			total += calls
		}
		if total < 5 || total > 19 {
			t.Errorf("it made %d calls in a minute", total)
		}
	})
}

func TestOneOfThousandsAsksAboutLostPiecesOnlyOnceARoundIsStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		many, _ := bankOfAGroup()
		ago := func(d time.Duration) time.Time { return time.Now().Add(-d) }
		for i, c := range []struct {
			cluster           *Cluster
			askedAt, closedAt time.Time
			left              time.Duration
			want              bool
		}{
			{scripted(nil), ago(pollFor), ago(pollFor), time.Hour, true},
			{scripted(nil), ago(time.Minute), time.Time{}, time.Hour, true},
			{many, ago(time.Minute), time.Time{}, time.Hour, false},
			{many, ago(time.Minute), ago(pollFor), time.Hour, false},
			{many, ago(time.Minute), ago(pollFor), pollFor, true},
			{many, ago(time.Minute), ago(time.Minute), time.Hour, true},
			{many, ago(openAmongMany), time.Time{}, time.Hour, true},
		} {
			w := &waiter{Cluster: c.cluster, until: time.Now().Add(c.left)}
			if w.isTimeToAsk(c.askedAt, c.closedAt) != c.want {
				t.Errorf("in case %d it asks: %t", i, !c.want)
			}
		}
	})
}

func TestABankInACrowdWaitsForItsThirdDiskAtItsOwnReplicasFirst(t *testing.T) {
	for wait, nodes := range map[time.Duration]int{timing.Stall - time.Second: 3, 2 * timing.Stall: 15} {
		synctest.Test(t, func(t *testing.T) {
			c, b := bankOfAGroup()
			ctx, cancel := context.WithTimeout(t.Context(), wait)
			defer cancel()
			_ = c.awaitDisks(ctx, &api.Receipt{Round: 1, IsPending: true}, nil, nil)
			if len(b.calls) != nodes {
				t.Errorf("in %s it has asked %v", wait, b.calls)
			}
		})
	}
}
