package plan

import (
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func summedRequest(banks uint64) Request {
	return Request{Profile: Compact, Summed: true, Parameters: 5_000_000, TotalWeight: banks}
}

// docs/statistics.md has this table.
func TestTheLargestValueOfASum(t *testing.T) {
	for banks, bound := range map[uint64]float64{
		3: 1 << 39, 10: 1 << 39, 300: 1 << 34, 1000: 1 << 33, 10_000: 1 << 28, mostSummedBanks: leastSumBound,
	} {
		p := must.Get(New(summedRequest(banks)))
		if p.Bound != bound || p.Residue.MaxWeight < 2*banks || p.ErrorBound >= 0.5 {
			t.Errorf("%d banks get a bound of %g, room for %d, and an error of %g",
				banks, p.Bound, p.Residue.MaxWeight, p.ErrorBound)
		}
	}
}

func TestWhatCannotBeSummedIsRefused(t *testing.T) {
	for want, change := range map[string]func(*Request){
		"only in the compact profile": func(r *Request) { r.Profile = Standard },
		"no norm limit":               func(r *Request) { r.NormLimit, r.LargestCap = 1, 1 },
		"at most 100000 banks":        func(r *Request) { r.TotalWeight = mostSummedBanks + 1 },
	} {
		req := summedRequest(300)
		change(&req)
		if _, err := New(req); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

// A bank accepts any summed plan that passes Check, on the word of one operator.
func TestASummedPlanThatIsNotExactIsRefused(t *testing.T) {
	for name, change := range map[string]func(*Plan){
		"a total could wrap around": func(p *Plan) { p.Bound *= 2 },
		"too many banks":            func(p *Plan) { p.Residue.MaxWeight, p.Residue.FullWeight = 2000, 2000 },
		"too narrow a download":     func(p *Plan) { p.Residue.BodyBits-- },
		"too narrow an upload":      func(p *Plan) { p.Residue.Primes = primesBelow(48, 2, 1) },
		"a coarser tolerance":       func(p *Plan) { p.Residue.BodyBits, p.Tolerance, p.ErrorBound = 40, 100, 100 },
		"a scale that rounds":       func(p *Plan) { p.Scale, p.ErrorBound = p.Scale-0.5, 0.49 },
		"weights above 1":           func(p *Plan) { p.Residue.MaxCap = 0 },
		"a bound that probes banks": func(p *Plan) { p.Bound = 1 << 20 },
	} {
		p := must.Get(New(summedRequest(300)))
		change(&p)
		if p.Check() == nil {
			t.Errorf("accepted: %s", name)
		}
	}
}
