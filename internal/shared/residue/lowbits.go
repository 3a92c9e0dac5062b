package residue

import (
	"cmp"
	"fmt"
)

// A coefficient of a compact aggregate is the value plus the key's part, modulo a power of two.
// A bank knows the key's part, and from the last round it roughly knows the value. So it needs
// only the low bits of each coefficient, and a node can cut those off without any key.

// DefaultHighBits leaves a window of at least a 256th of the bound on either side of the last value.
const DefaultHighBits = 8

// LowBitsFor returns how many low bits of each coefficient banks are offered, given the federation's
// setting, in which 0 asks for the default. It returns 0 if banks must download whole coefficients.
func (lit Literal) LowBitsFor(setting int) int {
	if lit.Differences {
		return 0 // One step says little of the next.
	}
	if setting == 0 {
		setting = lit.BodyBits - cmp.Or(lit.HighBits, DefaultHighBits)
	}
	if !lit.CommonMask || setting < MinLowBits || lit.BodyBits-setting < minShrunkBits {
		return 0
	}
	return setting
}

// MinLowBits is the narrowest window.
const MinLowBits = minShrunkBits

// LowBytes is the size of the low bits of one ciphertext. The high bits take the rest of ShrunkBytes.
func (p *Params) LowBytes(lowBits int) int { return p.rowBytes(lowBits) }

// Split cuts a run of shrunk ciphertexts into the low bits of its coefficients and the others.
// lowBits must come from LowBitsFor.
func (p *Params) Split(shrunk []byte, lowBits int) (low, high []byte) {
	size, lowSize := p.ShrunkBytes(), p.LowBytes(lowBits)
	count, highSize := len(shrunk)/size, size-lowSize
	low, high = make([]byte, count*lowSize), make([]byte, count*highSize)
	values := make([]uint64, p.lit.Degree)
	for index := range count {
		recode.unpack(values, shrunk[index*size:][:size], p.lit.BodyBits)
		recode.cut(low[index*lowSize:][:lowSize], values, lowBits, cutting{})
		recode.cut(high[index*highSize:][:highSize], values, p.lit.BodyBits-lowBits, cutting{shift: uint64(lowBits)})
	}
	return low, high
}

// Join is the inverse of Split.
func (p *Params) Join(low, high []byte, lowBits int) ([]byte, error) {
	size, lowSize := p.ShrunkBytes(), p.LowBytes(lowBits)
	count, highSize := len(low)/lowSize, size-lowSize
	if len(low) != count*lowSize || len(high) != count*highSize {
		return nil, fmt.Errorf("%d bytes of low bits and %d of high bits are not whole ciphertexts", len(low), len(high))
	}
	shrunk := make([]byte, count*size)
	lows, highs := make([]uint64, p.lit.Degree), make([]uint64, p.lit.Degree)
	for index := range count {
		recode.unpack(lows, low[index*lowSize:][:lowSize], lowBits)
		recode.unpack(highs, high[index*highSize:][:highSize], p.lit.BodyBits-lowBits)
		for i, x := range highs {
			lows[i] |= x << lowBits
		}
		p.PackShrunkBody(shrunk[index*size:][:size], lows)
	}
	return shrunk, nil
}

// UnpackLowBits reads the low bits of one ciphertext.
func (p *Params) UnpackLowBits(body []uint64, low []byte, lowBits int) {
	recode.unpack(body, low, lowBits)
}

// PackShrunkBody is the inverse of UnpackShrunk for a common mask.
func (p *Params) PackShrunkBody(dst []byte, body []uint64) {
	recode.cut(dst, body, p.lit.BodyBits, cutting{})
}
