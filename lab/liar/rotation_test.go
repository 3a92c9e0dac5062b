package liar

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// standIn answers with a node's kit. lie reports whether it has answered a call. If not, the
// call goes on to the second node, in the name of the owner of a kit.
func (v *victim) standIn(node int, kitDir string, lie func(http.ResponseWriter, *http.Request) bool) kit.Address {
	honest := v.Nodes()[1]
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(honest.URL)))
	proxy.Transport = &http.Transport{TLSClientConfig: must.Get(kit.Open(kitDir)).Credentials.ClientTLS(honest.Name)}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !lie(w, r) {
			proxy.ServeHTTP(w, r)
		}
	}))
	server.TLS = v.credentials(node).ServerTLS()
	server.StartTLS()
	v.t.Cleanup(server.Close)
	return kit.Address{Name: devcluster.NodeName(node), URL: server.URL}
}

// uploadTrap is a node that names a key, and notes whether a bank offers it an upload under that key.
func (v *victim) uploadTrap(node int, key round.KeyID, sprung *atomic.Bool) kit.Address {
	return v.standIn(node, v.BankKit(0), func(w http.ResponseWriter, r *http.Request) bool {
		switch {
		case r.URL.Path == "/v1/mail":
			json.NewEncoder(w).Encode(api.Mail{Key: key})
		case r.URL.Path == "/v1/status":
			json.NewEncoder(w).Encode(api.Status{})
		case strings.HasSuffix(r.URL.Path, "/begin"):
			var begin api.Begin
			if json.NewDecoder(r.Body).Decode(&begin) == nil && begin.Key == key {
				sprung.Store(true)
			}
			http.Error(w, "", http.StatusInternalServerError)
		default:
			return false
		}
		return true
	})
}

// publish reads the orders to learn who has been revoked.
func TestOneNodeCannotHideTheNewestOrders(t *testing.T) {
	v := newVictim(t, nil)
	for shown := range 2 {
		must.Get(operate.SetCap(v.ctx, v.operator, "bank-0001", 999-uint64(shown)))
		orders := must.Get(v.operator.Orders(v.ctx))
		liar := v.standIn(0, v.OperatorKit(), func(w http.ResponseWriter, r *http.Request) bool {
			isFromStart := r.URL.RequestURI() == "/v1/orders?after=0"
			return isFromStart && json.NewEncoder(w).Encode(orders[:shown]) == nil
		})
		if got := must.Get(v.operatorAskingFirst(liar).Orders(v.ctx)); len(got) != len(orders) {
			t.Errorf("a reader took %d of the %d orders for the whole chain", len(got), len(orders))
		}
	}
}

// The authority seals one key to everybody, is told that a bank has been revoked, and makes another. The
// letters have both.
func TestOneOperatorCannotUseAKeyThatWasPassedOver(t *testing.T) {
	v := newVictim(t, nil)
	added := v.addModel(v.newModel("early", nil))
	must.Get(operate.Revoke(v.ctx, v.operator, round.Revocation{Role: "bank", Name: "bank-0004"}))
	_, leaked := v.newKey(nil)
	must.Do(v.dealer().Forget("bank-0004"))
	file, _ := v.newKey(nil)
	v.wantOutput("publish "+file, v.OperatorKit(), `"next_round":2`)

	late := v.newModel("late", nil)
	late.Shape.BaseKey = leaked.ID()
	_, err := operate.Order(v.ctx, v.operator, policy.Instruction{AddModel: late})
	v.want("a new model", err, refusal.BadRequest, "never used again")
	_, err = operate.Order(v.ctx, added, policy.Instruction{Reshape: &late.Shape})
	v.want("an added model's shape", err, refusal.BadRequest, "never used again")
	_, err = operate.Amend(v.ctx, v.operator, policy.Amendment{Key: new(sharing.ForNodes(leaked))})
	v.want("the first model", err, refusal.BadRequest, "have a new one made")
}

