package plan

import (
	"fmt"
	"math"

	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

const (
	// StandardNoiseBound is the largest encryption noise. The noise is the number
	// of heads among twice as many coins, less this: a deviation of 3.24.
	StandardNoiseBound = 21

	noiseVariance    = StandardNoiseBound / 2.0
	secretVariance   = 2.0 / 3 // Secrets are uniform over {-1, 0, 1}.
	roundingVariance = 1.0 / 12

	standardDegree    = 8192
	standardPrimeBits = 40
)

// newStandard has a given modulus. It spends what the total weight leaves of it
// on low noise and a gain that nearly fills the modulus, both of which make the
// download smaller.
func newStandard(req Request) (Plan, error) {
	primes := primesBelow(standardPrimeBits, 2*standardDegree, 2)
	p := newFormat(req, residue.Literal{Degree: standardDegree, Primes: primes, Paired: true}, standardDegree-1)
	p.Grid = math.Exp2(math.Floor(math.Log2(req.target() / 2)))
	var most uint64
	for slack := uint64(32); slack > 1; slack /= 2 {
		p.Scale = p.slotTail(freshSlotVariance(standardDegree), 0) * float64(slack) / req.budget()
		p.Residue.FullWeight = p.fullWeight()
		p.Residue.MaxWeight = min(p.Residue.FullWeight/slack, primes[1]-1)
		if best, ok := p.withSmallestDownload(); ok {
			most = best.Residue.MaxWeight
			if most >= req.TotalWeight {
				return best, nil
			}
		}
	}
	if most == 0 {
		return Plan{}, fmt.Errorf("the standard profile cannot reach a tolerance of %g at a bound of %g: %w",
			req.Tolerance, req.Bound, errOutOfReach)
	}
	return Plan{}, req.tooHeavy(most)
}

// withSmallestDownload returns p with the narrowest body and mask that keep the
// budget, if there are any.
func (p Plan) withSmallestDownload() (best Plan, ok bool) {
	for total := 2 * minBodyBits; total <= 2*residue.MaxShrunkBits && !ok; total++ {
		for body := max(minBodyBits, total-residue.MaxShrunkBits); 2*body <= total; body++ {
			p.Residue.BodyBits, p.Residue.MaskBits = body, total-body
			p.ErrorBound = p.errorBound()
			if p.ErrorBound <= p.budget() && p.gridHidesKey() && (!ok || p.ErrorBound < best.ErrorBound) {
				best, ok = p, true
			}
		}
	}
	return best, ok
}

// standardError is errorBound for this profile. A weighted average of fresh
// noises is no larger than one of them, so neither the number of banks nor their
// weights appear.
func (p Plan) standardError() float64 {
	// A bank chooses its values, and so what encoding rounds off. That term is
	// therefore taken at its worst: half a unit in each coefficient of the pair.
	encoding := float64(p.Residue.Degree) / p.Scale
	return p.Grid/2 + p.float32Error() + encoding + p.slotTail(p.keyedVariance(), p.bodyVariance())
}

// bodyVariance is what rounding the body adds to a value. The real or imaginary
// part of a slot has Degree/2 times a coefficient's variance.
func (p Plan) bodyVariance() float64 {
	step := math.Ldexp(p.turn(), -p.Residue.BodyBits)
	return step * step * roundingVariance * float64(p.Residue.Degree) / 2
}

// gridHidesKey reports whether the grid is at least 8 deviations of the noise
// that depends on the key. Then a rounded value says about one bit of that
// noise at most, which is what the argument in docs/cryptography.md needs.
func (p Plan) gridHidesKey() bool { return p.Grid >= 8*math.Sqrt(p.keyedVariance()) }

// keyedVariance is the variance of the part of a value's noise that depends on
// the key: the encryption's own, and the key times the rounding of the mask.
func (p Plan) keyedVariance() float64 {
	n, maskStep := float64(p.Residue.Degree), math.Ldexp(p.turn(), -p.Residue.MaskBits)
	perCoefficient := maskStep * maskStep * roundingVariance * n * secretVariance
	return perCoefficient*n/2 + freshSlotVariance(p.Residue.Degree)/(p.Scale*p.Scale)
}

// freshSlotVariance is the variance of the real or imaginary part of a slot's
// noise after public-key encryption of a pair, before division by the scale.
func freshSlotVariance(degree int) float64 {
	n := float64(degree)
	return noiseVariance * (2*n*secretVariance + 1) * n
}

// slotTail is the Chernoff bound on a slot's noise. In a slot, a product of two
// random polynomials is a product of two Gaussians, whose tail is exponential:
// far heavier than its variance suggests. The arguments are the variances of
// all such products, and of the terms that are simply sub-Gaussian.
func (p Plan) slotTail(products, plain float64) float64 {
	const trials = 256
	exponent := p.tailExponent()
	limit := min(math.Sqrt(2/products), math.Sqrt(2*exponent/plain))
	best := math.Inf(1)
	for i := 1.0; i < trials; i++ {
		lambda := limit * i / trials
		logMoment := lambda*lambda*plain/2 - math.Log1p(-lambda*lambda*products/2)
		best = min(best, (exponent+logMoment)/lambda)
	}
	return best
}
