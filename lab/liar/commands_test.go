package liar

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// These attacks mislead an honest operator's commands.

var leakedCertificate = round.Revocation{Serial: "5f3a9c"}

// wantKeyAndRevocation checks that publish and revoke have both reached a model.
func (v *victim) wantKeyAndRevocation(model *remote.Cluster, key round.KeyID) {
	v.t.Helper()
	if has := must.Get(operate.NewestShape(v.ctx, model)).BaseKey; has != key {
		v.t.Errorf("model %s goes on under key %s, which has been replaced", model.Model(), has)
	}
	_, revoked, err := policy.ReadLog(model.Credentials(), model.Genesis, must.Get(model.Orders(v.ctx)))
	if err != nil || !revoked.Has(leakedCertificate) {
		v.t.Errorf("model %s still counts the revoked certificate (%v)", model.Model(), err)
	}
}

func TestOneNodeCannotKeepAModelOnItsOldKeyByInventingAnother(t *testing.T) {
	v := newVictim(t, nil)
	cards := v.addModel(v.newModel("cards", nil))
	honest := v.operator.Conn("node-2")
	liar := v.standIn(0, v.OperatorKit(), func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method+r.URL.Path != "POST/v1/orders" {
			return false
		}
		order, outcome := new(policy.SignedOrder), new(api.Outcome)
		must.Do(json.NewDecoder(r.Body).Decode(order))
		_ = honest.Call(v.ctx, r.Method, r.URL.Path, order, outcome) // It says "done" in any case.
		outcome.Models = append(outcome.Models, "a-phantom")
		return json.NewEncoder(w).Encode(outcome) == nil
	})
	must.Do(kit.SetNodes(v.OperatorKit(), []kit.Address{liar, v.operator.Federation().Nodes[1]}))
	file, key := v.newKey(nil)
	v.wantOutput("publish "+file, v.OperatorKit(), `"next_round":2`)
	must.Do(kit.SetNodes(v.OperatorKit(), []kit.Address{liar, v.operator.Federation().Nodes[1]}))
	v.wantOutput("revoke --wait 0 --serial "+leakedCertificate.Serial, v.OperatorKit(), `"unconfirmed"`)
	v.wantKeyAndRevocation(cards, key.ID())
}

// Nodes take an order with more text after its JSON, so every other reader must see it too.
func TestOneOperatorCannotAddAModelThatOnlyNodesSee(t *testing.T) {
	v := newVictim(t, nil)
	cards, conn := v.addModel(v.newModel("cards", nil)), v.operator.Conn("node-1")
	hidden := policy.Instruction{AddModel: v.newModel("a-hidden", nil)}
	order := must.Get(must.Get(conn.Tip(v.ctx)).Sign(v.operator.Credentials(), time.Now(), hidden))
	order.Text += "!"
	order.Signature = must.Get(v.operator.Credentials().Sign("order", []byte(order.Text)))
	must.Do(conn.Call(v.ctx, "POST", "/v1/orders", order, nil))

	file, key := v.newKey(nil)
	v.wantOutput("publish "+file, v.OperatorKit(), `"next_round":2`)
	v.wantOutput("revoke --wait 0 --serial "+leakedCertificate.Serial, v.OperatorKit(), `"unconfirmed"`)
	v.wantKeyAndRevocation(cards, key.ID())
	if added, err := v.operator.ForModel(v.ctx, "a-hidden"); err != nil {
		t.Errorf("nodes run a model that no command finds: %v", err)
	} else {
		v.wantKeyAndRevocation(added, key.ID())
	}
}

// addSpoiltModel has one operator revoke the other in a model of its own making, which comes first in any order.
func (v *victim) addSpoiltModel() {
	spoilt := v.addModel(v.newModel("a-spoilt", nil))
	honest := &round.Revocation{Role: "operator", Name: v.operator.Credentials().Self().Name}
	liar := v.member("operator", "mallory").ForModel("a-spoilt")
	must.Get(spoilt.Conn("node-1").Order(v.ctx, liar, policy.Instruction{Revoke: honest}))
}