// An operator signs the round that its node says is the newest, and the new key counts from the next.
func TestOneNodeCannotPutARotationOff(t *testing.T) {
	v := newVictim(t, nil)
	f, old := v.forger(), sharing.ForNodes(v.dealer().Key())
	v.play(1)
	f.await("round 2", func(s *rules.State) bool { return s.Newest == 2 })
	file, key := v.newKey(nil)
	must.Do(operate.PostMail(v.ctx, v.operator, bundleIn(file), 1<<50))
	// The liar is given an order that is dated far ahead, for which it would have to forge a restore.
	f.write(func(s *rules.State, c *rules.Change) {
		misled := policy.Tip{Position: s.Position(), Moment: round.Moment{Newest: 1000, Latest: 1}}
		rotate := policy.Instruction{Amend: &policy.Amendment{Key: new(sharing.ForNodes(key))}}
		order := must.Get(misled.Sign(v.operator.Credentials(), time.Now(), rotate))
		c.Orders, c.FirstOrder = []*policy.SignedOrder{order}, order.Peek().Sequence()
	})
	must.Do(operate.Abandon(v.ctx, v.operator, 2, "it has the old key"))
	f.await("round 3", func(s *rules.State) bool { return s.Newest == 3 })
	f.editRound(3, func(r *round.Round) { r.Key = old })
	v.want("an upload to round 3, under the old key", v.submit(0, 3, 1), refusal.WrongKey, "has been replaced")
}

// Which round is open is one node's word.
func TestOneNodeCannotReviveARoundForItsOldKey(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	v := newVictim(t, nil)
	old := v.dealer().Key().ID()
	file, _ := v.newKey(nil)
	v.wantOutput("publish "+file, v.OperatorKit(), `"next_round":2`)
	must.Do(operate.Abandon(v.ctx, v.operator, 1, "it has the old key"))
	var sprung atomic.Bool
	nodes := must.Get(kit.Open(v.BankKit(0))).Federation.Nodes
	nodes[0] = v.uploadTrap(0, old, &sprung)
	for range 20 {
		bank := v.bankReaching(0, nodes...)
		_, err := bank.Submit(v.ctx, 1, 1, make([]float32, bank.Parameters()))
		v.want("an upload to the abandoned round", err, refusal.RoundClosed, "")
		bank.Close()
	}
	if sprung.Load() {
		t.Error("the bank began an upload under the old key")
	}
}

func TestARevokedNodeIsNotASecondNode(t *testing.T) {
	t.Parallel()
	t.Run("by name", func(t *testing.T) { useRevokedNode(t, false) })
	t.Run("by serial number", func(t *testing.T) { useRevokedNode(t, true) })
}

func useRevokedNode(t *testing.T, bySerial bool) {
	v := newVictim(t, func(s *devcluster.Spec) { s.Nodes = 4 })
	revocation := round.Revocation{Role: "node", Name: "node-4"}
	if bySerial {
		revocation = round.Revocation{Serial: v.credentials(3).Self().Serial}
	}
	old := v.dealer().Key().ID()
	var sprung atomic.Bool
	liar, stolen := v.uploadTrap(0, old, &sprung), v.uploadTrap(3, old, &sprung)
	v.play(1)
	must.Get(operate.Revoke(v.ctx, v.operator, revocation))
	v.play(2)
	must.Get(v.bank(0).Fetch(v.ctx, 2, clustertest.Patience))
	file, _ := v.newKey(nil)
	v.wantOutput("publish "+file, v.OperatorKit(), `"next_round"`)
	bank := v.bankReaching(0, liar, stolen)
	_, err := bank.Submit(v.ctx, 4, 1, make([]float32, bank.Parameters()))
	v.want("a node and a revoked one", err, refusal.Unavailable, "no second node")
	if sprung.Load() {
		t.Error("the bank began an upload under the old key")
	}
}

// A model bars the keys that it has had. This one never had the old key, so the rotation does not replace that.
func TestOneOperatorCannotMoveAModelToAKeyThatItNeverHad(t *testing.T) {
	v := newVictim(t, nil)
	early := v.newModel("early", nil)
	underOldKey := early.Shape
	file, key := v.newKey(nil)
	early.Shape.BaseKey = key.ID()
	added := v.addModel(early)
	v.wantOutput("publish "+file, v.OperatorKit(), `"next_round":2`)

	_, err := operate.Order(v.ctx, added, policy.Instruction{Reshape: &underOldKey})
	v.want("a shape under the old key", err, refusal.BadRequest, "never used again")
	must.Do(operate.Abandon(v.ctx, added, 1, "to bring on the new shape"))
	for must.Get(added.Status(v.ctx)).OpenRound != 2 {
	}
	if named := must.Get(added.BaseKeyOf(v.ctx, 2, 0, func(*mail.Bundle) {})); named != key.ID() {
		t.Errorf("nodes have the banks encrypt under key %s, which has been replaced", named)
	}
}
