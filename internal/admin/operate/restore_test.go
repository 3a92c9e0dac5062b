package operate_test

import (
	"crypto/tls"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// serve runs a node that shows a ledger only after it has refused to some times.
func serve(t *testing.T, node *identity.Credentials, refusals int64, head round.Head, vacancy string) round.Address {
	var asked atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var answer any = api.Standing{Vacancy: vacancy}
		if r.URL.Path == "/v1/ledger" {
			answer = policy.Snapshot{Head: head}
			if asked.Add(1) <= refusals {
				w.WriteHeader(http.StatusServiceUnavailable)
				answer = api.ProblemOf(refusal.New(refusal.Unavailable, "it is starting"))
			}
		}
		json.NewEncoder(w).Encode(answer)
	}))
	server.Listener = tls.NewListener(server.Listener, node.ServerTLS())
	server.Start()
	t.Cleanup(server.Close)
	return round.Address{Name: round.NodeName(node.Self().Name), URL: "https://" + server.Listener.Addr().String()}
}

func credentials(a *identity.Authority, role identity.Role, name string) *identity.Credentials {
	return must.Get(a.Credentials(identity.Subject{Role: role, Name: name}))
}

func TestAJoiningNodeIsNotTakenForTheOldCluster(t *testing.T) {
	a := must.Get(identity.NewAuthority("test"))
	operator := remote.New(&kit.Kit{Credentials: credentials(a, identity.Operator, "olga")}, nil)
	ours := round.Head{RestoredAt: 100, Restore: 97}
	for name, node := range map[string]struct {
		refusals int64
		head     round.Head
		vacancy  string
		isOld    bool
	}{
		"it joins soon":            {refusals: 2, head: ours},
		"it stays empty":           {refusals: 1 << 30, vacancy: "x"},
		"it shows the old ledger":  {refusals: 2, isOld: true},
		"it is of another restore": {head: round.Head{RestoredAt: 100, Restore: 194}, isOld: true},
	} {
		address := serve(t, credentials(a, identity.Node, "node-4"), node.refusals, node.head, node.vacancy)
		err := operate.CheckAlone(t.Context(), operator, ours, []round.Address{address})
		if (err != nil) != node.isOld || err != nil && !strings.Contains(err.Error(), "the old cluster still answers") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestARehearsalAndTheRealFederationRefuseEachOther(t *testing.T) {
	a, dir := must.Get(identity.NewAuthority("test")), t.TempDir()
	olga := credentials(a, identity.Operator, "olga")
	config := dealer.NewNodeConfig("node-1", "127.0.0.1", "127.0.0.1", 1, kit.ExternalLedger{})
	must.Get(dealer.DealRehearsal(dir, &kit.Kit{Credentials: olga}, policy.Genesis{}, []kit.NodeConfig{config}))
	rehearser := must.Get(identity.Load(dealer.OperatorDir(dir, dealer.DefaultOperator)))
	real := serve(t, credentials(a, identity.Node, "node-1"), 0, round.Head{}, "")
	rehearsal := serve(t, must.Get(identity.Load(dealer.NodeDir(dir, "node-1"))), 0, round.Head{}, "")
	for _, caller := range []*identity.Credentials{olga, credentials(a, identity.Bank, "alder"), rehearser} {
		for _, node := range []round.Address{real, rehearsal} {
			_, err := operate.At(remote.New(&kit.Kit{Credentials: caller}, nil), node).Conn(node.Name).Snapshot(t.Context())
			if isOwn := (caller == rehearser) == (node == rehearsal); isOwn != (err == nil) {
				t.Errorf("%s calls a node (of the rehearsal: %t): %v", caller.Self(), node == rehearsal, err)
			}
		}
	}
	order := must.Get(policy.Tip{}.Sign(rehearser, time.Now(), policy.Instruction{Open: 1}))
	if _, _, err := order.Open(olga, nil); err == nil {
		t.Error("the real federation takes an order of the rehearsal")
	}
}
