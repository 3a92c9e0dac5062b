package liar

import (
	"bytes"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// lieAsFirstNode takes node-1's place among the nodes, and says that it has seen nothing.
func (v *victim) lieAsFirstNode() {
	must.Do(v.Kill("node-1"))
	mux := http.NewServeMux()
	mux.HandleFunc("/v1/peer/testimony", func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(api.Testimony{})
	})
	server := &http.Server{Handler: mux}
	go server.Serve(transport.Listen(must.Get(net.Listen("tcp", v.Nodes()[0].Listen)), v.credentials(0).ServerTLS()))
	v.t.Cleanup(func() { server.Close() })
}

// Bug 13. A liar that leads the ledger can keep a receipt from any nodes. Here those are stopped meanwhile instead.
// It then deletes the receipt, and node-2, which has seen it, goes down.
func TestOfFiveNodesALiarAndOneThatIsDownCostNoReceipt(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	v, _ := startWithAnExistingEtcd(t, func(s *devcluster.Spec) { s.Nodes = 5 })
	f := v.forger()
	f.editRound(1, func(r *round.Round) {
		r.ResultReplicas = slices.Repeat([]round.ReplicaSet{{"node-1", "node-2", "node-3"}}, r.Shards())
		r.Groups = [][]round.ReplicaSet{r.ResultReplicas}
	})
	must.Do(v.Kill("node-4", "node-5"))
	clustertest.Submit(t, v.Cluster, 1, 0)
	bank := remoteOf(v.BankKit(0))
	receipt := must.Get(bank.Conn("node-1").Confirm(v.ctx, 1))
	if signatures := must.Get(bank.ConfirmReceipt(v.ctx, receipt)); len(signatures) != 3 {
		t.Fatalf("a receipt counts with %d signatures", len(signatures))
	}

	// The liar says that two are enough. The honest one says otherwise.
	must.Do(v.Kill("node-3"))
	receipt.Witnesses, bank.Patience = 2, time.Second
	if _, err := bank.ConfirmReceipt(v.ctx, receipt); err == nil {
		t.Fatal("promise 2: a receipt counts that only the liar and one honest node confirm")
	}

	must.Do(v.Start(v.ctx, "node-3"))
	v.lieAsFirstNode()
	must.Do(v.Kill("node-2"))
	f.write(func(_ *rules.State, c *rules.Change) { c.Retire = []round.Number{1} })
	f.editRound(1, func(r *round.Round) {
		r.ResultReplicas = slices.Repeat([]round.ReplicaSet{{"node-4", "node-5", "node-2"}}, r.Shards())
		r.Groups = [][]round.ReplicaSet{r.ResultReplicas}
	})
	must.Do(v.Launch("node-4", "node-5"))
	clustertest.Submit(t, v.Cluster, 1, 1, 2, 3)
	f.editRound(1, func(r *round.Round) { r.Phase = round.Closed })
	for _, node := range []int{3, 4} {
		v.until(node, "node-3 says that it has seen the receipt of bank-0001")
	}
	if f.state().Latest != 0 {
		t.Error("promise 2: round 1 has published without bank-0001, which has a receipt")
	}
}

func (v *victim) awaitFile(path string) {
	for ; !durable.MayExist(path); time.Sleep(20 * time.Millisecond) {
		if v.ctx.Err() != nil {
			v.t.Fatalf("there never is a file %s", path)
		}
	}
}

func TestANodeWithDamagedNotesSaysSoAndHealsOnceItHearsTheOthers(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	v, _ := startWithAnExistingEtcd(t) // so that the node can join while another is down
	must.Get(operate.SetCap(v.ctx, v.operator, "bank-0004", 999))
	v.play(1)
	node := v.Nodes()[0]
	notes := []string{"store/witnessed", "store/vouched", "store/acquaintances", "orders/" + policy.FirstModel + "/0"}
	for _, note := range notes {
		v.awaitFile(filepath.Join(node.DataDir, note))
	}
	must.Do(v.Kill("node-1", "node-3"))
	damaged := map[string][]byte{}
	for _, note := range notes {
		path := filepath.Join(node.DataDir, note)
		damaged[path] = must.Get(os.ReadFile(path))
		damaged[path][len(damaged[path])/2] ^= 1
		must.Do(durable.WriteFile(path, damaged[path], 0o600))
	}
	must.Do(v.Launch("node-1"))
	v.until(1, "node-1 has damaged notes (orders/")
	const want = `sealedsum_damaged_notes{state="in_doubt"} 4`
	for { // It reads the other three just after the orders.
		if err := node.Ready(v.ctx); err == nil {
			t.Fatal("it says that it is ready")
		}
		response := must.Get(http.Get("http://" + node.AdminListen + "/metrics"))
		metrics := must.Get(io.ReadAll(response.Body))
		response.Body.Close()
		if bytes.Contains(metrics, []byte(want)) {
			break
		}
		if !clock.Sleep(v.ctx, timing.QuickRetry) {
			t.Fatalf("its metrics lack %s", want)
		}
	}

	must.Do(v.Start(v.ctx, "node-3"))
	must.Do(v.WaitReady(v.ctx, "node-1"))
	v.until(1, "node-1 has recovered from damaged notes")
	must.Do(v.Kill("node-2")) // so that the round needs it
	v.play(2)
	for path, want := range damaged {
		v.awaitFile(path + durable.DamagedSuffix)
		if kept, _ := os.ReadFile(path + durable.DamagedSuffix); !bytes.Equal(kept, want) {
			t.Errorf("%s has not been kept as it was found", path)
		}
	}
}
