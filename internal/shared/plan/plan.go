// Package plan derives a federation's CKKS parameters from what it needs: the
// size of its model, the bound on its values, the error it tolerates and the
// sum of its weight caps. A sum that overflows cannot be detected afterwards,
// so the planner refuses whatever could overflow.
package plan

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/big"
	"math/bits"

	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

// Profile names a way to encrypt.
type Profile string

const (
	// Standard is public-key CKKS with 4,096 slots: 40 bytes a parameter.
	// Its ring ciphertexts travel in pairs, and a pair counts as one ciphertext.
	Standard Profile = "standard"
	// Compact is secret-key CKKS with seeded, shared masks and the smallest modulus that fits.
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
	minBodyBits        = 12 // fewer cannot reach the coarsest error

	standardDegree    = 8192
	standardPrimeBits = 40
	compactDegree     = 4096
	// compactDroppedBits makes the encryption noise small beside the rounding
	// of an upload, so that no uploaded bit is spent on noise.
	compactDroppedBits = 8
	// Up to compactMaxBodies share a mask, but a small model is still cut into
	// compactMinCiphertexts, so that little is padding.
	compactMaxBodies      = 16
	compactMinCiphertexts = 32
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
		// Dropped bits widen the prime, so the largest weights must do with fewer.
		for dropped := compactDroppedBits; dropped >= 0 && p.Residue.MaxWeight < req.TotalWeight; dropped-- {
			p.shapeCompact(budget, dropped)
		}
	}
	if p.ErrorBound == 0 {
		return Plan{}, fmt.Errorf("the %s profile cannot reach a tolerance of %g at a bound of %g: lower the bound or raise the tolerance",
			req.Profile, req.Tolerance, req.Bound)
	}
	if p.Residue.MaxWeight < req.TotalWeight {
		return Plan{}, fmt.Errorf("the %s profile takes a total weight of at most %d at a bound of %g and a tolerance of %g, not %d: "+
			"divide the weight caps by a common factor, lower the bound or raise the tolerance",
			req.Profile, p.Residue.MaxWeight, req.Bound, req.Tolerance, req.TotalWeight)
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
		return errors.New("the total weight must be at least 1: give the sum of the banks' weight caps")
	}
	return nil
}

// shapeStandard has a given modulus, which it spends on precision and headroom.
// It picks the smallest download whose error is within budget.
func (p *Plan) shapeStandard(budget float64) {
	p.setFormat(residue.Literal{Degree: standardDegree, Primes: primesBelow(standardPrimeBits, standardDegree, 2), Bodies: 1, Paired: true})
	p.Scale = p.slotTail(freshSlotVariance(standardDegree), 0) / (budget / 32)
	p.Residue.FullWeight = p.fullWeight()
	p.Residue.MaxWeight = min(p.Residue.FullWeight/32, p.Residue.Primes[1]-1)

	for trial := range p.downloads() {
		if trial.ErrorBound = trial.errorBound(); trial.ErrorBound <= budget && trial.gridHidesKey() && trial.beats(*p) {
			*p = trial
		}
	}
}

// shapeCompact shares the budget between the rounding of the upload and that of
// the download, so that the two together are as small as they can be. If no
// prime holds the total weight, it leaves the plan that holds the most.
func (p *Plan) shapeCompact(budget float64, dropped int) {
	bodies := max(1, min(p.Parameters/(compactDegree*compactMinCiphertexts), compactMaxBodies))
	p.setFormat(residue.Literal{Degree: compactDegree, Seeded: true, Bodies: bodies, DroppedBits: dropped})
	downloads := p.downloads()
	for width := compactMinPrimeBits; width <= residue.MaxPrimeBits; width++ {
		primes := primesBelow(width, compactDegree, 1)
		for trial := range downloads {
			// A gain fills at least half of the modulus. The hair of extra room is
			// for rounding the full weight down to a whole number.
			spare := budget - trial.compactDownloadError(4*trial.reach()*1.001)
			if spare <= 0 {
				continue
			}
			trial.Scale, trial.Residue.Primes = trial.compactUploadNoise()/spare, primes
			trial.Residue.FullWeight = trial.fullWeight()
			trial.Residue.MaxWeight = trial.Residue.FullWeight
			if trial.ErrorBound = trial.errorBound(); trial.ErrorBound <= budget && trial.gridHidesKey() && trial.beats(*p) {
				*p = trial
			}
		}
	}
}

func (p *Plan) setFormat(lit residue.Literal) {
	p.ValuesPerCiphertext = lit.Bodies*lit.Degree - 1
	lit.Ciphertexts = (p.Parameters-1)/p.ValuesPerCiphertext + 1
	p.Residue, p.ErrorBound = lit, 0
}

// downloads yields p as it is now, with every pair of download widths.
func (p Plan) downloads() iter.Seq[Plan] {
	return func(yield func(Plan) bool) {
		for body := minBodyBits; body <= residue.MaxShrunkBits; body++ {
			for mask := body; mask <= residue.MaxShrunkBits; mask++ {
				p.Residue.BodyBits, p.Residue.MaskBits = body, mask
				if !yield(p) {
					return
				}
			}
		}
	}
}

// beats orders plans that are within budget: first by holding the total weight,
// then by bits up and down, then by bits down, then by error.
func (p Plan) beats(other Plan) bool {
	if other.ErrorBound == 0 {
		return true // other is unfinished
	}
	a, b := p.Residue, other.Residue
	down := func(lit residue.Literal) int { return lit.Bodies*lit.BodyBits + lit.MaskBits }
	up := func(lit residue.Literal) int { return lit.Bodies * bits.Len64(lit.Primes[0]) }
	return cmp.Or(
		cmp.Compare(min(b.MaxWeight, p.TotalWeight), min(a.MaxWeight, p.TotalWeight)),
		cmp.Compare(up(a)+down(a), up(b)+down(b)),
		cmp.Compare(down(a), down(b)),
		cmp.Compare(p.ErrorBound, other.ErrorBound),
	) < 0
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
	return uint64(min(p.Modulus()/(2*p.reach()*p.Scale), 1<<62))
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
