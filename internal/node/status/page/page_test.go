package page_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/node/status/page"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// One tab stays open, and is never reloaded, while a cluster works and then dies.
func TestPageFollowsACluster(t *testing.T) {
	b := openTab(t)
	c := clustertest.Up(t, clustertest.Small())
	kill := func(node string) {
		if err := c.Kill(node); err != nil {
			t.Fatal(err)
		}
	}
	url := c.Nodes()[0].AdminURL() + "/"
	b.do(chromedp.Navigate(url))
	b.shows("#why", "Round 1 is open, and needs 3 more receipts")
	b.shows("#rounds", "No round has been published yet")
	b.has(3, "#nodes .good")

	clustertest.Submit(t, c, 1, 0, 1, 2)
	b.shows("#outlook", "On track")
	b.shows("#figures", "3 / 4")
	b.shows("#bank-list", "bank-0004")
	b.has(1, "#ingest .curve")
	clustertest.Submit(t, c, 1, 3)
	b.shows("#round", "Round 2")
	b.await(
		`fetch(document.querySelector('#rounds a')?.href).then((r) => r.json()).then((m) => m.banks.length === 4, () => false)`)

	// A bank begins an upload and is not heard from again.
	k, err := kit.Open(c.BankKit(1))
	if err != nil {
		t.Fatal(err)
	}
	ctx, bank := clustertest.Context(t), remote.New(k, nil)
	info, err := bank.Round(ctx, 2)
	if err == nil {
		err = bank.Any(ctx, func(conn *api.Conn) error {
			_, err := conn.Begin(ctx, 2, api.Begin{Key: info.Key.ID, Weight: 1})
			return err
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	b.shows("#bank-list .warn", "bank-0002")

	kill("node-3")
	b.shows("#node-problems", "node-3: not answering")
	b.shows("#shards .bad", "node-3")
	b.photograph("one-node-dead")
	b.await("[...document.querySelectorAll('#nodes small')].every((e) => e.scrollWidth <= e.clientWidth)")

	kill("node-2")
	b.shows("#outlook", "Ledger unreachable")
	b.shows("#forecast", "It reaches 1 of 3 nodes")
	b.has(1, "#rounds a")
	b.photograph("no-ledger")

	kill("node-1")
	b.shows("#lost", "This node does not answer")
	if err := c.Launch("node-1"); err != nil {
		t.Fatal(err)
	}
	b.shows("#forecast", "It has heard nothing since it started")
	b.has(1, "#lost[hidden]")
	b.await("!document.body.innerText.includes('No round')")
	b.shows("#node-problems", "it is starting")
	b.photograph("alone")
	b.await("performance.getEntriesByType('resource').every((r) => r.name.startsWith(%q))", url)
}

const markup = `<img src="https://example.org/x" id="injected">`

// network is a late round of 10,000 banks on 100 nodes.
func network() *api.Overview {
	o := &api.Overview{
		Status: api.Status{
			NewestRound: 212, OpenRound: 212, LatestPublished: 210, Phase: round.Open,
			Receipts: 7000, Quorum: 8000, Banks: 10_000, DeadlineInS: -75,
			Why:      "Round 212 is delayed: it has 7000 receipts and needs 8000. It takes uploads until it has them.",
			Warnings: []string{"Slowed down for asking far more than a round needs: bank-00042."},
		},
		Node: "node-1", Outlook: api.Delayed, DeadlineS: 600, IngestStepS: 2,
		Gaps: []policy.Gap{{First: 211, Last: 211, Reason: markup}},
	}
	for i := range 300 {
		o.Ingest = append(o.Ingest, int64(3e8+i*(300-i)*4e4))
		o.Progress = append(o.Progress, api.Tally{AtS: float64(i) * 2.25, Receipts: i * 23})
	}
	for i := range o.Banks {
		state := api.BankStates[max(i%10-6, 0)]
		o.Roster = append(o.Roster, api.BankProgress{
			Bank: round.Bank(fmt.Sprintf("bank-%05d", i)), State: state, Percent: i % 97,
		})
	}
	for i := range 100 {
		o.Nodes = append(o.Nodes, api.NodeStatus{Address: api.Address{Name: round.NodeName(fmt.Sprint("node-", i+1))}})
		if i%25 != 7 {
			o.Nodes[i].Health = &api.Health{LedgerRole: "none"}
		}
	}
	o.Nodes[50].Health.Problem = markup
	o.Shards = make([][round.Replicas]api.Replica, 400)
	for i := range len(o.Shards) * round.Replicas {
		node, state := o.Nodes[i*37%100], api.Healthy
		if node.Health == nil {
			state = api.Unreachable
		}
		o.Shards[i/round.Replicas][i%round.Replicas] = api.Replica{Node: node.Name, State: state}
	}
	return o
}

func TestPageOfALargeFederation(t *testing.T) {
	server := httptest.NewServer(page.New(network, nil))
	defer server.Close()
	b := openTab(t)
	b.do(chromedp.Navigate(server.URL))
	b.has(10_000, "#banks i")
	b.has(1000, "#banks .warn")
	b.shows("#bank-legend", "1,000 straggling")
	b.shows("#warnings", "bank-00042")
	b.has(100, "#nodes div")
	b.shows("#node-problems", "node-8, node-33, node-58, node-83: not answering")
	b.has(1200, "#shards i")
	b.photograph("network")

	// It all fits on two screens, and no node's name is cut short.
	b.await("document.documentElement.scrollHeight <= 2 * innerHeight")
	b.await("[...document.querySelectorAll('#nodes b')].every((e) => e.scrollWidth <= e.clientWidth)")

	b.shows("#rounds", markup)
	b.shows("#node-problems", markup)
	b.has(0, "#injected")

	b.do(chromedp.SendKeys(chromedp.CSS("#find"), "09998"))
	b.has(1, "#bank-list li")
	b.shows("#bank-list", "straggling, 7% sent")
	b.do(chromedp.Click(chromedp.CSS(`[data-node="node-2"]`)))
	b.has(12, "#shards i:not(.dim)")

	b.do(chromedp.EmulateViewport(400, 800))
	b.await("innerWidth === 400 && document.documentElement.scrollWidth <= innerWidth")
	b.photograph("phone")
}

func TestPageIsReadOnlyAndLocal(t *testing.T) {
	server := httptest.NewServer(page.New(network, nil))
	defer server.Close()
	for _, c := range []struct {
		method, host string
		want         int
	}{
		{"GET", "localhost:7401", http.StatusOK},
		{"GET", "[::1]:7401", http.StatusOK},
		{"GET", "rebound.example.org:7401", http.StatusForbidden},
		{"POST", "localhost", http.StatusMethodNotAllowed},
		{"DELETE", "localhost", http.StatusMethodNotAllowed},
	} {
		request := httptest.NewRequest(c.method, server.URL+"/overview.json", nil)
		request.Host, request.RequestURI = c.host, ""
		response, err := server.Client().Do(request)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if response.StatusCode != c.want {
			t.Errorf("%s for %s: %s", c.method, c.host, response.Status)
		}
	}
}

func TestPageNamesNoBankBeyondLoopback(t *testing.T) {
	for _, path := range []string{"/", "/overview.json", "/manifests/1"} {
		request, response := httptest.NewRequest("GET", "http://localhost"+path, nil), httptest.NewRecorder()
		request.RemoteAddr = "10.0.0.7:40000"
		page.New(network, nil).ServeHTTP(response, request)
		if response.Code != http.StatusForbidden {
			t.Errorf("%s: %d", path, response.Code)
		}
	}
}

func TestDeadlineCrossesNoLabelInALongOverdueRound(t *testing.T) {
	o := network()
	o.DeadlineS, o.DeadlineInS = 30, -645
	server := httptest.NewServer(page.New(func() *api.Overview { return o }, nil))
	defer server.Close()
	b := openTab(t)
	b.do(chromedp.Navigate(server.URL))
	b.has(2, "#progress text.limit")
	b.await("document.querySelector('#progress text.limit').getBBox().x " +
		"> document.querySelectorAll('#progress path.limit')[1].getBBox().x")
}
