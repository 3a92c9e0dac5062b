package liar

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func (v *victim) dealer() *dealer.Dealer { return must.Get(dealer.Open(v.AuthorityDir())) }

// newKey has the authority seal a new key to the banks, with a change to its plan, and returns the file.
func (v *victim) newKey(change func(*plan.Request)) (file string, key *ckks.Key) {
	request := v.dealer().Key().Plan().Request
	if change != nil {
		change(&request)
	}
	file, key = filepath.Join(v.t.TempDir(), "mail"), must.Get(ckks.GenerateKey(must.Get(plan.New(request))))
	must.Get(v.dealer().Rotate(file, key))
	return file, key
}

func bundleIn(file string) *mail.Bundle {
	return must.Get(mail.ParseBundle(must.Get(os.ReadFile(file))))
}

func (v *victim) keysOf(bank int) int {
	return len(must.Get(must.Get(kit.Open(v.BankKit(bank))).KeyFiles()))
}

// forgedLetter is the first bank's letter with a key of the attacker's own, signed as well as the attacker can.
func (v *victim) forgedLetter(attacker *identity.Credentials) (*mail.Bundle, *ckks.Key) {
	bank := must.Get(kit.Open(v.BankKit(0)))
	key := must.Get(ckks.GenerateKey(v.dealer().Key().Plan()))
	secret, public := key.Parts()
	letter := &mail.Letter{
		Federation: bank.Federation.Genesis, Edition: 1 << 50, Certificate: bank.Credentials.Certificate().Raw,
		Keys: []mail.Key{{Generation: 2, ID: key.ID(), Plan: round.HashOf(public)}},
	}
	// The bank's public seal key is no secret: it was in its request.
	var member struct {
		SealKey []byte `json:"seal_key"`
	}
	must.Do(json.Unmarshal(must.Get(os.ReadFile(filepath.Join(v.AuthorityDir(), "register", "bank-0001.json"))),
		&member))
	must.Do(letter.Seal(member.SealKey, secret))
	text := must.Get(json.Marshal(letter))
	signed := mail.Signed{Text: string(text), Signature: must.Get(attacker.Sign("letter", text)).Value}
	return &mail.Bundle{Letters: []mail.Signed{signed}, Plans: map[round.Hash][]byte{round.HashOf(public): public}}, key
}

// lyingBank opens the first bank's kit with the first node replaced by a liar, and with or without the honest nodes.
// The liar answers for the mail, passes other calls on to an honest node, and counts the uploads that it is offered.
func (v *victim) lyingBank(answer *api.Mail, alone bool) (bank *client.Bank, uploads *atomic.Int64) {
	uploads = new(atomic.Int64)
	k, honest := must.Get(kit.Open(v.BankKit(0))), v.Nodes()[1]
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(honest.URL)))
	proxy.Transport = &http.Transport{TLSClientConfig: k.Credentials.ClientTLS(honest.Name)}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/v1/mail":
			json.NewEncoder(w).Encode(answer)
		case strings.HasSuffix(r.URL.Path, "/begin") && alone:
			uploads.Add(1)
			http.Error(w, "", http.StatusInternalServerError)
		case r.URL.Path == "/v1/status" && alone:
			io.WriteString(w, "{}")
		default:
			proxy.ServeHTTP(w, r)
		}
	}))
	server.TLS = v.credentials(0).ServerTLS()
	server.StartTLS()
	v.t.Cleanup(server.Close)
	all := v.operator.Federation().Nodes
	nodes := append([]kit.Address{{Name: v.Nodes()[0].Name, URL: server.URL}}, all[1:]...)
	patience := clustertest.Patience
	if alone {
		nodes, patience = nodes[:1], time.Second
	}
	must.Do(kit.SetNodes(k.Dir, nodes))
	must.Do(os.RemoveAll(filepath.Join(k.Dir, kit.StateDir, "nodes.json")))
	bank = must.Get(client.Open(k.Dir, client.Options{Patience: patience}))
	if !alone { // A bank would find the other nodes in its kit.
		must.Do(kit.SetNodes(k.Dir, all))
	}
	v.t.Cleanup(func() { bank.Close() })
	return bank, uploads
}

