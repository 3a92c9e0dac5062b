package plan

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

func equalBanks(banks int, least uint64) residue.Roster {
	return slices.Repeat(residue.Roster{{Least: least, Cap: 1_000_000}}, banks)
}

func differences(roster residue.Roster, quorum int) Request {
	return Request{Profile: Compact, Differences: true}.ForLayout(model.Flat(5_000_000)).ForRoster(roster, quorum)
}

func TestWidthsOfDifferences(t *testing.T) {
	var zipf residue.Roster
	for i := range 300 {
		limit := uint64(1e7 / math.Pow(float64(i+1), 1.2))
		zipf = append(zipf, residue.WeightRange{Least: (limit + 3) / 4, Cap: limit})
	}
	for _, c := range []struct {
		roster           residue.Roster
		quorum, bits, up int
		bound            float64
	}{
		{equalBanks(4, 250_000), 3, 0, 16, 0}, {equalBanks(4, 250_000), 3, 8, 8, 0.0005},
		{equalBanks(8, 250_000), 6, 0, 16, 0}, {equalBanks(10_000, 1_000_000), 8000, 0, 19, 0},
		{zipf, 240, 0, 21, 0}, {zipf, 240, 0, 20, 0.4},
	} {
		req := differences(c.roster, c.quorum)
		req.Bits, req.Bound = c.bits, c.bound
		p := must.Get(New(req))
		params, up := must.Get(residue.New(p.Residue)), bits.Len64(p.Residue.Primes[0])
		t.Logf("%d bytes up, %d down: %+v", params.WholeUpdateBytes(), params.WholeAggregateBytes(), p)
		if up != c.up || p.Residue.BodyBits > up || p.ResultError() > 1e-3 || p.Residue.LowBitsFor(0) != 0 {
			t.Errorf("want %d bits at most, no low bits, and an error within 1e-3", c.up)
		}
		must.Do(p.Residue.CheckRoster(c.roster, c.quorum))
		crowd := slices.Repeat(residue.Roster{{Cap: 1}}, p.Residue.MaxBanks+1)
		if err := p.Residue.CheckRoster(crowd, len(crowd)+1); err == nil {
			t.Error("a roster was accepted whose noise could overflow")
		}
		if p.Residue.CheckSum(1, p.Residue.LightWeight-1) == nil ||
			p.Residue.CheckSum(2*c.quorum, 2*p.Residue.LightWeight-1) == nil {
			t.Error("a sum was accepted that is too light for the tolerance")
		}
	}
}

func TestRefusalsOfDifferences(t *testing.T) {
	for want, change := range map[string]func(*Request){
		"cannot be screened":   func(r *Request) { r.NormLimit = 100 },
		"compact profile":      func(r *Request) { r.Profile = Standard },
		"summed exactly":       func(r *Request) { r.Summed = true },
		"8 to 28 bits":         func(r *Request) { r.Bits = 7 },
		"14 bits would do":     func(r *Request) { r.Bits = 8 },
		"least weights":        func(r *Request) { r.QuorumWeight = 3 },
		"needs an outer rate":  func(r *Request) { r.OuterMomentum = 0.9 },
		"below 1":              func(r *Request) { r.OuterRate, r.OuterMomentum = 0.7, 1 },
		"only for a model of ": func(r *Request) { r.Differences, r.Bound, r.Bits = false, 8, 16 },
	} {
		req := differences(equalBanks(4, 250_000), 3)
		change(&req)
		_, err := New(req)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		} else if _, advice, has := strings.Cut(err.Error(), "or else a step bound of "); has {
			req.Bound = must.Get(strconv.ParseFloat(advice, 64))
			must.Get(New(req))
		}
	}
}

func TestAForgedPlanOfDifferencesIsRefused(t *testing.T) {
	for name, change := range map[string]func(*Plan){
		"overflows":          func(p *Plan) { p.Scale *= 1.0001 },
		"coarse":             func(p *Plan) { p.Scale /= 4; p.ErrorBound *= 4 },
		"hides its error":    func(p *Plan) { p.ErrorBound /= 2 },
		"takes a crowd":      func(p *Plan) { p.Residue.MaxBanks = mostBanks },
		"weak flags":         func(p *Plan) { p.HalfError = false },
		"values in flags":    func(p *Plan) { p.ValuesPerCiphertext++ },
		"has a gain":         func(p *Plan) { p.Residue.Differences = false },
		"shows the key":      func(p *Plan) { p.Residue.BodyBits = 30 },
		"refuses its quorum": func(p *Plan) { p.Residue.LightWeight *= 4 },
	} {
		p := must.Get(New(differences(equalBanks(4, 250_000), 3)))
		change(&p)
		if p.Check() == nil {
			t.Errorf("%s: the plan passed", name)
		}
	}
}

func TestTheStepBoundThatWouldHaveDone(t *testing.T) {
	for move, want := range map[float32]float64{0.5: 0.5, -0.501: 0.51, 0.996: 1, 1.01: 1.1, 3.21e-4: 3.3e-4, 0.1: 0.1} {
		if got := StepBoundFor(move); got != want {
			t.Errorf("a move of %v needs %v, not %v", move, want, got)
		}
	}
}

// Every round that a roster allows must be within its plan, and keep the tolerance.
func TestEveryQuorumOfDifferencesKeepsTheTolerance(t *testing.T) {
	random, planned := rand.New(rand.NewPCG(3, 4)), 0
	for range 300 {
		roster := make(residue.Roster, 1+random.IntN(1<<random.IntN(9)))
		for i, top := 0, uint64(1)<<random.IntN(55); i < len(roster); i++ {
			limit := 1 + random.Uint64N(top)
			roster[i] = residue.WeightRange{Least: limit >> random.IntN(4), Cap: limit}
		}
		req := differences(roster, 1+random.IntN(len(roster)))
		req.Bound, req.HalfError = math.Pow(10, 8*random.Float64()-6), random.IntN(2) == 0
		req.Bits = random.IntN(2) * (leastBits + random.IntN(mostBits-leastBits+1))
		p, err := New(req)
		if err != nil {
			if !strings.Contains(err.Error(), "cannot keep a tolerance") {
				t.Fatalf("%+v: %v", req, err)
			}
			continue
		}
		planned++
		must.Do(p.Residue.CheckRoster(roster, req.Quorum))
		for banks := req.Quorum; banks <= len(roster); banks++ {
			weight := roster.Lightest(banks)
			must.Do(p.Residue.CheckSum(banks, weight))
			if worst := float64(p.NoiseLimit(banks)) * p.StepUnit(weight); worst > p.ErrorBound {
				t.Fatalf("%+v: %d banks could err by %g", p, banks, worst)
			}
		}
	}
	if planned < 200 {
		t.Errorf("only %d of 300 requests were planned", planned)
	}
}
