package httpapi

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/admission"
	"github.com/sealedsum/sealedsum/internal/node/aggregator"
	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/orders"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/status"
	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/node/witness"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// showsOrder answers for a node that shows an order, or with nil none.
type showsOrder struct{ order *policy.SignedOrder }

func (n showsOrder) RoundTrip(r *http.Request) (*http.Response, error) {
	text := must.Get(json.Marshal(api.Testimony{NextOrder: n.order}))
	return &http.Response{
		StatusCode:    http.StatusOK,
		Request:       r,
		ContentLength: int64(len(text)),
		Body:          io.NopCloser(bytes.NewReader(text)),
	}, nil
}

// startBeside starts node a, to which some of b and c show an order that was never filed.
func startBeside(t *testing.T, kits *roundtest.Federation, showing ...round.NodeName) *Server {
	p := must.Get(plan.New(plan.Request{Profile: plan.Compact, Parameters: 9, Bound: 1, TotalWeight: 9}))
	log, g := slog.New(slog.DiscardHandler), policy.Genesis{
		Settings: policy.Settings{AlwaysCut: true, Key: round.Key{Residue: p.Residue}, Quorum: 1, Deadline: time.Minute},
		Members:  []policy.Member{{Bank: "x", Cap: 1}, {Bank: "y", Cap: 1}},
		Nodes:    []round.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}},
	}
	l := ledger.New(ledgertest.NewMemory(), kits.Policy(g), "", log)
	must.Do(l.Create(t.Context(), g))
	go l.Run(t.Context())
	v := view.New(round.Node{Name: "a", AckKey: []byte{1}}, l, log)
	must.Do(v.Join(t.Context(), func(*rules.State) {}))
	order := must.Get(must.Get(l.Sync(t.Context())).Tip().Sign(kits.Operator("olga"), time.Now(),
		policy.Instruction{Cap: &policy.CapChange{Bank: "y"}}))
	peers := NewConnections(kits.Node("a")).Peers("", nil)
	for _, node := range g.Nodes {
		var other showsOrder
		if slices.Contains(showing, node.Name) {
			other.order = order
		}
		network := func(http.RoundTripper) http.RoundTripper { return other }
		peers.conns[node.Name] = api.Dial(node.PeerURL, kits.Node("a").ClientTLS(string(node.Name)), network)
	}
	files := blobs.New(blobs.Config{View: v, Log: log})
	gate := orders.NewGate(orders.GateConfig{View: v})
	return &Server{Config: Config{
		Node: &aggregator.Node{
			View: v, Orders: gate, Witness: witness.New(witness.Config{View: v, Blobs: files, Orders: gate, Peers: peers}),
			Status: status.New(status.Config{Log: log}),
		},
		Admission: admission.New(admission.Config{Self: "a", Supplies: admission.NewSupplies(1 << 20), Log: log}),
		Log:       log,
	}}
}

// Bug 135.
func TestANodeThatIsShownAnOrderThatItLacksServesNoBank(t *testing.T) {
	for _, showing := range [][]round.NodeName{nil, {"b"}} {
		synctest.Test(t, func(t *testing.T) {
			s := startBeside(t, roundtest.New(), showing...)
			for _, route := range Routes {
				for _, role := range route.Roles {
					c := &call{Request: httptest.NewRequest("GET", "/", nil)}
					c.caller = identity.Identity{Role: role, Name: "x"}
					c.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{}}}
					err := s.authorize(route, c)
					mustWait := showing != nil && role == identity.Bank && route.Pattern != pingPattern
					if mustWait && !refusal.Is(err, refusal.Unavailable) || !mustWait && err != nil {
						t.Errorf("with an order from %v, a %s calls %s: %v", showing, role, route.Pattern, err)
					}
				}
			}
			if err := s.Node.Orders.Lacked(); (err != nil) != (showing != nil) ||
				err != nil && !strings.Contains(err.Error(), "b shows an order 1") {
				t.Errorf("with an order from %v, the node says: %v", showing, err)
			}
		})
	}
}

// Bug 135. If all the nodes have restarted, no other could take the revocation.
func TestANodeThatWaitsForAnOrderTakesTheRevocationOfTheOnlyNodeThatShowsIt(t *testing.T) {
	for _, tc := range []struct {
		showing []round.NodeName
		revoked round.NodeName
		isTaken bool
	}{
		{[]round.NodeName{"b"}, "b", true},
		{[]round.NodeName{"b"}, "c", false},
		{[]round.NodeName{"b", "c"}, "b", false},
	} {
		synctest.Test(t, func(t *testing.T) {
			kits := roundtest.New()
			s := startBeside(t, kits, tc.showing...)
			if s.Node.Witness.AwaitOrders(t.Context()) == nil {
				t.Fatal("the node does not wait")
			}
			order := must.Get(s.state().Tip().Sign(kits.Operator("olga"), time.Now(),
				policy.Instruction{Revoke: new(round.RevocationOfNode(tc.revoked))}))
			err := s.order(&call{
				w:       httptest.NewRecorder(),
				Request: httptest.NewRequest("POST", "/v1/orders", bytes.NewReader(must.Get(json.Marshal(order)))),
			})
			if (err == nil) != tc.isTaken || (len(s.state().Orders) == 1) != tc.isTaken {
				t.Errorf("with an order from %v, the revocation of %s: %v", tc.showing, tc.revoked, err)
			}
		})
	}
}

// Bug 13. The liar announces large bodies, and sends none.
func TestALiarThatHoldsTheMemoryForMessagesKeepsNoHandoverOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startBeside(t, roundtest.New())
		announce := func(node, pattern string) error {
			c := &call{Request: httptest.NewRequest("POST", "/", nil)}
			c.caller, c.Pattern, c.ContentLength = identity.Identity{Role: identity.Node, Name: node}, pattern, 32<<10
			return s.chargeCall(c)
		}
		for _, pattern := range []string{"POST /v1/orders", testimonyPattern} {
			for held := 0; announce("c", pattern) == nil; held++ {
				if held == 100 {
					t.Fatalf("nothing bounds one node's calls of %s", pattern)
				}
			}
		}
		if err := announce("b", testimonyPattern); err != nil {
			t.Errorf("an honest node's handover is refused: %v", err)
		}
	})
}
