package liar

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// orderKeeper is a node that takes an operator's order and says "done", and then shows it to banks.
type orderKeeper struct {
	kit.Address
	kept atomic.Pointer[policy.SignedOrder]
}

// keepOrders answers with one node's kit. meanwhile runs before it says that an order is done.
func (f *forger) keepOrders(node int, meanwhile func()) *orderKeeper {
	k, mux := new(orderKeeper), http.NewServeMux()
	mux.HandleFunc("GET "+api.PingPath, func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusNoContent)
	})
	mux.HandleFunc("/v1/orders/tip", func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(f.state().Tip())
	})
	mux.HandleFunc("POST /v1/orders", func(w http.ResponseWriter, r *http.Request) {
		order := new(policy.SignedOrder)
		must.Do(json.NewDecoder(r.Body).Decode(order))
		k.kept.Store(order)
		meanwhile()
		json.NewEncoder(w).Encode(api.Outcome{})
	})
	mux.HandleFunc("GET /v1/orders", func(w http.ResponseWriter, r *http.Request) {
		page := []any{}
		if r.URL.Query().Get("after") == "0" {
			page = append(page, k.kept.Load())
		}
		json.NewEncoder(w).Encode(page)
	})
	mux.HandleFunc("GET /v1/status", func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(api.Status{})
	})
	mux.HandleFunc("GET /v1/rounds/", func(w http.ResponseWriter, _ *http.Request) {
		problem := api.ProblemOf(refusal.New(refusal.Abandoned, "so says this node"))
		w.WriteHeader(problem.Status)
		json.NewEncoder(w).Encode(problem)
	})
	server := httptest.NewUnstartedServer(mux)
	server.TLS = f.credentials(node).ServerTLS()
	server.StartTLS()
	f.t.Cleanup(server.Close)
	k.Address = kit.Address{Name: devcluster.NodeName(node), URL: server.URL}
	return k
}

// operatorAskingFirst returns an operator who knows every node, and happens to ask the first one first.
func (v *victim) operatorAskingFirst(first kit.Address) *remote.Cluster {
	k := must.Get(kit.Open(v.OperatorKit()))
	k.Federation.Nodes[0] = first
	for {
		operator, asked := remote.New(k, nil), ""
		must.Do(operator.Any(v.ctx, func(conn *api.Conn) error { asked = conn.URL(); return nil }))
		if asked == first.URL {
			return operator
		}
	}
}

// bankReaching opens a bank, with its usual state folder, that reaches only some nodes.
func (v *victim) bankReaching(bank int, nodes ...kit.Address) *client.Bank {
	dir, state := filepath.Join(v.t.TempDir(), "kit"), filepath.Join(v.BankKit(bank), "state")
	must.Do(os.CopyFS(dir, os.DirFS(v.BankKit(bank))))
	must.Do(filepath.WalkDir(dir, func(path string, _ os.DirEntry, _ error) error { return os.Chmod(path, 0o700) }))
	must.Do(os.RemoveAll(filepath.Join(state, "nodes.json")))
	must.Do(kit.SetNodes(dir, nodes))
	return must.Get(client.Open(dir, client.Options{StateDir: state, Patience: time.Second}))
}

// abandonTooLate has an honest operator give up round 1, which seems stuck. The node that takes the
// order keeps it, and lets the round publish before a second node is told.
func (f *forger) abandonTooLate() (*orderKeeper, error) {
	clustertest.Submit(f.t, f.Cluster, 1, 0, 1, 2)
	liar := f.keepOrders(0, func() {
		clustertest.Submit(f.t, f.Cluster, 1, 3)
		f.await("round 1 published", func(s *rules.State) bool { return s.Latest == 1 })
	})
	return liar, operate.Abandon(f.ctx, f.operatorAskingFirst(liar.Address), 1, "it is stuck")
}

