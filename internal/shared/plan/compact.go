package plan

import (
	"math"

	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

const (
	// CompactPrime is the modulus that banks encrypt under in the compact profile,
	// 2^61 - 2^21 + 1. They then round each coefficient to the plan's own, much
	// smaller prime, which is the only one that servers see.
	CompactPrime = 0x1fffffffffe00001
	// CompactNoiseBound is the largest encryption noise. The noise is the number
	// of heads among twice as many coins, less this: a deviation of 6.93.
	CompactNoiseBound = 96
	// CheckSlots is the number of coefficients at the end of each ciphertext that
	// encrypt zero. In a wrong sum each is random, and lies within the error bound
	// once in 8,000 times or less, so all four do with probability below 2^-51.
	CheckSlots = 4
	// GuardBits is how much finer than the download a bank works out the key's
	// part of a decryption, so that rounding that part costs next to nothing.
	GuardBits = 8

	compactDegree = 4096
	// The fingerprint is taken modulo the upload's prime. With this many bits, it
	// misses a miscount with probability 2^-40 or less.
	minUploadBits   = 21
	maxDownloadBits = 32
	// screenReach limits the norm of a bank's scaled update to so many times the
	// modulus. Anything that wraps around looks like random residues, whose
	// estimated norm is 3.3 times the modulus, and a screen must be able to tell
	// those from an honest update at the limit.
	screenReach = 1.375
)

// newCompact returns the plan with the fewest bits up and down. Of two that are
// equal in that, it takes the smaller upload, since uploads are stored three times.
func newCompact(req Request) (Plan, error) {
	p := newFormat(req, residue.Literal{Degree: compactDegree, CommonMask: true}, compactDegree-CheckSlots)
	p.setWeights(req.fullWeightNeeded(), req.QuorumWeight)
	var best Plan
	fewestBits := math.MaxInt
	for up := minUploadBits; up <= residue.MaxPrimeBits; up++ {
		p.Residue.Primes = primesBelow(up, 2, 1)
		for down := minBodyBits; down <= maxDownloadBits && up+down < fewestBits; down++ {
			p.Residue.BodyBits = down
			if p.errorBound() <= req.budget() {
				best, fewestBits = p, up+down
			}
		}
	}
	if fewestBits == math.MaxInt {
		return Plan{}, req.tooHeavy(uint64(p.room() * float64(req.TotalWeight)))
	}
	best.leaveRoom()
	best.Residue.HighBits = highBitsFor(req.Bound)
	best.ErrorBound = best.errorBound()
	return best, nil
}

// highBitsFor widens the window of a model with a small bound. How far training moves a weight in a
// round depends on the learning rate and not on the bound, so the window should not shrink with it.
func highBitsFor(bound float64) int {
	const leastWindow = 1.0 / 32
	bits := max(int(math.Floor(math.Log2(bound/leastWindow))), residue.MinLowBits)
	if bits >= residue.DefaultHighBits {
		return 0
	}
	return bits
}

// fullWeightNeeded is the least total weight at which a sum may fill the modulus.
func (req Request) fullWeightNeeded() uint64 {
	forScreen := req.NormLimit * float64(req.LargestCap) / (2 * screenReach * req.Bound)
	return max(req.TotalWeight, uint64(min(math.Ceil(forScreen), 1<<62)))
}

// setWeights scales the plan for sums from the lightest quorum's weight up to full.
func (p *Plan) setWeights(full, quorumWeight uint64) {
	lit := &p.Residue
	lit.MaxWeight, lit.FullWeight = full, full
	lit.LightBanks, lit.LightWeight = 0, 0
	if quorumWeight > 0 {
		lit.LightBanks, lit.LightWeight = p.Quorum, quorumWeight
	}
	p.Scale = p.Modulus() / (2 * p.reach() * float64(full))
	if p.NormLimit > 0 {
		lit.MaxCap = max(p.LargestCap, uint64(min(p.screenedCap(), float64(full))))
	}
}

// screenedCap is the largest weight at which an update's norm can be screened.
func (p Plan) screenedCap() float64 {
	return 2 * screenReach * p.Bound * float64(p.Residue.FullWeight) / p.NormLimit
}

// room is the factor by which the uploads' error could grow within the budget.
func (p Plan) room() float64 {
	return (p.budget() - p.compactDownloadError()) / p.compactUploadError()
}

// leaveRoom spends what rounding up to whole bits left over on room for the
// roster to change without a new key: for higher caps, and for a lighter quorum.
func (p *Plan) leaveRoom() {
	room, full := max(1, p.room()*(1-1e-9)), float64(p.Residue.FullWeight)
	if certain, probable := p.roundingPerWeight(); certain <= probable {
		p.setWeights(max(p.Residue.FullWeight, uint64(full*room)), 0)
		return
	}
	each := math.Sqrt(room)
	p.setWeights(max(p.Residue.FullWeight, uint64(full*each)), uint64(math.Ceil(float64(p.QuorumWeight)/each)))
}

// compactUploadError is the most that encoding, noise and the rounding of the
// uploads add to an averaged value.
func (p Plan) compactUploadError() float64 {
	certain, probable := p.roundingPerWeight()
	return min(certain, probable) / p.Scale
}

// roundingPerWeight gives two bounds on the error of a summed coefficient,
// divided by the total weight. The certain one takes every bank to weigh 1 and
// to err by as much as it can. The probable one is for a sum that is at least as
// heavy as the plan's lightest. It relies on each upload having its own uniform
// key, which makes the roundings uniform and independent whatever the values are.
func (p Plan) roundingPerWeight() (certain, probable float64) {
	const encoding = 0.5 // A bank's values decide this one, so it is taken at its worst.
	lit := p.Residue
	certain = encoding + CompactNoiseBound + p.uploadStep()/2
	if lit.LightWeight == 0 {
		return certain, math.Inf(1)
	}
	variance := float64(lit.LightBanks) * p.uploadVariance()
	return certain, encoding + math.Sqrt(2*p.tailExponent()*variance)/float64(lit.LightWeight)
}

// uploadStep is how far apart the coefficients are that an upload can express.
func (p Plan) uploadStep() float64 { return p.Modulus() / float64(p.Residue.Primes[0]) }

// uploadVariance is that of the rounding and the noise in one uploaded coefficient.
func (p Plan) uploadVariance() float64 {
	return p.uploadStep()*p.uploadStep()*roundingVariance + CompactNoiseBound/2.0
}

// UploadNoise is the standard deviation of one coefficient of a compact upload, before
// it is divided by the scale. The screen must allow for it.
func (p Plan) UploadNoise() float64 { return math.Sqrt(p.uploadVariance()) }

// CheckSumLimit is the most that the screen lets a signed sum of one upload's check slots be, before it
// is divided by the scale. That is 8 deviations, which an honest sum exceeds with probability below 2^-45.
func (p Plan) CheckSumLimit() float64 {
	return 8 * p.UploadNoise() * math.Sqrt(float64(p.Residue.Ciphertexts)*CheckSlots)
}

// compactVariance is that of a decrypted value, for the lightest sum and the worst gain.
func (p Plan) compactVariance() float64 {
	lit := p.Residue
	divisor, downloadStep := p.Scale*float64(max(lit.LightWeight, 1)), math.Ldexp(p.turn(), -lit.BodyBits)
	return float64(max(lit.LightBanks, 1))*p.uploadVariance()/(divisor*divisor) +
		downloadStep*downloadStep*roundingVariance
}

// compactDownloadError is all of the error that arises after the sum. It is certain.
func (p Plan) compactDownloadError() float64 {
	halfStep := math.Ldexp(p.turn()/2, -p.Residue.BodyBits)
	return halfStep + math.Ldexp(halfStep, -GuardBits) + p.float32Error()
}