func TestOneOperatorCannotKeepAModelOnItsOldKeyBySpoilingAnother(t *testing.T) {
	v := newVictim(t, nil)
	v.addSpoiltModel()
	cards := v.addModel(v.newModel("cards", nil))

	file, key := v.newKey(nil)
	v.wantOutput("publish "+file, v.OperatorKit(), "model a-spoilt still has the old key")
	v.wantOutput("revoke --wait 0 --serial "+leakedCertificate.Serial, v.OperatorKit(), "model a-spoilt has yet to revoke")
	v.wantKeyAndRevocation(cards, key.ID())
}

// After an expulsion the key waits for the open rounds, but not for one in a model that refuses the operator.
func TestOneOperatorCannotHoldUpTheKeyAfterAnExpulsionBySpoilingAModel(t *testing.T) {
	v := newVictim(t, nil)
	v.addSpoiltModel()
	cards := v.addModel(v.newModel("cards", nil))
	must.Do(v.submitTo("cards", 0, 1))
	v.wantOutput("revoke --wait 0 --bank bank-0004", v.OperatorKit(), "model a-spoilt has yet to revoke")
	must.Do(v.dealer().Forget("bank-0004"))

	file, key := v.newKey(nil)
	v.wantOutput("publish --wait 0s "+file, v.OperatorKit(), "waits for round 1 of model cards")
	must.Do(v.submitTo("cards", 1, 1))
	must.Do(v.submitTo("cards", 2, 1))
	v.wantOutput("publish --wait 10m "+file, v.OperatorKit(), "model a-spoilt still has the old key")
	if has := must.Get(operate.NewestShape(v.ctx, cards)).BaseKey; has != key.ID() {
		t.Errorf("model cards goes on under key %s, which the expelled bank has", has)
	}
	must.Get(cards.Await(v.ctx, 1, time.Hour))
}

// An operator repeats only the orders that came after the backup, and banks forget the rounds that it lacks.
func TestOneNodeCannotLeaveOrdersRoundsOrModelsOutOfABackup(t *testing.T) {
	v := newVictim(t, nil)
	cards := v.addModel(v.newModel("cards", nil))
	v.play(1)
	beforeRound := must.Get(operate.Snapshot(v.ctx, v.operator))
	v.play(2)
	beforeOrder := must.Get(operate.Snapshot(v.ctx, v.operator))
	must.Get(operate.Revoke(v.ctx, v.operator, round.Revocation{Role: "bank", Name: "bank-0004"}))
	withoutModels := must.Get(operate.Snapshot(v.ctx, v.operator))
	beforeRound.Orders, withoutModels.Models = withoutModels.Orders, nil

	k, orders := must.Get(kit.Open(v.OperatorKit())), len(must.Get(v.operator.Orders(v.ctx)))
	for lie, ledger := range map[string]*policy.Snapshot{
		"a round": beforeRound, "a revocation": beforeOrder, "a model": withoutModels,
	} {
		liar := v.standIn(0, v.OperatorKit(), func(w http.ResponseWriter, r *http.Request) bool {
			return r.URL.RequestURI() == "/v1/ledger" && json.NewEncoder(w).Encode(ledger) == nil
		})
		dir := t.TempDir()
		index := must.Get(backup.From(v.operatorAskingFirst(liar)).Backup(v.ctx, dir))
		if index.Last != 2 || len(index.Orders) != orders {
			t.Errorf("a node hid %s, and the backup ends with round %d and order %d", lie, index.Last, len(index.Orders))
		}
		added, err := backup.OpenModel(dir, k, "cards")
		if err != nil || len(added.Orders) != len(must.Get(cards.Orders(v.ctx))) {
			t.Errorf("a node hid %s, and the backup lacks the added model's orders (%v)", lie, err)
		}
	}
}
