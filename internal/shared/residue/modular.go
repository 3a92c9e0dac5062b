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