func TestOneOperatorOrNodeCannotGiveABankAKey(t *testing.T) {
	v := newVictim(t, nil)
	byOperator, key := v.forgedLetter(v.operator.Credentials())
	v.want("an operator's letter",
		operate.PostMail(v.ctx, v.operator, byOperator, 1<<50), refusal.BadRequest, "did not sign")

	// A node writes its letter straight into the ledger, and hands it out itself. An operator even orders its key.
	byNode, _ := v.forgedLetter(v.credentials(0))
	record := ledger.Op{Key: "sealedsum/v1/mail/letter/bank/bank-0001/",
		Value: must.Get(json.Marshal(byNode.Letters[0]))}
	must.Get(v.forger().kv.Txn(v.ctx, nil, []ledger.Op{record}))
	must.Get(operate.Order(v.ctx, v.operator, policy.Instruction{Mail: 1 << 50}))
	must.Get(operate.Amend(v.ctx, v.operator, policy.Amendment{Key: new(sharing.ForNodes(key))}))
	v.play(1)
	for _, forged := range []*mail.Bundle{byOperator, byNode} {
		bank, _ := v.lyingBank(&api.Mail{Bundle: forged, Key: key.ID()}, false)
		_, err := bank.Submit(v.ctx, 2, 1, make([]float32, bank.Parameters()))
		v.want("a round under the operator's key", err, refusal.WrongKey, "")
	}
	if v.keysOf(0) != 1 {
		t.Fatal("the bank took a key that was not the authority's")
	}
	// Neither the forged record nor the false edition keeps the real letters out.
	must.Do(operate.Abandon(v.ctx, v.operator, 2, "nobody has its key"))
	file, _ := v.newKey(nil)
	v.wantOutput("publish "+file, v.OperatorKit(), `"letters":8`)
	v.run("check", v.BankKit(0))
	if v.keysOf(0) != 2 {
		t.Error("the bank did not get the authority's key")
	}
}

func TestOneNodeCannotHoldABankToTheOldKey(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	v := newVictim(t, nil)
	old := v.dealer().Key()
	file, _ := v.newKey(nil)
	v.wantOutput("publish "+file, v.OperatorKit(), `"next_round":2`)
	clustertest.Submit(t, v.Cluster, 1, 1, 2, 3)
	must.Do(operate.Abandon(v.ctx, v.operator, 1, "so that the first bank has never called"))
	for must.Get(v.operator.Status(v.ctx)).OpenRound != 2 {
	}
	// It keeps the letter back, and names the old key. On its word alone the bank sends nothing.
	lie := &api.Mail{Key: old.ID()}
	bank, uploads := v.lyingBank(lie, true)
	_, err := bank.Submit(v.ctx, 2, 1, make([]float32, bank.Parameters()))
	v.want("only the liar", err, refusal.Unavailable, "no second node")
	if uploads.Load() > 0 {
		t.Error("the bank began an upload under the old key")
	}
	// Beside honest nodes it changes nothing, whichever the bank asks first.
	for range 5 {
		bank, _ = v.lyingBank(lie, false)
		must.Do(bank.PrepareFor(v.ctx, 2))
		if v.keysOf(0) != 2 {
			t.Fatal("one node kept the new key from the bank")
		}
	}
	v.play(2)
}

func TestOneOperatorCannotUndoARotation(t *testing.T) {
	v := newVictim(t, nil)
	stale := v.newModel("stale", nil)
	first, _ := v.newKey(nil)
	second, _ := v.newKey(nil)
	v.wantOutput("publish "+second, v.OperatorKit(), `"next_round":2`)
	v.wantOutput("publish "+first, v.OperatorKit(), "has a newer letter")
	must.Get(operate.Order(v.ctx, v.operator, policy.Instruction{Mail: 1}))
	v.play(1)
	if v.keysOf(0) != 3 {
		t.Error("announcing a low edition hid the letters")
	}
	// The old key comes back neither as a new model's, nor as a new shape's.
	_, err := operate.Order(v.ctx, v.operator, policy.Instruction{AddModel: stale})
	v.want("a model under the old key", err, refusal.BadRequest, "never used again")
	added := v.addModel(v.newModel("fresh", nil))
	_, err = operate.Order(v.ctx, added, policy.Instruction{Reshape: &stale.Shape})
	v.want("an added model's shape under the old key", err, refusal.BadRequest, "never used again")
	_, err = operate.Order(v.ctx, v.operator, policy.Instruction{Reshape: &stale.Shape})
	v.want("a shape under the old key", err, refusal.BadRequest, "never used again")
}

