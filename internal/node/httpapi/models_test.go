package httpapi

import (
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/aggregator"
	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/orders"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/rules/rulestest"
	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/node/witness"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// holdsEverything answers for a node that has all that it should.
type holdsEverything struct {
	*ledger.Ledger
	name round.NodeName
}

func (l holdsEverything) RoundTrip(r *http.Request) (*http.Response, error) {
	s, _ := l.State()
	node, _ := s.Node(l.name)
	text := must.Get(json.Marshal(round.Holding{
		Incarnation: node.Incarnation, ManifestsCompleteFor: s.UsableNodes(), RereadFor: s.LastDrain(),
	}))
	return &http.Response{
		StatusCode:    http.StatusOK,
		Request:       r,
		ContentLength: int64(len(text)),
		Body:          io.NopCloser(bytes.NewReader(text)),
	}, nil
}

func TestADrainWaitsForEveryAddedModel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kits, log := roundtest.New(), slog.New(slog.DiscardHandler)
		shape := policy.Shape{
			Layout: model.Flat(9),
			Plan:   must.Get(plan.New(plan.Request{Profile: plan.Compact, Parameters: 9, Bound: 1, TotalWeight: 9})),
		}
		g := policy.Genesis{
			Settings: policy.Settings{AlwaysCut: true, Key: round.Key{Residue: shape.Plan.Residue}, Quorum: 1, Deadline: time.Minute},
			Members:  []policy.Member{{Bank: "x", Cap: 1}},
			Nodes:    []round.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}},
		}
		first := ledger.New(ledgertest.NewMemory(), kits.Policy(g), "", log)
		must.Do(first.Create(t.Context(), g))
		peers := NewConnections(kits.Node("a")).Peers("", nil)
		for _, node := range g.Nodes {
			network := func(http.RoundTripper) http.RoundTripper { return holdsEverything{first, node.Name} }
			peers.conns[node.Name] = api.Dial(node.PeerURL, kits.Node("a").ClientTLS(string(node.Name)), network)
		}
		serverOf := func(l *ledger.Ledger, first *view.View) *Server {
			go l.Run(t.Context())
			v := view.New(round.Node{Name: "a", AckKey: []byte{1}}, l, log)
			v.FirstModel = first
			must.Do(v.Join(t.Context(), func(*rules.State) {}))
			files := blobs.New(blobs.Config{View: v, Log: log})
			node := &aggregator.Node{View: v, Orders: orders.NewGate(orders.GateConfig{View: v})}
			node.Witness = witness.New(witness.Config{View: v, Blobs: files, Orders: node.Orders, Peers: peers})
			return &Server{Config: Config{Node: node, Peers: peers, Voters: func() []string { return nil }, Log: log}}
		}
		s := serverOf(first, nil)
		give := func(what policy.Instruction) (outcome api.Outcome) {
			order := must.Get(must.Get(first.Sync(t.Context())).Tip().Sign(kits.Operator("olga"), time.Now(), what))
			w := httptest.NewRecorder()
			must.Do(s.order(&call{
				w:       w,
				Request: httptest.NewRequest("POST", "/v1/orders", bytes.NewReader(must.Get(json.Marshal(order)))),
			}))
			must.Do(json.Unmarshal(w.Body.Bytes(), &outcome))
			return outcome
		}
		expectWaiting := func(words string) {
			t.Helper()
			waiting := give(policy.Instruction{Remove: "b"}).Waiting
			if (waiting == "") != (words == "") || !strings.Contains(waiting, words) {
				t.Fatalf("promise 10, that a node is removed only when no model needs it: the drain waits for %q, want %q",
					waiting, words)
			}
		}
		give(policy.Instruction{AddModel: &policy.NewModel{Name: "cards", Shape: shape, Terms: round.Terms{Quorum: 1}}})
		added := first.ForModel(must.Get(must.Get(first.Sync(t.Context())).Models[0].Policy(kits.Node("a"))), log)
		other := serverOf(added, s.Node.View)
		give(policy.Instruction{Drain: "b"})
		expectWaiting("in model cards, this node has not started it yet")

		s.AddModel("cards", other)
		commit := func(rule ledger.Rule) {
			must.Get(added.Sync(t.Context()))
			must.Get(added.Update(t.Context(), rule))
		}
		commit(func(s *rules.State) (*rules.Change, error) { return s.Next(rules.Clock{}) })
		expectWaiting("in model cards, the drain has not begun")
		commit(func(s *rules.State) (*rules.Change, error) {
			return s.CopyNodes(must.Get(first.Sync(t.Context()))), nil
		})
		expectWaiting("in model cards, its shards of round 1 have no successors yet")
		commit(rulestest.Order(kits, "olga",
			policy.Instruction{Abandon: &policy.Abandonment{Round: 1, Reason: "a test"}}, rules.Handover{}))
		expectWaiting("")
	})
}
