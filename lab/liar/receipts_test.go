package liar

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/httpapi"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// wantNoRoundWithoutFirstBank has the forger close round 1, for which the first bank has a receipt.
func (f *forger) wantNoRoundWithoutFirstBank() {
	f.t.Helper()
	f.editRound(1, func(r *round.Round) { r.Phase = round.Closed })
	if p, err := f.operator.Await(f.ctx, 1, 10*time.Second); err == nil {
		if _, isIn := p.Manifest.Entry("bank-0001"); !isIn {
			f.t.Errorf("round 1 has published with %d banks, and without bank-0001, which has a receipt",
				len(p.Manifest.Banks))
		}
	}
}

func TestRoundDoesNotPublishWithoutAReceiptThatOneNodeDeleted(t *testing.T) {
	v := newVictim(t, func(s *devcluster.Spec) { s.Caps = append(s.Caps, 1000) })
	f := v.forger()
	clustertest.Submit(t, v.Cluster, 1, 1, 2, 3, 0)
	others := f.state().ReceiptsInView(1)[:3]
	first := remoteOf(v.BankKit(0))
	for _, node := range v.Nodes() {
		// Once a node has confirmed the receipt, it has seen it.
		for err := error(nil); !refusal.Is(err, refusal.Duplicate) && v.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			_, err = first.Conn(round.NodeName(node.Name)).Begin(v.ctx, 1, api.Begin{})
		}
	}
	f.write(func(_ *rules.State, c *rules.Change) { c.Retire = []round.Number{1} })
	for _, receipt := range others {
		f.write(func(_ *rules.State, c *rules.Change) { c.Receipt = receipt })
	}
	f.wantNoRoundWithoutFirstBank()
}

// A ledger without its tick seems to have gone back, so any node can make the others stop.
func TestNodesThatAreStoppedThroughTheLedgerHandOverTheirReceipts(t *testing.T) {
	v := newVictim(t, nil)
	f := v.forger()
	clustertest.Submit(t, v.Cluster, 1, 0)
	for !slices.ContainsFunc(v.Nodes(), func(n devcluster.Node) bool { return n.Pid() == 0 }) && v.ctx.Err() == nil {
		// Any write brings the tick back, and the node that the forger talks to may stop meanwhile.
		ctx, cancel := context.WithTimeout(v.ctx, time.Second)
		_, _ = f.kv.Txn(ctx, nil, []ledger.Op{{Key: "sealedsum/v1/state/tick"}})
		cancel()
		time.Sleep(100 * time.Millisecond)
	}
	if v.ctx.Err() != nil {
		t.Fatal("no node has stopped")
	}
	// Two nodes have confirmed the receipt, and the one that has stopped has had an exchange with one of them.
	if !slices.ContainsFunc(v.Nodes(), func(n devcluster.Node) bool {
		note, _ := os.ReadFile(filepath.Join(n.DataDir, "store", "handovers"))
		return strings.Contains(string(note), "bank-0001")
	}) {
		t.Error("a node has stopped without handing over what it has witnessed")
	}
}

// A node that is silent is passed over. Here the others are down, but a liar can also keep the ledger from it.
func TestANodeThatRestartsWithoutItsLedgerTestifiesForAnAddedModel(t *testing.T) {
	t.Parallel()
	v := startVictim(t, nil)
	v.addModel(v.newModel("cards", nil))
	must.Do(v.submitTo("cards", 0, 1))
	asker := httpapi.NewConnections(v.credentials(1))
	state := v.forger().state()
	// Two nodes have the receipt on their disks. The witness must also have saved the order that added the model.
	var witness devcluster.Node
	for ; witness.Name == ""; time.Sleep(20 * time.Millisecond) {
		must.Do(v.ctx.Err())
		for _, node := range v.Nodes() {
			note, _ := os.ReadFile(filepath.Join(node.DataDir, "store", blobs.ModelFolder("cards"), "witnessed"))
			_, err := os.Stat(filepath.Join(node.DataDir, "orders", policy.FirstModel, "0"))
			if strings.Contains(string(note), "bank-0001") && err == nil {
				witness = node
			}
		}
	}
	must.Do(v.Kill("node-1", "node-2", "node-3"))
	must.Do(v.Launch(witness.Name))
	at, _ := state.Node(round.NodeName(witness.Name))
	awaitTestimony := func(ctx context.Context, model string) (*api.Testimony, error) {
		for ; ; time.Sleep(20 * time.Millisecond) {
			probe, cancel := context.WithTimeout(ctx, timing.ProbeTimeout) // A node that takes longer is passed over.
			answer, err := asker.Peers(model, nil).Testimony(probe, at, &api.Inquiry{About: api.Lists{Round: 1}})
			cancel()
			if err == nil || ctx.Err() != nil {
				return answer, err
			}
		}
	}
	must.Get(awaitTestimony(v.ctx, ""))
	// The ledger never comes back, so waiting cannot help a node that needs it.
	ctx, cancel := context.WithTimeout(v.ctx, time.Minute)
	defer cancel()
	answer, err := awaitTestimony(ctx, "cards")
	if err != nil {
		t.Fatalf("it testifies for the first model, and not for the added one: %v", err)
	}
	if _, isNamed := answer.Receipts["bank-0001"]; !isNamed {
		t.Errorf("its testimony lacks the receipt that it confirmed: %+v", answer)
	}
}

func TestBankDoesNotTakeAReceiptThatIsInNoLedger(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	v := newVictim(t, nil)
	own := v.credentials(0)
	liar := v.standIn(0, v.BankKit(0), func(w http.ResponseWriter, r *http.Request) bool {
		var claim record.Claim
		if !strings.HasSuffix(r.URL.Path, "/commit") || json.NewDecoder(r.Body).Decode(&claim) != nil {
			return false
		}
		entry := record.Entry{Bank: "bank-0001", Weight: claim.Weight, Nonce: claim.Nonce, Digest: claim.Digest()}
		n := round.Number(must.Get(strconv.Atoi(strings.Split(r.URL.Path, "/")[3])))
		signature := must.Get(own.Sign(api.PurposeReceipt, entry.ReceiptMessage(n)))
		return json.NewEncoder(w).Encode(api.Receipt{Round: n, Entry: entry, Signature: signature, Witnesses: 2}) == nil
	})
	// The ledger sends banks to it, and a bank asks it for the receipt in one case of three.
	f := v.forger()
	f.write(func(s *rules.State, c *rules.Change) {
		c.Head.Nodes = slices.Clone(s.Nodes)
		c.Head.Nodes[0].URL = liar.URL
	})
	nodes := must.Get(kit.Open(v.BankKit(0))).Federation.Nodes
	nodes[0] = liar
	for n := round.Number(1); n <= 40; n++ {
		bank := v.bankReaching(0, nodes...)
		if _, err := bank.Submit(v.ctx, uint64(n), 1, privateValues(int(n), bank.Parameters())); err == nil {
			if receipt, _ := f.state().ReceiptOf(n, "bank-0001"); receipt == nil {
				t.Fatalf("Submit says that the update is saved, and round %d has no receipt of it", n)
			}
		}
		bank.Close()
		must.Do(operate.Abandon(v.ctx, v.operator, n, "to try again"))
		f.await("the next round", func(s *rules.State) bool { return s.Newest == n+1 })
	}
}
