package plan

// This file plans the exact sum of whole numbers. It is the compact profile at its widest, with
// every weight 1, and so little error that a bank can round each total to the right whole number.
// journal/exact-sums.md derives the terms.

import (
	"errors"
	"fmt"
	"math"
	"math/bits"

	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

const (
	// sumTolerance is the error below which rounding gives the exact total.
	sumTolerance = 0.5
	// widestTotal is the largest total that a download of residue.MaxShrunkBits can give exactly.
	widestTotal = 1 << (residue.MaxShrunkBits - 2)
	// leastSumBound keeps an operator from planning for so low a bound that the
	// banks which then drop out would show how large their values are.
	leastSumBound = 1 << 24
	// mostSummedBanks is the largest roster that still gets leastSumBound.
	mostSummedBanks = 100_000
)

// newSummed returns the plan with the largest bound that leaves room for the roster to double.
// The bound and the scale are powers of two, so a value is scaled with no rounding.
func newSummed(req Request) (Plan, error) {
	req.Bound, req.Tolerance = leastSumBound, sumTolerance
	if err := req.check(); err != nil {
		return Plan{}, err
	}
	if req.TotalWeight > mostSummedBanks {
		return Plan{}, fmt.Errorf("a summed model takes at most %d banks, each of weight 1, and not a total weight of %d",
			mostSummedBanks, req.TotalWeight)
	}
	// Room for fewer than 32 banks would give a bound above maxBound.
	places := max(32, float64(uint64(1)<<bits.Len64(2*req.TotalWeight)))
	banks := uint64(places / margin)
	p := newFormat(req, residue.Literal{
		Degree: compactDegree, CommonMask: true, Primes: primesBelow(residue.MaxPrimeBits, 2, 1),
		BodyBits: residue.MaxShrunkBits, MaxWeight: banks, FullWeight: banks, MaxCap: 1,
	}, compactDegree-CheckSlots)
	for total := float64(widestTotal); ; total /= 2 {
		// Totals of either sign then span 2^61, which is the modulus.
		p.Bound, p.Scale = total/places, (1<<60)/total
		p.ErrorBound = p.sumError()
		if p.ErrorBound <= p.budget() {
			return p, p.Check()
		}
	}
}

// sumError is the most by which a decrypted total is off before it is rounded. It is
// for the most banks that the plan takes, whose noise is largest and whose gain is 1.
func (p Plan) sumError() float64 {
	banks := float64(p.Residue.MaxWeight)
	certain := banks * (CompactNoiseBound + p.uploadStep()/2)
	probable := math.Sqrt(2 * p.tailExponent() * banks * p.uploadVariance())
	halfStep := math.Ldexp(p.Modulus()/p.Scale/2, -p.Residue.BodyBits)
	// Decryption takes fewer than 8 steps in float64, each of which rounds.
	float64Error := math.Ldexp(8*p.Bound*banks, -53)
	return min(certain, probable)/p.Scale + halfStep + math.Ldexp(halfStep, -GuardBits) + float64Error
}

// checkSummed is what Check asks of a summed plan besides all that it asks of any other.
func (p Plan) checkSummed() error {
	fraction, _ := math.Frexp(p.Scale)
	switch {
	case p.Tolerance != sumTolerance || p.Residue.MaxCap != 1 || p.Scale < 1 || fraction != 0.5:
		return errors.New("a summed plan needs a tolerance of 0.5, weights of 1, and a scale that is a power of two")
	case p.Bound < leastSumBound:
		return fmt.Errorf("a summed plan must take values of up to %d at least", leastSumBound)
	}
	return nil
}
