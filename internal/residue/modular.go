package residue

import "math/bits"

func mulMod(a, b, q uint64) uint64 {
	hi, lo := bits.Mul64(a, b)
	return bits.Rem64(hi, lo, q)
}

// reduceOnce maps x in [0, 2q) to [0, q).
func reduceOnce(x, q uint64) uint64 { return min(x, x-q) }

// inverse returns 1/a modulo the prime q.
func inverse(a, q uint64) uint64 {
	result := uint64(1)
	for e := q - 2; e > 0; e >>= 1 {
		if e&1 == 1 {
			result = mulMod(result, a, q)
		}
		a = mulMod(a, a, q)
	}
	return result
}

// dot returns the inner product of a packed row with coefficients modulo q,
// and the row's largest value.
func dot(packed []byte, width int, coefficients []uint64, q uint64) (product, largest uint64) {
	var sumHi, sumLo uint64 // 2^15 products of 112 bits cannot overflow
	for i, c := range coefficients {
		x := field(packed, i*width, width)
		largest = max(largest, x)
		hi, lo := bits.Mul64(x, c)
		var carry uint64
		sumLo, carry = bits.Add64(sumLo, lo, 0)
		sumHi, _ = bits.Add64(sumHi, hi, carry)
	}
	return bits.Rem64(sumHi, sumLo, q), largest
}

// mulAdd adds w times a packed row to acc modulo q, by Shoup's method. It
// needs w < q, and keeps acc in [0, 2q).
func mulAdd(acc []uint64, packed []byte, width int, w, q uint64) {
	ratio, _ := bits.Div64(w, 0, q)
	for i, a := range acc {
		x := field(packed, i*width, width)
		quotient, _ := bits.Mul64(x, ratio)
		acc[i] = reduceOnce(a+x*w-quotient*q, 2*q)
	}
}
