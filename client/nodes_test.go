package client_test

import (
	"crypto/tls"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestBankOutlivesEveryNodeInItsKit(t *testing.T) {
	c := clustertest.Up(t, clustertest.Small())
	ctx, dealt := clustertest.Context(t), must.Get(kit.ReadFederation(c.BankKit(0)))
	for range 3 {
		must.Do(c.Start(ctx, must.Get(c.AddNode("")).Name))
	}
	// AddNode writes the new nodes into the kits at hand, which a real bank's is not.
	must.Do(dealt.Write(c.BankKit(0)))
	playRound(t, c, 1)
	for _, founder := range dealt.Nodes {
		must.Get(operate.Drain(clustertest.Context(t), clustertest.Operator(t, c),
			round.NodeName(founder.Name), func(string) {}))
		must.Do(c.Kill(founder.Name))
	}
	playRound(t, c, 2)
	wantFinding(t, c.BankKit(0), "3 of 6 nodes answered", nil)
	status := func() error {
		return exec.Command(filepath.Join(clustertest.Binaries(t), "sealedsum"),
			"status", "--kit", c.BankKit(0), "--retry-for=5s").Run()
	}
	must.Do(status())

	// Damaged addresses are not used, and are replaced once a node can be reached.
	path := stateFile(c, "nodes.json")
	must.Do(os.WriteFile(path,
		[]byte(strings.Replace(string(must.Get(os.ReadFile(path))), `"from":"node-`, `"from":"mode-`, 1)), 0o600))
	wantFinding(t, c.BankKit(0), "none of the 3 nodes", client.ErrUnavailable)
	must.Do(kit.SetNodes(c.BankKit(0), []kit.Address{c.Nodes()[3].Address()}))
	must.Do(status())
	must.Do(dealt.Write(c.BankKit(0)))
	wantFinding(t, c.BankKit(0), "3 of 6 nodes answered", nil)
}

// One node can announce a round that is far ahead, and sign a receipt for it.
func TestReceiptForAFarRoundDoesNotBlockTheBank(t *testing.T) {
	const far = 1_000_000_000
	c := clustertest.Up(t, clustertest.Small())
	receipt := api.Receipt{Round: far, Entry: record.Entry{Bank: "bank-0001", Weight: 1}}
	must.Do(os.MkdirAll(stateFile(c, "receipts"), 0o700))
	must.Do(os.WriteFile(stateFile(c, "receipts/1000000000.json"), must.Get(durable.EncodeRecord(receipt)), 0o600))
	if n := must.Get(clustertest.Bank(t, c, 0).OpenRound(clustertest.Context(t))); n != 1 {
		t.Errorf("the open round is %d", n)
	}
	playRound(t, c, 1)
	playRound(t, c, 2)
}

// The nodes here are stand-ins with the real certificates, since a test cannot set a process's clock.
func TestCheckWarnsOfAWrongClock(t *testing.T) {
	c := clustertest.Create(t, clustertest.Small())
	for _, test := range []struct {
		offsets [3]time.Duration
		want    string
	}{
		{[3]time.Duration{0, 0, 0}, "Check:clock Verdict:ok"},
		{[3]time.Duration{0, time.Hour, 0}, "Check:clock Verdict:ok"},
		{[3]time.Duration{time.Hour, time.Hour, 0}, "Check:clock Verdict:warning"},
		{[3]time.Duration{-time.Hour, -time.Hour, -time.Hour}, "away from the nodes'; set it"},
	} {
		readdress(c, func(i int) string {
			node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Date", time.Now().Add(test.offsets[i]).UTC().Format(http.TimeFormat))
				must.Do(json.NewEncoder(w).Encode(api.Status{Quorum: 3}))
			}))
			node.Listener = tls.NewListener(node.Listener, must.Get(identity.Load(c.Nodes()[i].Dir)).ServerTLS())
			node.Start()
			t.Cleanup(node.Close)
			return "https://" + node.Listener.Addr().String()
		})
		wantFinding(t, c.BankKit(0), test.want, nil)
	}
}

// The node that is asked first lists only itself. A kit with that list would reach no other.
func TestOneNodeCannotChooseTheNodesThatAKitNames(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		var liar atomic.Value
		w.intercept(func(e *exchange) {
			e.deliver()
			var status api.Status
			if e.URL.Path != "/v1/status" || json.Unmarshal(e.answer, &status) != nil {
				return
			}
			if liar.CompareAndSwap(nil, e.URL.Hostname()); liar.Load() == e.URL.Hostname() {
				isOther := func(n api.NodeStatus) bool { return string(n.Name) != e.URL.Hostname() }
				status.Nodes = slices.DeleteFunc(status.Nodes, isOther)
				e.answer = must.Get(json.Marshal(status))
			}
		})
		if nodes, err := w.operator.AgreedNodes(w.Context()); len(nodes) != 3 {
			w.Errorf("the kit would name %v: %v", nodes, err)
		}
	})
}
