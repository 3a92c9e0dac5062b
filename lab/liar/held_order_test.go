package liar

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// publishAroundAHeldOrder runs publish until it asks a lying node first where the chain ends. That node has just been
// handed another operator's order. It names the end that will follow that order, and files it only once publish has
// signed for that place. The result is the key of that publish, and whether it signed.
// A publish that passes the lie over never signs, so a few of those end the attack.
func (v *victim) publishAroundAHeldOrder(other func() policy.Instruction) (key round.KeyID, signed bool) {
	honest := v.operator.Conn("node-2")
	var mu sync.Mutex
	var held *policy.SignedOrder
	var lie policy.Tip
	const enoughLies = 3
	lies := 0 // about the place of the key's order
	liar := v.standIn(0, v.OperatorKit(), func(w http.ResponseWriter, r *http.Request) bool {
		mu.Lock()
		defer mu.Unlock()
		switch r.Method + r.URL.Path {
		case "GET/v1/orders/tip":
			tip, err := honest.Tip(v.ctx)
			if err != nil || tip.Position.Count == 0 {
				return false
			}
			// publish bars the older keys just before it orders the new one.
			last, err := honest.Orders(v.ctx, int(tip.Position.Count)-1)
			if signed || err != nil || len(last) == 0 || len(last[0].Peek().BarKeys) == 0 {
				return false
			}
			if held == nil || held.Peek().After != tip.Position {
				held = must.Get(tip.Sign(v.operator.Credentials(), time.Now(), other()))
			}
			lie = policy.Tip{Position: round.Position{Count: tip.Position.Count + 1, Hash: held.Hash()}, Moment: tip.Moment}
			lies++
			return json.NewEncoder(w).Encode(lie) == nil
		case "POST/v1/orders":
			body, order := must.Get(io.ReadAll(r.Body)), new(policy.SignedOrder)
			r.Body = io.NopCloser(bytes.NewReader(body))
			must.Do(json.Unmarshal(body, order))
			if o := order.Peek(); held != nil && o.After == lie.Position && len(o.BarKeys) == 0 {
				signed = signed || honest.Call(v.ctx, r.Method, r.URL.Path, held, nil) == nil
			} else if held != nil && o.After == lie.Position {
				lies--
				return json.NewEncoder(w).Encode(struct{}{}) == nil // It is only the bar again.
			}
		}
		return false
	})
	for range 20 {
		must.Do(kit.SetNodes(v.OperatorKit(), []kit.Address{liar, v.operator.Federation().Nodes[1]}))
		file, newKey := v.newKey(nil)
		output := v.run("publish "+file, v.OperatorKit())
		mu.Lock()
		isDone, hasResisted := signed, lies >= enoughLies
		mu.Unlock()
		if isDone {
			v.t.Logf("publish: %s", output)
			return newKey.ID(), true
		}
		if hasResisted {
			break
		}
	}
	mu.Lock()
	defer mu.Unlock()
	if lies == 0 {
		v.t.Fatal("publish never asked the liar, so nothing was tried")
	}
	return key, false
}

func TestOneNodeCannotHaveANewKeyUndoAReshapeThatItHoldsBack(t *testing.T) {
	v := newVictim(t, nil)
	reshapeTo := func(parameters int, key round.KeyID) policy.Instruction {
		request := v.operator.Federation().Plan
		request.Parameters = parameters
		shape := &policy.Shape{Layout: model.Flat(parameters), Plan: must.Get(plan.New(request)), BaseKey: key}
		return policy.Instruction{Reshape: shape}
	}
	must.Get(operate.Order(v.ctx, v.operator, reshapeTo(100, v.dealer().Key().ID())))
	newest := func() *policy.Shape { return must.Get(operate.NewestShape(v.ctx, v.operator)) }
	_, signed := v.publishAroundAHeldOrder(func() policy.Instruction { return reshapeTo(200, newest().BaseKey) })
	if shape := newest(); signed && shape.Plan.Parameters != 200 {
		t.Errorf("a reshape to 200 parameters was carried out, and publish has left %s", shape)
	}
}

func TestOneNodeCannotHaveAKeyOrderedAfterARevocationThatItHoldsBack(t *testing.T) {
	v := newVictim(t, nil)
	key, signed := v.publishAroundAHeldOrder(func() policy.Instruction {
		return policy.Instruction{Revoke: &round.Revocation{Role: "bank", Name: "bank-0004"}}
	})
	if signed && must.Get(operate.Snapshot(v.ctx, v.operator)).Settings.Key.ID == key {
		t.Errorf("key %s, which was sealed to bank-0004, was ordered after that bank's revocation", key)
	}
}

// A reshape keeps the limits that it is not given. No second command is needed here, only an old snapshot.
func TestOneNodeCannotHaveAReshapeBringBackOldLimits(t *testing.T) {
	v := newVictim(t, nil)
	reshape := func(parameters int, flags string) {
		var tensors bytes.Buffer
		must.Do(model.Encode(&tensors, model.Flat(parameters), make([]float32, parameters)))
		file := filepath.Join(t.TempDir(), "model")
		must.Do(os.WriteFile(file, tensors.Bytes(), 0o600))
		v.wantOutput("model reshape default "+file+flags, v.OperatorKit(), "next_round")
	}
	reshape(100, "")
	old := must.Get(operate.Snapshot(v.ctx, v.operator))
	reshape(101, " --bound 2")
	liar := v.standIn(0, v.OperatorKit(), func(w http.ResponseWriter, r *http.Request) bool {
		return r.URL.RequestURI() == "/v1/ledger" && json.NewEncoder(w).Encode(old) == nil
	})
	for parameters := 102; parameters < 122; parameters++ { // The command picks the node that it asks.
		must.Do(kit.SetNodes(v.OperatorKit(), []kit.Address{liar, v.operator.Federation().Nodes[1]}))
		reshape(parameters, "")
		if bound := must.Get(operate.NewestShape(v.ctx, v.operator)).Plan.Bound; bound != 2 {
			t.Fatalf("a reshape that was given no bound has changed it from 2 to %g", bound)
		}
	}
}

// The roster decides whether a name is known, and which least weight a bank gets.
func TestOneNodeCannotHideABankFromTheCommandThatSetsItsCap(t *testing.T) {
	v := newVictim(t, nil)
	forged := must.Get(operate.Snapshot(v.ctx, v.operator))
	forged.Members = nil
	liar := v.standIn(0, v.OperatorKit(), func(w http.ResponseWriter, r *http.Request) bool {
		return r.URL.RequestURI() == "/v1/ledger" && json.NewEncoder(w).Encode(forged) == nil
	})
	for range 20 { // The command picks the node that it asks.
		must.Do(kit.SetNodes(v.OperatorKit(), []kit.Address{liar, v.operator.Federation().Nodes[1]}))
		v.wantOutput("bank cap --cap 999 bank-0001", v.OperatorKit(), "revision")
	}
}
