package remote

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// queueNodes answer requests for the mail. The bank asks them in the order a, b, c, d, e.
type queueNodes struct {
	// busyUntil is when each node has room. One that is paused says nothing at all.
	busyUntil map[string]time.Time
	paused    string
	isCrowded bool

	mu    sync.Mutex
	asked map[string]int // by node and by the value of "queue"
	// lostTickets counts the calls that did not bring the ticket which a refusal had given.
	lostTickets int
	hasTicket   bool
}

const mailTakes = 100 * time.Millisecond

func (q *queueNodes) RoundTrip(r *http.Request) (*http.Response, error) {
	node, queue, ctx := r.URL.Hostname(), r.URL.Query().Get("queue"), r.Context()
	q.mu.Lock()
	q.asked[node+" "+queue]++
	if queue == api.QueueWait && q.hasTicket && r.Header.Get(api.HeaderTicket) != "waiting" {
		q.lostTickets++
	}
	q.mu.Unlock()
	isBusy := func() bool { return time.Now().Before(q.busyUntil[node]) }
	busy := refusal.New(refusal.Overloaded, "earlier uploads")
	switch {
	case node == q.paused:
		<-ctx.Done()
	case queue == api.QueueIfNone && isBusy() && q.isCrowded:
		return nil, transport.ErrCrowded
	case queue == api.QueueIfNone && isBusy():
		return answer(http.StatusServiceUnavailable, api.ProblemOf(busy))
	}
	for began := time.Now(); queue == api.QueueWait && isBusy() && ctx.Err() == nil; clock.Sleep(ctx, time.Second) {
		if time.Since(began) >= api.MaxWait {
			q.mu.Lock()
			defer q.mu.Unlock()
			busy.Ticket, q.hasTicket = "waiting", true
			return answer(http.StatusServiceUnavailable, api.ProblemOf(busy))
		}
		_ = httptrace.ContextClientTrace(ctx).Got1xxResponse(http.StatusProcessing, textproto.MIMEHeader{
			"Sealedsum-Next-Ms": {"1000"}, "Sealedsum-Position": {"7"}, "Sealedsum-Wait-Ms": {"9000"},
		})
	}
	if !clock.Sleep(ctx, mailTakes) {
		return nil, ctx.Err()
	}
	return answer(http.StatusOK, api.Mail{
		Key: round.KeyID{1}, Witnesses: round.MostWitnesses, Ticket: map[string]string{api.QueueWait: "in"}[queue],
	})
}

func answer(status int, v any) (*http.Response, error) {
	body, err := json.Marshal(v)
	return &http.Response{StatusCode: status, Body: io.NopCloser(bytes.NewReader(body))}, err
}

// askForKey returns the bank's cluster, and how long it took to get the key.
func (q *queueNodes) askForKey(t *testing.T, waiting func(int, time.Duration)) (*Cluster, time.Duration) {
	env := &network{Credentials: roundtest.New().Bank("bank")}
	env.dialer.Wrap = func(http.RoundTripper) http.RoundTripper { return q }
	var addresses []api.Address
	for _, name := range []round.NodeName{"a", "b", "c", "d", "e"} {
		addresses = append(addresses, api.Address{Name: name, URL: "https://" + string(name) + ":1"})
	}
	cluster, began := NewIn(env, Pinned{}, addresses), time.Now()
	slices.Sort(cluster.nodes.order)
	cluster.Patience, cluster.Waiting, q.asked = time.Minute, waiting, map[string]int{}
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	if key, err := cluster.BaseKeyOf(ctx, 1, 0, func(*mail.Bundle) {}); err != nil || key != (round.KeyID{1}) {
		t.Fatalf("after %s, key %s: %v", time.Since(began), key, err)
	}
	took := time.Since(began)
	synctest.Wait()
	return cluster, took
}

func allBusyFor(d time.Duration) map[string]time.Time {
	until := time.Now().Add(d)
	return map[string]time.Time{"a": until, "b": until, "c": until, "d": until, "e": until}
}

func TestAnIdleClusterLetsABankInWithItsKeyInOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := &queueNodes{}
		cluster, took := nodes.askForKey(t, func(int, time.Duration) { t.Error("the bank was told that it waits") })
		if took != mailTakes || !maps.Equal(nodes.asked, map[string]int{"a wait": 1, "b none": 1, "c none": 1}) {
			t.Errorf("it took %s, and the calls %v", took, nodes.asked)
		}
		if got := cluster.tickets.of(1); got != (ticket{round: 1, token: "in", isIn: true}) {
			t.Errorf("it has the ticket %+v", got)
		}
	})
}

func TestABankWaitsBeyondItsPatienceWithFewCallsAndKeepsItsTicket(t *testing.T) {
	for _, isCrowded := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			nodes, heard := &queueNodes{busyUntil: allBusyFor(10 * time.Minute), isCrowded: isCrowded}, false
			_, took := nodes.askForKey(t, func(position int, wait time.Duration) {
				heard = heard || position == 7 && wait == 9*time.Second
			})
			calls := 0
			for _, count := range nodes.asked {
				calls += count
			}
			if took > 10*time.Minute+10*time.Second || calls > 130 || nodes.lostTickets > 0 || !heard {
				t.Errorf("it took %s and %d calls, %d without the ticket; it heard its position: %t",
					took, calls, nodes.lostTickets, heard)
			}
		})
	}
}

func TestABankSoonLeavesANodeThatHasStoppedOrInventsAQueue(t *testing.T) {
	for name, c := range map[string]struct {
		nodes  func() *queueNodes
		within time.Duration
	}{
		"paused": {func() *queueNodes { return &queueNodes{paused: "a"} }, time.Second},
		"lying": {func() *queueNodes {
			return &queueNodes{busyUntil: map[string]time.Time{"a": time.Now().Add(time.Hour)}}
		}, time.Second},
		"paused, in a busy cluster": {func() *queueNodes {
			return &queueNodes{paused: "a", busyUntil: allBusyFor(4 * time.Second)}
		}, 5 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster, took := c.nodes().askForKey(t, nil)
			if next := slices.Collect(cluster.Nodes())[0]; took > c.within || next == "a" {
				t.Errorf("%s: it took %s, and would next ask %s", name, took, next)
			}
		})
	}
}

// closing counts how often its connections are closed.
type closing struct {
	reply
	closed int
}

func (c *closing) CloseIdle() { c.closed++ }

func TestARefusalLeavesTheConnectionOpen(t *testing.T) {
	cluster, conn := scripted(nil, api.Address{Name: "a", URL: "https://a"}), new(closing)
	cluster.nodes.byName["a"].conn = conn
	for _, code := range []refusal.Code{refusal.Overloaded, refusal.Unavailable} {
		_, _ = cluster.try(t.Context(), "a", cluster.backoff(), func(Node) error { return refusal.New(code, "not now") })
	}
	if conn.closed != 0 {
		t.Errorf("it was closed %d times", conn.closed)
	}
}
