package remote

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// reply is a node that answers every request for a round in the same way.
type reply struct {
	Node
	after time.Duration
	err   error
	nodes []api.Address
}

func (r *reply) Suspect() bool            { return false }
func (r *reply) CloseIdle()               {}
func (r *reply) RoundTrip() time.Duration { return 0 }

func (r *reply) Round(_ context.Context, n round.Number) (*api.RoundInfo, error) {
	time.Sleep(r.after)
	info := &api.RoundInfo{
		Round: n, PieceReplicas: make([]round.ReplicaSet, 1), Nodes: append([]api.Address{{}}, r.nodes...),
	}
	info.Key.Residue.Ciphertexts = 1
	return info, r.err
}

// script is a network with a reply for each URL.
type script struct {
	network
	replies map[string]*reply
}

func (s *script) Dial(a api.Address) Node { return s.replies[a.URL] }

func scripted(replies map[string]*reply, addresses ...api.Address) *Cluster {
	return NewIn(&script{network{Credentials: roundtest.New().Bank("bank")}, replies}, Pinned{}, addresses)
}

func TestBankFindsOtherNodesThroughOneThatRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cutOff := refusal.New(refusal.Unavailable, "no ledger")
		cutOff.Others = []refusal.Node{{Name: "b", URL: "https://b"}}
		cluster := scripted(map[string]*reply{"https://a": {err: cutOff}, "https://b": {}},
			api.Address{Name: "a", URL: "https://a"})
		cluster.Patience = time.Minute
		if _, err := cluster.Round(t.Context(), 1); err != nil {
			t.Error(err)
		}
	})
}

func TestAFalseAddressCostsOnlyTime(t *testing.T) {
	for _, url := range []string{"https://nowhere", "http://no-tls"} {
		synctest.Test(t, func(t *testing.T) {
			cluster := scripted(map[string]*reply{
				"https://a":       {nodes: []api.Address{{Name: "a", URL: url}}},
				"https://nowhere": {err: errors.New("connection refused")},
				"http://no-tls":   {err: refusal.New(refusal.Abandoned, "anybody could say this")},
			}, api.Address{Name: "a", URL: "https://a"})
			cluster.Patience = time.Minute
			for range 3 {
				if _, err := cluster.Round(t.Context(), 1); err != nil {
					t.Errorf("after being sent to %s: %v", url, err)
				}
			}
		})
	}
}

func TestPatience(t *testing.T) {
	var (
		cutOff = &reply{after: 4 * time.Second, err: refusal.New(refusal.Unavailable, "no ledger")}
		full   = &reply{after: 0, err: refusal.New(refusal.Overloaded, "the disk is full")}
		busy   = &reply{after: timing.QueueWait, err: refusal.New(refusal.Overloaded, "earlier uploads")}
		dead   = &reply{after: 0, err: errors.New("connection refused")}
	)
	for name, c := range map[string]struct {
		nodes       []*reply
		verdict     refusal.Code
		least, most time.Duration
	}{
		"an outage": {
			[]*reply{cutOff, cutOff, cutOff}, refusal.Unavailable, time.Minute, 90 * time.Second,
		},
		"full disks":                   {[]*reply{full, full, full}, refusal.Overloaded, time.Minute, 70 * time.Second},
		"a long queue":                 {[]*reply{busy, busy, busy}, refusal.Overloaded, 10 * time.Minute, time.Hour},
		"a long queue and a dead node": {[]*reply{busy, busy, dead}, refusal.Unavailable, 10 * time.Minute, time.Hour},
	} {
		synctest.Test(t, func(t *testing.T) {
			replies, addresses, start := map[string]*reply{}, []api.Address{}, time.Now()
			for i, r := range c.nodes {
				a := api.Address{Name: round.NodeName(rune('a' + i)), URL: fmt.Sprint("https://", i), Down: r == dead}
				replies[a.URL], addresses = r, append(addresses, a)
			}
			cluster := scripted(replies, addresses...)
			cluster.Patience = time.Minute
			_, err := cluster.Round(t.Context(), 1)
			if took := time.Since(start); !refusal.Is(err, c.verdict) || took < c.least || took > c.most {
				t.Errorf("%s: gave up after %v with %v", name, took, err)
			}
		})
	}
}

func TestACallThatGivesUpBeginsWithTheNodesReason(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		restored := (&round.Head{RestoredAt: 5}).CheckLatest()
		cluster := scripted(map[string]*reply{"https://a": {err: restored}}, api.Address{Name: "a", URL: "https://a"})
		cluster.Patience = time.Minute
		if _, err := cluster.Round(t.Context(), 1); !strings.HasPrefix(fmt.Sprint(err), restored.Error()) {
			t.Error(err)
		}
	})
}

func TestACancelledCallBlamesNoNode(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cluster := scripted(map[string]*reply{"https://a": {}}, api.Address{Name: "a", URL: "https://a"})
	_, err := question[any]{ask: func(context.Context, Node) (any, error) { cancel(); return nil, ctx.Err() }}.of(ctx, cluster)
	if _, healthy := cluster.nodes.health("a"); err == nil || !healthy {
		t.Errorf("the node is healthy: %t; the call returned %v", healthy, err)
	}
}