func TestAnExpelledBankGetsNoNewKey(t *testing.T) {
	v := newVictim(t, nil)
	must.Get(operate.Revoke(v.ctx, v.operator, round.Revocation{Role: "bank", Name: "bank-0004"}))
	file, _ := v.newKey(nil)
	v.wantOutput("publish "+file, v.OperatorKit(), "--without bank-0004")

	// The bank has seen the file, and takes its own letter out on the way to the operator.
	bundle := bundleIn(file)
	bundle.Letters = append(bundle.Letters[:3:3], bundle.Letters[4:]...)
	must.Do(os.WriteFile(file, must.Get(json.Marshal(bundle)), 0o644))
	v.wantOutput("publish "+file, v.OperatorKit(), "should have 8 letters")

	// A renewal has that key too, so it is refused as well.
	must.Get(v.dealer().Renew(file, time.Now().Add(time.Hour)))
	v.wantOutput("publish "+file, v.OperatorKit(), "--strike-off bank-0004")
	_, err := remoteOf(v.BankKit(3)).Conn("node-1").Mail(v.ctx, 0, 1)
	v.want("its mail", err, refusal.Forbidden, "revoked")
}

func TestARenewalLeavesOutAnExpelledBank(t *testing.T) {
	v := newVictim(t, nil)
	must.Get(operate.Revoke(v.ctx, v.operator, round.Revocation{Role: "bank", Name: "bank-0004"}))
	file := filepath.Join(t.TempDir(), "mail")
	must.Get(v.dealer().Renew(file, time.Now().Add(time.Hour)))
	v.wantOutput("publish "+file, v.OperatorKit(), `"left_out":["bank-0004"]`)
	_, err := remoteOf(v.BankKit(3)).Conn("node-1").Mail(v.ctx, 0, 1)
	v.want("its mail", err, refusal.Forbidden, "revoked")
}

func TestARenewalNeverMovesTheRoundsToAKeyThatWasNotPublished(t *testing.T) {
	v := newVictim(t, nil)
	file, _ := v.newKey(nil)
	must.Get(v.dealer().Renew(file, time.Now().Add(time.Hour)))
	if output := v.run("publish "+file, v.OperatorKit()); !strings.Contains(output, `"letters"`) ||
		strings.Contains(output, `"error"`) || strings.Contains(output, `"key"`) {
		t.Error(output)
	}
}

func TestAKeyWithOtherLimitsNeedsEachBanksConsent(t *testing.T) {
	v := newVictim(t, nil)
	file, key := v.newKey(func(r *plan.Request) { r.Bound = 1e-3 })
	v.wantOutput("publish "+file, v.OperatorKit(), `"next_round":2`)
	v.play(1)
	bank := v.bank(0)
	submit := func() error {
		_, err := bank.Submit(v.ctx, 2, 1, make([]float32, bank.Parameters()))
		return err
	}
	v.want("a tiny bound", submit(), refusal.Terms, "key accept")
	if bank.Bound() != 8 {
		t.Errorf("the bank would clip to %g", bank.Bound())
	}
	v.wantOutput("key accept "+round.KeyID(key.ID()).String(), v.BankKit(0), "accepted")
	must.Do(submit())
}

func TestARevokedNodeCannotSecondALiarsKey(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	v := newVictim(t, func(s *devcluster.Spec) { s.Nodes = 4 })
	must.Get(operate.Revoke(v.ctx, v.operator, round.Revocation{Role: "node", Name: "node-4"}))
	v.play(1)
	v.play(2)
	must.Get(v.bank(0).Fetch(v.ctx, 2, clustertest.Patience))

	var nodes []kit.Address
	for _, i := range []int{0, 3} {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			json.NewEncoder(w).Encode(api.Mail{Key: v.dealer().Key().ID()})
		}))
		server.TLS = v.credentials(i).ServerTLS()
		server.StartTLS()
		defer server.Close()
		nodes = append(nodes, kit.Address{Name: v.Nodes()[i].Name, URL: server.URL})
	}
	must.Do(kit.SetNodes(v.BankKit(0), nodes))
	must.Do(os.RemoveAll(filepath.Join(v.BankKit(0), kit.StateDir, "nodes.json")))
	bank := must.Get(client.Open(v.BankKit(0), client.Options{Patience: time.Second}))
	defer bank.Close()
	// On a slow machine the second can pass before the liar has answered, and the error is then about that.
	err := bank.PrepareFor(v.ctx, 3)
	for refusal.Is(err, refusal.Unavailable) && !strings.Contains(err.Error(), "no second node") && v.ctx.Err() == nil {
		err = bank.PrepareFor(v.ctx, 3)
	}
	v.want("a liar and a revoked node", err, refusal.Unavailable, "no second node")
}
