package residue

import (
	"fmt"
	"math/bits"
)

// Gain is the whole number by which Shrink multiplies a sum of the given total
// weight, so that its values fill the modulus and survive rounding.
func (p *Params) Gain(totalWeight uint64) (uint64, error) {
	if totalWeight < 1 || totalWeight > p.lit.MaxWeight {
		return 0, fmt.Errorf("total weight %d is not from 1 to %d", totalWeight, p.lit.MaxWeight)
	}
	if p.lit.Differences {
		return 1, nil // The noise would be multiplied too, and wrap around.
	}
	return p.lit.FullWeight / totalWeight, nil
}

// Shrink turns a packed sum into what banks download. It multiplies by Gain,
// and switches the body and the mask to small power-of-two moduli. It works on
// each ciphertext alone, and in integers, so every CPU gives the same bytes.
func (p *Params) Shrink(sum []byte, totalWeight uint64) ([]byte, error) {
	return p.ShrinkInto(nil, sum, totalWeight)
}

// ShrinkInto is Shrink into buf, if the result fits there.
func (p *Params) ShrinkInto(buf, sum []byte, totalWeight uint64) ([]byte, error) {
	if err := p.checkRun(0, len(sum), p.sumBytes); err != nil {
		return nil, err
	}
	gain, err := p.Gain(totalWeight)
	if err != nil {
		return nil, err
	}
	steps := p.steps(gain)
	size := len(sum) / p.sumBytes * p.ShrunkBytes()
	if cap(buf) < size {
		buf = make([]byte, size)
	}
	out := buf[:size]
	room := unpackedRows.Get().(*[maxDegree]uint64)
	defer unpackedRows.Put(room)
	turns := room[:p.lit.Degree]
	widths := []int{p.lit.BodyBits, p.lit.MaskBits}[:len(p.rows)/len(steps)]
	dst := out
	for index := 0; len(sum) > 0; index, sum = index+1, sum[p.sumBytes:] {
		for polynomial, width := range widths {
			clear(turns)
			for i, step := range steps {
				r := p.rows[polynomial*len(steps)+i]
				if largest := recode.addTurns(turns, r.parts[0].packed(sum), r.width, step); largest >= r.q {
					return nil, errBeyondModulus(index)
				}
			}
			recode.cut(dst, turns, width, cutting{half: 1 << (63 - width), shift: uint64(64 - width)})
			dst = dst[p.rowBytes(width):]
		}
	}
	return out, nil
}

// fraction is a number in [0, 1) with 128 binary places.
type fraction struct{ hi, lo uint64 }

// steps returns, for each prime, how far one unit of its residue moves
// gain*x/Q around the unit circle. By the Chinese remainder theorem the moves
// add up, so x itself is never rebuilt.
func (p *Params) steps(gain uint64) []fraction {
	steps := make([]fraction, len(p.lit.Primes))
	for i, q := range p.lit.Primes {
		numerator := gain % q
		for _, other := range p.lit.Primes {
			if other != q {
				numerator = mulMod(numerator, inverse(other, q), q)
			}
		}
		var rest uint64
		steps[i].hi, rest = bits.Div64(numerator, 0, q)
		steps[i].lo, _ = bits.Div64(rest, 0, q)
	}
	return steps
}

// addTurns adds the first 64 binary places of x*step to turns, for each x of a
// packed row, and returns the largest x.
func addTurns(turns []uint64, packed []byte, width int, step fraction) (largest uint64) {
	for i := range turns {
		x := field(packed, i*width, width)
		largest = max(largest, x)
		carry, _ := bits.Mul64(x, step.lo)
		turns[i] += x*step.hi + carry
	}
	return largest
}
