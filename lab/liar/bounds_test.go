package liar

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// One node names a shape that the bank does not know, which makes the bank read the orders.
func TestOneNodeCannotCrashOrFloodABankWithOrders(t *testing.T) {
	t.Parallel()
	unsigned := slices.Repeat([]*policy.SignedOrder{{Text: strings.Repeat("x", 50_000)}}, api.OrdersPerPage)
	for name, page := range map[string]string{
		"a null":                 "[null]",
		"a million empty orders": "[" + strings.Repeat("{},", 1<<20) + "{}]",
		"full pages without end": string(must.Get(json.Marshal(unsigned))),
	} {
		t.Run(name, func(t *testing.T) {
			v := &victim{Cluster: clustertest.Create(t, clustertest.Small()), t: t, ctx: clustertest.Context(t)}
			var pages atomic.Int64
			mux := http.NewServeMux()
			mux.HandleFunc("GET /v1/status", func(w http.ResponseWriter, _ *http.Request) {
				json.NewEncoder(w).Encode(api.Status{OpenRound: 1, ShapeOrder: round.Hash{1}})
			})
			mux.HandleFunc("GET /v1/orders", func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Query().Get("after") != "0" {
					t.Error("the bank asked for more after a page that no operator had signed")
					io.WriteString(w, "[]")
					return
				}
				pages.Add(1)
				io.WriteString(w, page)
			})
			server := httptest.NewUnstartedServer(mux)
			server.TLS = v.credentials(0).ServerTLS()
			server.StartTLS()
			defer server.Close()
			must.Do(kit.SetNodes(v.BankKit(0), []kit.Address{{Name: "node-1", URL: server.URL}}))
			_, err := v.bank(0).OpenRound(v.ctx)
			v.want("reading the orders", err, refusal.VerificationFailed, "forged")
			if pages.Load() > 3 {
				t.Errorf("the bank read %d forged pages", pages.Load())
			}
		})
	}
}
