package liar

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// newModel is an honest request for a model like the first, with a change to its plan.
func (v *victim) newModel(name string, change func(*plan.Request)) *policy.NewModel {
	request, ledger := v.operator.Federation().Plan, must.Get(operate.Snapshot(v.ctx, v.operator))
	if change != nil {
		change(&request)
	}
	shape := policy.Shape{
		Layout: model.Flat(request.Parameters), Plan: must.Get(plan.New(request)), BaseKey: ledger.Settings.Key.ID,
	}
	return &policy.NewModel{Name: name, Shape: shape, Terms: ledger.Terms}
}

// addModel returns once every node serves the model's first round, since an attack may call any one of them.
func (v *victim) addModel(m *policy.NewModel) *remote.Cluster {
	must.Get(operate.Order(v.ctx, v.operator, policy.Instruction{AddModel: m}))
	added := must.Get(v.operator.ForModel(v.ctx, m.Name))
	for _, node := range v.Nodes() {
		for {
			status, err := added.Conn(round.NodeName(node.Name)).Status(v.ctx)
			if err == nil && status.OpenRound != 0 {
				break
			}
			if !clock.Sleep(v.ctx, timing.Retry) {
				v.t.Fatalf("%s has no open round of model %s: %v", node.Name, m.Name, err)
			}
		}
	}
	return added
}

func (v *victim) submitTo(name string, bank int, n uint64) error {
	b := must.Get(client.Open(v.BankKit(bank), client.Options{Model: name, Patience: clustertest.Patience}))
	defer b.Close()
	_, err := b.Submit(v.ctx, n, 1, make([]float32, b.Parameters()))
	return err
}

func TestOneOperatorCannotWeakenAnythingThroughAModel(t *testing.T) {
	v := newVictim(t, nil)
	// Nodes refuse weaker terms, and a plan that does not keep its own promises.
	for name, attack := range map[string]struct {
		change func(*policy.NewModel)
		code   refusal.Code
	}{
		"terms":    {func(m *policy.NewModel) { m.Terms.Quorum = 2 }, refusal.Terms},
		"quorum":   {func(m *policy.NewModel) { m.Settings.Quorum = new(1) }, refusal.Terms},
		"insecure": {func(m *policy.NewModel) { m.Shape.Plan.Residue.Degree = 1024 }, refusal.BadRequest},
		"coarse":   {func(m *policy.NewModel) { m.Shape.Plan.Scale /= 1000 }, refusal.BadRequest},
		"overflow": {func(m *policy.NewModel) { m.Shape.Plan.Scale *= 1000 }, refusal.BadRequest},
	} {
		m := v.newModel(name, nil)
		attack.change(m)
		_, err := operate.Order(v.ctx, v.operator, policy.Instruction{AddModel: m})
		v.want(name, err, attack.code, "")
	}
	// Banks refuse a sound plan that is not what they agreed to.
	for name, change := range map[string]func(*plan.Request){
		"bound":     func(r *plan.Request) { r.Bound *= 2 },
		"tolerance": func(r *plan.Request) { r.Tolerance *= 10 },
		"profile":   func(r *plan.Request) { r.Profile = plan.Standard },
	} {
		v.addModel(v.newModel(name, change))
		v.want(name, v.submitTo(name, 0, 1), refusal.Terms, name)
	}
	// A new shape is held to the same, and a model's quorum to its terms.
	added := v.addModel(v.newModel("honest", nil))
	_, err := operate.Amend(v.ctx, added, policy.Amendment{Quorum: new(2)})
	v.want("a lower quorum", err, refusal.Terms, "")
	must.Get(operate.Order(v.ctx, v.operator, policy.Instruction{
		Reshape: &v.newModel("", func(r *plan.Request) { r.Tolerance *= 10 }).Shape,
	}))
	v.play(1)
	v.want("a coarser shape", v.submit(0, 2, 1), refusal.Terms, "tolerance")
}

