package plan

import "math"

// The distributions that the error bound assumes, and package ckks samples.
// Secrets are uniform over {-1, 0, 1}.
const (
	// NoiseBound is the largest encryption noise. The noise is the number of
	// heads among twice as many coins, less NoiseBound: a deviation of 3.24.
	NoiseBound = 21

	noiseVariance    = NoiseBound / 2.0
	secretVariance   = 2.0 / 3
	roundingVariance = 1.0 / 12

	// failureBits: a round exceeds the error bound with probability below 2^-failureBits.
	failureBits = 40
)

// errorBound is the largest error of a decrypted value. A weighted average of
// fresh noises is no larger than one of them, so neither the number of banks
// nor their weights appear. journal/parameters.md derives the terms.
func (p Plan) errorBound() float64 {
	lit := p.Residue
	turn := p.turn()
	if p.Profile == Compact {
		return p.compactUploadNoise()/p.Scale + p.compactDownloadError(turn)
	}
	// The real or imaginary part of a slot has Degree/2 times a coefficient's variance.
	spread := float64(lit.Degree) / 2
	bodyStep := math.Ldexp(turn, -lit.BodyBits)
	products := freshSlotVariance(lit.Degree)/(p.Scale*p.Scale) + p.maskVariance(turn)*spread
	// A bank chooses its values, and so what encoding rounds off. That term is
	// therefore taken at its worst: half a unit in each coefficient of the pair.
	encoding := float64(lit.Degree) / p.Scale
	return p.outputError() + encoding + p.slotTail(products, bodyStep*bodyStep*roundingVariance*spread)
}

// turn is what the whole modulus is worth in values, at the total weight that
// the shrink's whole-number gain suits worst.
func (p Plan) turn() float64 {
	lit := p.Residue
	filled := max(float64(lit.FullWeight)/2, float64(lit.FullWeight-lit.MaxWeight))
	return p.Modulus() / (filled * p.Scale)
}

// gridHidesKey reports whether the grid is at least 8 deviations of the noise
// that depends on the key. Then a rounded value says about one bit of that
// noise at most, which is what the argument in SECURITY.md needs.
func (p Plan) gridHidesKey() bool {
	variance := p.maskVariance(p.turn())
	if p.Profile == Compact {
		variance += noiseVariance / (p.Scale * p.Scale)
	} else {
		variance = variance*float64(p.Residue.Degree)/2 + freshSlotVariance(p.Residue.Degree)/(p.Scale*p.Scale)
	}
	return p.Grid >= 8*math.Sqrt(variance)
}

// reach is the largest coefficient of an averaged message, in units of values.
func (p Plan) reach() float64 {
	if p.Profile == Compact {
		return p.Bound * margin
	}
	// A coefficient is an average of the slots, each turned by some angle. A slot
	// holds two values, as its real and imaginary parts, so its magnitude is at
	// most the bound times the root of two. A bank can choose values that reach this.
	return p.Bound * margin * math.Sqrt2
}

// compactUploadNoise is the most that encoding, noise and dropped bits can add
// to a coefficient, before division by the scale.
func (p Plan) compactUploadNoise() float64 {
	return 0.5 + NoiseBound + math.Ldexp(0.5, p.Residue.DroppedBits)
}

// compactDownloadError is all of the error that arises after the sum.
func (p Plan) compactDownloadError(turn float64) float64 {
	return math.Ldexp(turn/2, -p.Residue.BodyBits) + math.Sqrt(2*p.tailExponent()*p.maskVariance(turn)) + p.outputError()
}

// maskVariance is that of one coefficient of the key times the mask's rounding.
func (p Plan) maskVariance(turn float64) float64 {
	step := math.Ldexp(turn, -p.Residue.MaskBits)
	return step * step * roundingVariance * float64(p.Residue.Degree) * secretVariance
}

// outputError is the cost of rounding a value to the grid, and then to float32
// if the grid is finer than that.
func (p Plan) outputError() float64 {
	_, exponent := math.Frexp(p.Bound)
	if spacing := math.Ldexp(1, exponent-24); spacing > p.Grid {
		return p.Grid/2 + spacing/2
	}
	return p.Grid / 2
}

// tailExponent is L such that, if each value errs in each direction with
// probability e^-L, a round fails with probability below 2^-failureBits.
func (p Plan) tailExponent() float64 {
	return (failureBits+1)*math.Ln2 + math.Log(float64(p.Parameters)+float64(p.ValuesPerCiphertext))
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
