// Package plan derives a federation's CKKS parameters from what it needs: the
// size of its model, the bound on its values, the error it tolerates and the
// sum of its weight caps. A sum that overflows cannot be detected afterwards,
// so the planner refuses whatever could overflow.
package plan

import (
	"fmt"
	"math"
	"math/big"

	"github.com/sealedsum/sealedsum/internal/residue"
)

// Profile names a way to encrypt.
type Profile string

const (
	// Standard is public-key CKKS with 4,096 slots: 40 bytes a parameter.
	Standard Profile = "standard"
	// Compact is secret-key CKKS with seeded masks and the smallest modulus that fits.
	Compact Profile = "compact"
)

// DefaultTolerance stands in for a Tolerance of zero.
const DefaultTolerance = 1e-3

const (
	// coarsest is the largest error relative to the bound, whatever the
	// tolerance, so that a federation with small values gets finer precision.
	coarsest = 1.0 / 8000
	// budgetShare is how much of the tolerance a plan may use. The rest is slack.
	budgetShare = 0.95
	// margin is the room above the bound that keeps noise from wrapping around.
	margin = 1 + 1.0/1024

	minBound, maxBound = 1e-12, 1e12

	standardDegree    = 8192
	standardPrimeBits = 40
	compactDegree     = 4096
	// compactMinPrimeBits keeps the prime so close to a power of two, in
	// proportion, that masks can be expanded without rejection.
	compactMinPrimeBits = 36
)

// Request is what a federation needs.
type Request struct {
	Profile    Profile `json:"profile"`
	Parameters int     `json:"parameters"`
	// Bound is the largest magnitude of any value.
	Bound float64 `json:"bound"`
	// Tolerance is the largest error allowed in any averaged value.
	Tolerance float64 `json:"tolerance"`
	// TotalWeight is the sum of the roster's weight caps.
	TotalWeight uint64 `json:"total_weight"`
}

// Plan is a set of parameters that meets a Request.
type Plan struct {
	Request
	Residue residue.Literal `json:"residue"`
	// ValuesPerCiphertext does not count the marker.
	ValuesPerCiphertext int `json:"values_per_ciphertext"`
	// Scale is what a value is multiplied by to become a whole number.
	Scale float64 `json:"scale"`
	// Grid is the power of two to whose multiples decrypted values are rounded.
	Grid float64 `json:"grid"`
	// ErrorBound holds for every decrypted value, with any banks and any total
	// weight up to Residue.MaxWeight, except in fewer than 2^-40 of rounds.
	ErrorBound float64 `json:"error_bound"`
}

// New returns the smallest plan that meets req, or explains why there is none.
func New(req Request) (Plan, error) {
	if req.Tolerance == 0 {
		req.Tolerance = DefaultTolerance
	}
	if err := req.check(); err != nil {
		return Plan{}, err
	}
	target := min(req.Tolerance, req.Bound*coarsest)
	p := Plan{Request: req, Grid: math.Exp2(math.Floor(math.Log2(target / 2)))}
	budget := target * budgetShare
	if p.outputError() > budget*0.8 {
		return Plan{}, fmt.Errorf("float32 cannot hold values up to %g to within %g: lower the bound or raise the tolerance", req.Bound, req.Tolerance)
	}
	if req.Profile == Standard {
		p.shapeStandard(budget)
	} else {
		p.shapeCompact(budget)
	}
	if p.Residue.MaxWeight < req.TotalWeight {
		return Plan{}, fmt.Errorf("the %s profile takes a total weight of at most %d at a bound of %g and a tolerance of %g, not %d: "+
			"divide the weight caps by a common factor, lower the bound or raise the tolerance",
			req.Profile, p.Residue.MaxWeight, req.Bound, req.Tolerance, req.TotalWeight)
	}
	p.Residue.Ciphertexts = (req.Parameters-1)/p.ValuesPerCiphertext + 1
	if !p.chooseWidths(budget) {
		return Plan{}, fmt.Errorf("no download format reaches a tolerance of %g at a bound of %g: lower the bound or raise the tolerance", req.Tolerance, req.Bound)
	}
	if err := p.Check(); err != nil {
		return Plan{}, err
	}
	return p, nil
}

