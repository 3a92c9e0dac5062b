package remote

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// starvedNodes answer a ping at once. They hold any other call while they wait for their ledger, and then refuse it.
type starvedNodes struct{ pings, calls atomic.Int64 }

func (s *starvedNodes) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == transport.PingPath {
		s.pings.Add(1)
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	}
	s.calls.Add(1)
	if !clock.Sleep(r.Context(), timing.LedgerRequest) {
		return nil, r.Context().Err()
	}
	problem := api.ProblemOf(refusal.New(refusal.Unavailable, "this node cannot reach a majority of the ledger"))
	body, err := json.Marshal(problem)
	return &http.Response{StatusCode: problem.Status, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func newStarvedNodes() (*starvedNodes, *Cluster) {
	nodes := &starvedNodes{}
	env := &network{Credentials: roundtest.New().Bank("bank")}
	env.dialer.Wrap = func(http.RoundTripper) http.RoundTripper { return nodes }
	var addresses []api.Address
	for _, name := range []round.NodeName{"a", "b", "c", "d", "e"} {
		addresses = append(addresses, api.Address{Name: name, URL: "https://" + string(name) + ":1"})
	}
	return nodes, NewIn(env, Pinned{}, addresses)
}

// This shows only the banks' part in bug 200. With real nodes, which these requests starve further,
// a case in lab/promises shows the rest.
func TestABankSparesNodesThatHaveBeenTooSlowForAMinute(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		nodes, cluster := newStarvedNodes()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		time.AfterFunc(time.Minute, func() { nodes.calls.Store(0); nodes.pings.Store(0) })
		if _, err := cluster.BaseKeyOf(ctx, 1, 0, func(*mail.Bundle) {}); !refusal.From(err).Retry {
			t.Fatalf("the bank was not told to try again: %v", err)
		}
		// Real nodes that got about 1.3 requests a second from each of 300 banks gave no receipt in a minute.
		if calls, pings := nodes.calls.Load(), nodes.pings.Load(); calls+pings > 60 {
			t.Errorf("in the second minute, one bank made %d calls and %d pings", calls, pings)
		}
		time.Sleep(time.Minute) // for the last calls to end
	})
}

func TestOneOfThousandsOfBanksFirstCallsOneNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		nodes, cluster := newStarvedNodes()
		cluster.dealtBanks = 2500
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		go cluster.BaseKeyOf(ctx, 1, 0, func(*mail.Bundle) {})
		synctest.Wait()
		if calls := nodes.calls.Load(); calls != 1 {
			t.Errorf("it made %d calls at once", calls)
		}
		time.Sleep(time.Minute) // for the last calls to end
	})
}