func TestNothingSignedForOneModelCountsInAnother(t *testing.T) {
	v := newVictim(t, nil)
	one, other := v.addModel(v.newModel("one", nil)), v.addModel(v.newModel("other", nil))
	for bank := range 4 {
		must.Do(v.submitTo("one", bank, 1))
	}
	manifest := must.Get(one.Await(v.ctx, 1, clustertest.Patience)).Manifest
	must.Get(manifest.CheckVouchers(one.Credentials(), nil, manifest.OpenedAt))
	for _, elsewhere := range []*remote.Cluster{v.operator, other} {
		if _, err := manifest.CheckVouchers(elsewhere.Credentials(), nil, manifest.OpenedAt); err == nil {
			t.Errorf("the vouchers of one model pass in model %q", elsewhere.Model())
		}
	}
	must.Get(operate.Amend(v.ctx, one, policy.Amendment{RetainRounds: new(3)}))
	order := must.Get(one.Orders(v.ctx))[0]
	for _, elsewhere := range []*remote.Cluster{v.operator, other} {
		err := elsewhere.Conn("node-1").Call(v.ctx, "POST", "/v1/orders", order, nil)
		v.want("another model's order", err, refusal.BadRequest, "does not match")
	}
	// Nor do two models with the same plan share a key.
	if keys := [2]round.KeyID{manifest.Key.ID, must.Get(other.Round(v.ctx, 1)).Key.ID}; keys[0] == keys[1] {
		t.Errorf("both models have key %s", keys[0])
	}
}

func TestOneOperatorCannotMakeBanksClipTheirModelAway(t *testing.T) {
	v := newVictim(t, nil)
	dealt := v.operator.Federation().Plan.Bound
	reshape := func(bound float64) {
		shape := v.newModel("", func(r *plan.Request) { r.Bound = bound }).Shape
		must.Get(operate.Order(v.ctx, v.operator, policy.Instruction{Reshape: &shape}))
	}
	wantBound := func(want float64) {
		t.Helper()
		bank := v.bank(0)
		must.Get(bank.Refresh(v.ctx))
		if bank.Bound() != want {
			t.Errorf("the bank would clip to %g, want %g", bank.Bound(), want)
		}
	}
	reshape(1e-6)
	wantBound(dealt)
	v.play(1)
	v.want("a tiny bound", v.submitTo("", 0, 2), refusal.Terms, "bound")

	// A consent counts once. After it, the operator cannot go back to the bound before.
	v.wantOutput("model accept default --bound 16", v.BankKit(0), "accepted")
	reshape(16)
	wantBound(16)
	reshape(dealt)
	wantBound(16)
	must.Get(v.bank(0).Fetch(v.ctx, 1, clustertest.Patience))
}

// rosterDenier has one node say that a bank is not on an added model's roster, while the others are away.
type rosterDenier struct {
	http.RoundTripper
	liarURL string
	hasLied *atomic.Bool
}

func (d rosterDenier) RoundTrip(r *http.Request) (*http.Response, error) {
	isLiar := strings.HasPrefix(r.URL.String(), d.liarURL+"/")
	if !strings.HasPrefix(r.URL.Path, api.ModelsPath) || isLiar && r.Method == http.MethodGet {
		return d.RoundTripper.RoundTrip(r)
	}
	problem, answer := api.ProblemOf(refusal.New(refusal.Unavailable, "it is away")), httptest.NewRecorder()
	if isLiar {
		problem = api.ProblemOf(refusal.New(refusal.BadRequest, "that bank is not enrolled"))
		d.hasLied.Store(true)
	}
	answer.Header().Set("Content-Type", "application/problem+json")
	answer.WriteHeader(problem.Status)
	must.Do(json.NewEncoder(answer).Encode(problem))
	return answer.Result(), nil
}

func TestOneNodeCannotMakeARevocationSkipAModel(t *testing.T) {
	v := newVictim(t, nil)
	v.addModel(v.newModel("added", nil))
	var hasLied atomic.Bool
	operator := remote.New(must.Get(kit.Open(v.OperatorKit())), func(next http.RoundTripper) http.RoundTripper {
		return rosterDenier{next, v.Nodes()[0].URL, &hasLied}
	})
	operator.Patience = 2 * time.Second
	var err error
	for !hasLied.Load() && v.ctx.Err() == nil { // On a slow machine, that patience may not even last for the first model.
		_, err = operate.Revoke(v.ctx, operator, round.Revocation{Role: "bank", Name: "bank-0001"})
	}
	v.want("the revocation", err, refusal.Unavailable, "model added has yet to revoke")
}