func (req Request) check() error {
	switch {
	case req.Profile != Standard && req.Profile != Compact:
		return fmt.Errorf("unknown profile %q: choose %q or %q", req.Profile, Standard, Compact)
	case req.Parameters < 1:
		return fmt.Errorf("a model needs at least one parameter, not %d", req.Parameters)
	case !(req.Bound >= minBound && req.Bound <= maxBound):
		return fmt.Errorf("the bound must be from %g to %g, not %g", minBound, maxBound, req.Bound)
	case !(req.Tolerance > 0) || math.IsInf(req.Tolerance, 0):
		return fmt.Errorf("the tolerance must be a positive number, not %g", req.Tolerance)
	case req.TotalWeight < 1:
		return fmt.Errorf("the total weight must be at least 1: give the sum of the banks' weight caps")
	}
	return nil
}

// shapeStandard fixes everything but the download. The modulus is given, so
// what it has to spare goes into precision and headroom.
func (p *Plan) shapeStandard(budget float64) {
	p.Residue = residue.Literal{Degree: standardDegree, Primes: primesBelow(standardPrimeBits, standardDegree, 2)}
	p.ValuesPerCiphertext = standardDegree/2 - 1
	p.Scale = p.slotTail(freshSlotVariance(standardDegree), 0) / (budget / 16)
	p.Residue.FullWeight = p.fullWeight()
	p.Residue.MaxWeight = min(p.Residue.FullWeight/16, p.Residue.Primes[1]-1)
}

// shapeCompact fixes everything but the download, with the smallest prime that
// holds the total weight, or else the largest there is.
func (p *Plan) shapeCompact(budget float64) {
	p.ValuesPerCiphertext = compactDegree - 1
	p.Scale = (NoiseBound + 0.5) / ((budget - p.outputError()) / 2)
	for width := compactMinPrimeBits; width <= residue.MaxPrimeBits && p.Residue.MaxWeight < p.TotalWeight; width++ {
		p.Residue = residue.Literal{Degree: compactDegree, Primes: primesBelow(width, compactDegree, 1), Seeded: true}
		p.Residue.FullWeight = p.fullWeight()
		p.Residue.MaxWeight = p.Residue.FullWeight
	}
}

// chooseWidths picks the smallest download whose error is within budget.
func (p *Plan) chooseWidths(budget float64) bool {
	best, trial := math.MaxInt, *p
	for body := 1; body <= residue.MaxShrunkBits; body++ {
		for mask := body; mask <= residue.MaxShrunkBits; mask++ {
			trial.Residue.BodyBits, trial.Residue.MaskBits = body, mask
			trial.ErrorBound = trial.errorBound()
			size := body + mask
			if trial.ErrorBound <= budget && (size < best || size == best && trial.ErrorBound < p.ErrorBound) {
				best, *p = size, trial
			}
		}
	}
	return best < math.MaxInt
}

// Modulus is the product of the primes.
func (p Plan) Modulus() float64 {
	modulus := 1.0
	for _, q := range p.Residue.Primes {
		modulus *= float64(q)
	}
	return modulus
}

// fullWeight is the total weight at which the sum's coefficients fill the modulus.
func (p Plan) fullWeight() uint64 {
	return uint64(min(p.Modulus()/(2*p.Bound*margin*p.Scale), 1<<62))
}

// primesBelow returns the count largest primes of the given width that support
// a negacyclic transform of the given degree.
func primesBelow(width, degree, count int) []uint64 {
	var primes []uint64
	step := 2 * uint64(degree)
	for q := uint64(1)<<width - step + 1; len(primes) < count; q -= step {
		if new(big.Int).SetUint64(q).ProbablyPrime(0) {
			primes = append(primes, q)
		}
	}
	return primes
}