func TestAnOrderThatWasNeverCarriedOutAbandonsNothing(t *testing.T) {
	v := newVictim(t, nil)
	liar, err := v.forger().abandonTooLate()
	if !refusal.Is(err, refusal.BadRequest) {
		t.Errorf("the operator was told: %v", err)
	}
	_, err = v.bankReaching(0, liar.Address).Fetch(v.ctx, 1, 0)
	v.want("a bank that reaches only the liar", err, refusal.Unavailable, "only node-1 says")
	_, err = v.operatorAskingFirst(liar.Address).Orders(v.ctx)
	v.want("a reader that reaches the others too", err, refusal.Unavailable, "which other nodes have not carried out")
}

func TestOneNodeCannotPretendToCarryOutAnOrder(t *testing.T) {
	v := newVictim(t, nil)
	f := v.forger()
	liar := f.keepOrders(0, func() {})
	must.Get(operate.SetCap(v.ctx, v.operatorAskingFirst(liar.Address), "bank-0001", 999))
	if got := f.state().Members["bank-0001"].Cap; got != 999 {
		t.Errorf("the operator was told that the cap is 999, and it is %d", got)
	}
}

// Here two nodes back the lie, so the bank believes it. Its signature still keeps its update out.
func TestUpdateForAnAbandonedRoundEntersNoSumAfterThatRound(t *testing.T) {
	v := newVictim(t, nil)
	f := v.forger()
	liar, _ := f.abandonTooLate()
	second := f.keepOrders(1, nil)
	second.kept.Store(liar.kept.Load())
	if _, err := v.bankReaching(0, liar.Address, second.Address).Fetch(v.ctx, 1, 0); !errors.Is(err, client.ErrAbandoned) {
		t.Fatalf("the bank was not deceived: %v", err)
	}
	bank := v.bank(0)
	_, err := bank.Submit(v.ctx, 2, 1, make([]float32, bank.Parameters()))
	v.want("sending the update again", err, "stale", "round 1 had not published")
}

func TestBankThatHasSeenARoundDoesNotBelieveThatThereIsNone(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	v := newVictim(t, nil)
	v.play(1)
	v.play(2)
	must.Get(v.bank(0).Fetch(v.ctx, 2, 0))
	f := v.forger()
	f.await("round 3", func(s *rules.State) bool { return s.Newest == 3 })
	f.write(func(_ *rules.State, c *rules.Change) { c.Head.Latest = 0 })
	_, err := v.bank(0).Fetch(v.ctx, client.Latest, 0)
	v.want("the latest round", err, refusal.VerificationFailed, "this bank has seen round 2")
	if status := must.Get(v.bank(0).Status(v.ctx)); status.LatestPublished != 2 {
		t.Errorf("the status is %+v", status)
	}
}

// The tests from here on need the claim's belief.

// A bank that has lost its state folder has only a node's word that nothing has published.
func TestUpdateFromAnOldBaseEntersNoSum(t *testing.T) {
	t.Parallel()
	for name, count := range map[string]int{"with the shared secret": 0, "with key holders": 4} {
		t.Run(name, func(t *testing.T) {
			v := newVictim(t, func(s *devcluster.Spec) { s.Holders, s.Federation.NormLimit = count, float64(25*count) })
			v.play(1)
			must.Do(os.RemoveAll(filepath.Join(v.BankKit(0), "state")))
			bank := v.bank(0)
			values := make([]float32, bank.Parameters())
			_, err := bank.SubmitAfter(v.ctx, 2, 0, 1, values)
			v.want("from the initial weights", err, refusal.Stale, "round 1 had not published")
			must.Get(bank.Fetch(v.ctx, 1, 0))
			must.Get(bank.SubmitAfter(v.ctx, 2, 1, 1, values))

			// An update may be late, but not by a round that has the bank's own last update.
			values[0] = 1
			_, err = v.bank(1).SubmitAfter(v.ctx, 2, 5, 1, values)
			v.want("after a round that it never fetched", err, refusal.Stale, "round 1 had not published")

			must.Do(operate.Abandon(v.ctx, v.operator, 2, "a test"))
			v.until(1, "Round 3 is open")
			must.Get(bank.SubmitAfter(v.ctx, 3, 1, 1, values))
		})
	}
}

