package liar

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func everyBankIsNeeded(s *devcluster.Spec) { s.Federation.Quorum = len(s.Caps) }

// operatorBehind returns a copy of the operator's kit, whose every call passes a function first, as in standIn.
func (v *victim) operatorBehind(intercept func(http.ResponseWriter, *http.Request) bool) string {
	dir := filepath.Join(v.t.TempDir(), "kit")
	must.Do(os.CopyFS(dir, os.DirFS(v.OperatorKit())))
	must.Do(filepath.WalkDir(dir, func(path string, _ os.DirEntry, _ error) error { return os.Chmod(path, 0o700) }))
	var nodes []kit.Address
	for i := range v.Nodes() {
		nodes = append(nodes, v.standIn(i, v.OperatorKit(), intercept))
	}
	must.Do(kit.SetNodes(dir, nodes))
	return dir
}

func isOrder(r *http.Request) bool {
	return r.Method == http.MethodPost && strings.HasSuffix(r.URL.Path, "/orders")
}

// operatorWhoseFirstOrderWaits returns a kit whose first order, in any model, is held up until something has been done.
func (v *victim) operatorWhoseFirstOrderWaits(meanwhile func()) string {
	var once sync.Once
	return v.operatorBehind(func(w http.ResponseWriter, r *http.Request) bool {
		if isOrder(r) {
			once.Do(meanwhile)
		}
		if !strings.HasSuffix(r.URL.Path, "/status") {
			return false
		}
		status := new(api.Status)
		must.Do(v.operator.Conn("node-2").Call(v.ctx, http.MethodGet, r.URL.Path, nil, status))
		status.Nodes = nil // The command would call those addresses from then on.
		return json.NewEncoder(w).Encode(status) == nil
	})
}

func TestAReceiptThatComesJustBeforeARevocationIsNotStranded(t *testing.T) {
	v := newVictim(t, everyBankIsNeeded)
	v.until(0, "Round 1 is open")
	operator := v.operatorWhoseFirstOrderWaits(func() { clustertest.Submit(t, v.Cluster, 1, 0) })
	v.wantOutput("revoke --bank bank-0004", operator, "round 1 has a receipt by now")
	if !t.Failed() {
		clustertest.Submit(t, v.Cluster, 1, 1, 2, 3)
		must.Get(v.operator.Await(v.ctx, 1, clustertest.Patience))
	}
}

func TestAReceiptThatAnAddedModelGetsJustBeforeARevocationIsNotStranded(t *testing.T) {
	v := newVictim(t, everyBankIsNeeded)
	cards := v.addModel(v.newModel("cards", nil))
	operator := v.operatorWhoseFirstOrderWaits(func() { must.Do(v.submitTo("cards", 0, 1)) })
	v.wantOutput("revoke --bank bank-0004", operator, "round 1 has a receipt by now")
	for bank := 1; bank <= 3 && !t.Failed(); bank++ {
		must.Do(v.submitTo("cards", bank, 1))
	}
	if !t.Failed() {
		must.Get(cards.Await(v.ctx, 1, clustertest.Patience))
	}
}

func TestARoundThatCannotBeReadIsNotTakenForEmpty(t *testing.T) {
	v := newVictim(t, everyBankIsNeeded)
	clustertest.Submit(t, v.Cluster, 1, 0)
	operator := v.operatorBehind(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/status" {
			http.Error(w, "", http.StatusServiceUnavailable)
		}
		return r.URL.Path == "/v1/status"
	})
	v.wantOutput("revoke --bank bank-0004 --retry-for 2s", operator, "to revoke at any cost, add --abandon-open-rounds")
	if revoked := must.Get(operate.Snapshot(v.ctx, v.operator)).Revoked; len(revoked) > 0 {
		t.Errorf("%v is revoked, and round 1 needs it", revoked)
	}
}

func TestOneNodesWordThatARoundIsEmptyGetsNoOrderSigned(t *testing.T) {
	v := newVictim(t, nil)
	clustertest.Submit(t, v.Cluster, 1, 0)
	var hasOrder atomic.Bool
	operator := v.operatorAskingFirst(v.standIn(0, v.OperatorKit(), func(w http.ResponseWriter, r *http.Request) bool {
		if isOrder(r) {
			hasOrder.Store(true)
		}
		return r.URL.Path == "/v1/status" && json.NewEncoder(w).Encode(api.Status{OpenRound: 1, NewestRound: 1}) == nil
	}))
	v.want("abandoning", operate.AbandonForItsKey(v.ctx, operator, 1, true), refusal.BadRequest, "has a receipt by now")
	if hasOrder.Load() {
		t.Error("the liar has a signed order to abandon a round that has a receipt")
	}
}

// The round really is empty when the operator signs. The node keeps the order until a bank has its receipt.
func TestAnOrderForAnEmptyRoundVoidsNoLaterReceipt(t *testing.T) {
	t.Parallel()
	if knownbug.Stands(t, "bug L1", "is void, by an order that was to cost none") {
		return
	}
	v := startVictim(t, nil)
	f := v.forger()
	tip := f.await("an open round", func(s *rules.State) bool { return s.Current() != nil }).Tip()
	what := policy.Instruction{Abandon: &policy.Abandonment{Round: 1, Reason: "its key is replaced", IfEmpty: true}}
	order := must.Get(tip.Sign(v.operator.Credentials(), time.Now(), what))
	clustertest.Submit(t, v.Cluster, 1, 0)
	f.write(func(_ *rules.State, c *rules.Change) {
		c.Orders, c.FirstOrder = []*policy.SignedOrder{order}, order.Peek().Sequence()
		c.Retire, c.Drop = []round.Number{1}, []round.Number{1}
	})
	if _, err := v.operator.Await(v.ctx, 1, 10*time.Second); refusal.Is(err, refusal.Abandoned) {
		t.Fatal("the receipt of bank-0001 is void, by an order that was to cost none")
	}
}

func TestANewKeyWaitsForAQuorumOfSavedEntries(t *testing.T) {
	v := newVictim(t, nil)
	v.until(0, "Round 1 is open")
	for pending, isAwaited := range []bool{false, true} {
		status := api.Status{OpenRound: 1, NewestRound: 1, Receipts: 3, Quorum: 3, Pending: pending}
		operator := remoteOf(v.operatorBehind(func(w http.ResponseWriter, r *http.Request) bool {
			return r.URL.Path == "/v1/status" && json.NewEncoder(w).Encode(status) == nil
		}))
		got := must.Get(operate.StrandedRound(v.ctx, operator, func(round.KeyID) bool { return true }))
		if (got != nil) != isAwaited {
			t.Errorf("with %d of a bare quorum pending, the round should be awaited: %t", pending, isAwaited)
		}
	}
}
