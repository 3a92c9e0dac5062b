package plan

import (
	"encoding/json"
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

func mustPlan(t *testing.T, req Request) (Plan, *residue.Params) {
	t.Helper()
	p, err := New(req)
	if err != nil {
		t.Fatalf("%+v: %v", req, err)
	}
	params, err := residue.New(p.Residue)
	if err != nil {
		t.Fatal(err)
	}
	return p, params
}

func TestSizesForFiveMillion(t *testing.T) {
	for profile, limits := range map[Profile][2]int{Standard: {200e6, 201e6}, Compact: {20e6, 30e6}} {
		_, params := mustPlan(t, Request{Profile: profile, Parameters: 5e6, Bound: 8, TotalWeight: 1 << 32})
		if size := params.Ciphertexts() * params.UploadBytes(); size < limits[0] || size > limits[1] {
			t.Errorf("%s: an update takes %d bytes, want %d to %d", profile, size, limits[0], limits[1])
		}
	}
}

func TestDownloadsForFiveMillion(t *testing.T) {
	for profile, limit := range map[Profile]int{Standard: 35e6, Compact: 12e6} {
		_, params := mustPlan(t, Request{Profile: profile, Parameters: 5e6, Bound: 8, TotalWeight: 1 << 32})
		if size := params.Ciphertexts() * params.ShrunkBytes(); size > limit {
			t.Errorf("%s: an aggregate takes %d bytes, want at most %d", profile, size, limit)
		}
	}
}

func TestEverySensibleRequestIsMet(t *testing.T) {
	for _, profile := range []Profile{Standard, Compact} {
		for _, parameters := range []int{1, 100_000, 100_000_000} {
			for _, bound := range []float64{0.01, 8, 4000} {
				for _, weight := range []uint64{1, 50_000_000} {
					req := Request{Profile: profile, Parameters: parameters, Bound: bound, TotalWeight: weight}
					p, params := mustPlan(t, req)
					if params.MaxWeight() < weight || p.ErrorBound > min(0.95e-3, bound/8000) {
						t.Errorf("%+v: weight %d, error %g", req, params.MaxWeight(), p.ErrorBound)
					}
				}
			}
		}
	}
}

func TestRefusalsExplain(t *testing.T) {
	for want, req := range map[string]Request{
		"unknown profile":        {"tiny", 1, 8, 0, 1},
		"at least one parameter": {Compact, 0, 8, 0, 1},
		"the bound must":         {Compact, 1, math.NaN(), 0, 1},
		"the tolerance must":     {Compact, 1, 8, -1, 1},
		"the total weight must":  {Compact, 1, 8, 0, 0},
		"float32 cannot":         {Compact, 1, 1e6, 0, 1},
		"compact profile takes":  {Compact, 1, 8, 0, 1 << 50},
		"standard profile takes": {Standard, 1, 8, 0, math.MaxUint64},
		"ciphertexts, want 1 to": {Compact, math.MaxInt, 8, 0, 1},
	} {
		if _, err := New(req); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want %q", req, err, want)
		}
	}
}

func TestCheckRefusesAlteredPlans(t *testing.T) {
	for name, change := range map[string]func(*Plan){
		"insecure":     func(p *Plan) { p.Residue.Degree /= 4; p.ValuesPerCiphertext /= 4 },
		"overflow":     func(p *Plan) { p.Residue.FullWeight *= 2 },
		"larger bound": func(p *Plan) { p.Bound *= 2 },
		"more weight":  func(p *Plan) { p.TotalWeight = p.Residue.MaxWeight + 1 },
		"no rounding":  func(p *Plan) { p.Grid /= 1024 },
		"narrow":       func(p *Plan) { p.Residue.BodyBits-- },
		"short":        func(p *Plan) { p.Parameters *= 2 },
		"no scale":     func(p *Plan) { p.Scale = 0 },
	} {
		for _, profile := range []Profile{Standard, Compact} {
			p, _ := mustPlan(t, Request{Profile: profile, Parameters: 1e6, Bound: 8, TotalWeight: 1e6})
			if change(&p); p.Check() == nil {
				t.Errorf("%s, %s: accepted", profile, name)
			}
		}
	}
}

func TestPlanSurvivesJSON(t *testing.T) {
	p, _ := mustPlan(t, Request{Profile: Standard, Parameters: 1e6, Bound: 0.1, TotalWeight: 1e6})
	text, err := json.Marshal(p)
	if err != nil {
		t.Fatal(err)
	}
	var back Plan
	if err := json.Unmarshal(text, &back); err != nil || !reflect.DeepEqual(back, p) {
		t.Errorf("%s came back as %+v, %v", text, back, err)
	}
}