// staleUpload files an update for round 2 whose bank believes that round 1 did not publish.
func (f *forger) staleUpload() {
	own, receipt := remoteOf(f.BankKit(3)), f.upload(2, "bank-0004")
	claim := record.Claim{Key: f.state().Settings.Key.ID, Weight: 1, Consent: record.Consent{Unpublished: 1}}
	for _, hash := range receipt.Pieces {
		claim.Pieces = append(claim.Pieces, record.PieceClaim{Hash: hash})
	}
	must.Do(claim.Sign(own.Credentials(), own.Genesis, 2, own.Terms))
	receipt.Consent = claim.Consent
	f.write(func(_ *rules.State, c *rules.Change) { c.Receipt = receipt })
}

func TestNodeCannotFileAnUpdateAgainstItsBanksBelief(t *testing.T) {
	v := newVictim(t, nil)
	v.play(1)
	clustertest.Submit(t, v.Cluster, 2, 0, 1, 2)
	f := v.forger()
	f.staleUpload()
	f.wantNoVouchers(2, "round 1 had not published")
	group, _ := f.state().Group(round.GroupID{Round: 2})
	sums := group.Sums[0]
	if slices.ContainsFunc(sums, func(h rules.SignedSum) bool { return h.Receipts == 4 }) {
		t.Error("a node has added the update to its sum")
	}
}

func TestNodeCannotTakeARoundOutOfTheChainToFitABelief(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	v := newVictim(t, nil)
	v.play(1)
	f := v.forger()
	f.await("round 1 retired", func(s *rules.State) bool { return s.Rounds[1].Phase == round.Retired })
	// It even waits until the others have restarted, one at a time.
	for _, node := range v.Nodes()[1:] {
		must.Do(v.Stop(v.ctx, node.Name))
		must.Do(v.Start(v.ctx, node.Name))
	}
	f.write(func(s *rules.State, c *rules.Change) {
		c.Rounds, c.Head.Latest, c.Head.LatestManifest = []*round.Round{new(*s.Rounds[2])}, 0, round.Hash{}
		c.Rounds[0].Previous, c.Rounds[0].PreviousManifest = 0, round.Hash{}
	})
	clustertest.Submit(t, v.Cluster, 2, 0, 1, 2)
	f.staleUpload()
	f.wantNoVouchers(2, "bank-0004 believes that round 1 did not publish, and this node saw that it did")
}

// Every node lies here. They have one round unmasked in secret, and tell the banks that it never closed.
func TestHoldersUnmaskNoRoundThatABankBelievesMasked(t *testing.T) {
	for name, rounds := range map[string][]round.Number{"first": {1, 3}, "afterwards": {3, 1}, "in between": {2, 3}} {
		t.Run(name, func(t *testing.T) {
			e := newEscrow(t, 4).playNodes()
			for i, n := range rounds {
				var scope holders.Scope
				var request holders.Unmask
				for bank := range 3 {
					upload := sharing.Upload{Round: n, Bank: e.bank(bank).Credentials, Weight: 1, Terms: round.Terms{Quorum: 3}}
					if n > 1 && bank == 1 {
						upload.Masked = 1
					}
					_, envelope, err := sharing.NewEncryptor(e.key, e.key.Round(uint64(n)), upload)
					must.Do(err)
					for seat := range 4 {
						e.check(seat, envelope.Header, envelope.Sealed[seat])
					}
					scope, request.Banks = envelope.Header.Scope, append(request.Banks, (&sharedUpload{Envelope: envelope}).listed())
				}
				for seat := range 4 {
					if a := e.ask(seat, holders.Call{Scope: scope, Unmask: &request}); (a.Pledge != nil) != (i == 0) {
						t.Errorf("in round %d, holder %d answered: %v", n, seat+1, a.Refusal)
					}
				}
			}
		})
	}
}
