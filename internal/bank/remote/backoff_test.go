package remote

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestPatience(t *testing.T) {
	type reply struct {
		after time.Duration
		err   error
	}
	var (
		cutOff = reply{4 * time.Second, refusal.New(refusal.Unavailable, "no ledger")}
		full   = reply{0, refusal.New(refusal.Overloaded, "the disk is full")}
		busy   = reply{4 * time.Second, refusal.New(refusal.Overloaded, "earlier uploads")}
		dead   = reply{0, errors.New("connection refused")}
	)
	for name, c := range map[string]struct {
		nodes       []reply
		verdict     refusal.Code
		least, most time.Duration
	}{
		"an outage":                    {[]reply{cutOff, cutOff, cutOff}, refusal.Unavailable, time.Minute, 90 * time.Second},
		"full disks":                   {[]reply{full, full, full}, refusal.Overloaded, time.Minute, 70 * time.Second},
		"a long queue":                 {[]reply{busy, busy, busy}, refusal.Overloaded, 10 * time.Minute, time.Hour},
		"a long queue and a dead node": {[]reply{busy, busy, dead}, refusal.Unavailable, 10 * time.Minute, time.Hour},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := &Cluster{Patience: time.Minute, nodes: map[round.NodeName]*node{}}
			replies, start := map[*api.Conn]reply{}, time.Now()
			for i, r := range c.nodes {
				name, conn := round.NodeName(rune('a'+i)), api.Dial("", nil, nil)
				cluster.order = append(cluster.order, name)
				cluster.nodes[name], replies[conn] = &node{Address: api.Address{Down: r == dead}, conn: conn}, r
			}
			err := cluster.Any(t.Context(), func(conn *api.Conn) error {
				time.Sleep(replies[conn].after)
				return replies[conn].err
			})
			if took := time.Since(start); !refusal.Is(err, c.verdict) || took < c.least || took > c.most {
				t.Errorf("%s: gave up after %v with %v", name, took, err)
			}
		})
	}
}
