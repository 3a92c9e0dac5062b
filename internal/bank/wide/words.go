package wide

// Each function gives whole vectors to the assembly. Its own loop takes the rest, and defines the result.

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

const q, guardBits = plan.CompactPrime, plan.GuardBits

// inVectors has the assembly take as many of count words as it can, and returns how many that was.
func inVectors(count int, assembly func(whole int)) int {
	if !hasVectors || count < lanes {
		return 0
	}
	assembly(count &^ (lanes - 1))
	return count &^ (lanes - 1)
}

// ReduceOnce maps x in [0, 2m) to [0, m).
func ReduceOnce(x, m uint64) uint64 { return min(x, x-m) }

// shiftToTop is the shift that moves the low bits of a word to its top. The mask
// changes nothing, but spares every such shift a test of its range.
func shiftToTop(width int) uint { return uint(64-width) & 63 }

// Uniform makes residues modulo plan.CompactPrime, each from the low 61 bits of 8 random bytes.
// The prime is so near 2^61 that only one in 2^40 needs reducing, so nothing is rejected.
func Uniform(residues []uint64, random []byte) {
	i := inVectors(len(residues), func(n int) { uniformWords(residues[:n], random[:8*n]) })
	for ; i < len(residues); i++ {
		residues[i] = ReduceOnce(binary.LittleEndian.Uint64(random[8*i:8*i+8])&(1<<61-1), q)
	}
}

// AddHeads adds centred binomial noise: the heads among an even number of coins, which are the low bits of
// 8 random bytes, less their mean. It takes the same time whatever it is given.
func AddHeads(noise []int64, random []byte, coins int) {
	mask, mean := uint64(math.MaxUint64)>>shiftToTop(coins), coins/2
	i := inVectors(len(noise), func(n int) { addHeadsWords(noise[:n], random[:8*n], mask, mean) })
	for ; i < len(noise); i++ {
		noise[i] += int64(bits.OnesCount64(binary.LittleEndian.Uint64(random[8*i:8*i+8])&mask) - mean)
	}
}

// Widen converts values.
func Widen(dst []float64, values []float32) {
	dst = dst[:len(values)]
	for i := inVectors(len(dst), func(n int) { widenWords(dst[:n], values) }); i < len(dst); i++ {
		dst[i] = float64(values[i])
	}
}

// Clamp converts finite values, and brings them within a bound.
func Clamp(dst []float32, values []float64, bound float64) {
	values = values[:len(dst)]
	for i := inVectors(len(dst), func(n int) { clampWords(dst[:n], values, bound) }); i < len(dst); i++ {
		v := values[i]
		if math.Abs(v) > bound { // This is rare, and min and max of floats are slow.
			v = math.Copysign(bound, v)
		}
		dst[i] = float32(v)
	}
}

// Encode adds to each term a value times scale, rounded to even.
func Encode(terms []int64, values []float64, scale float64) {
	values = values[:len(terms)]
	for i := inVectors(len(terms), func(n int) { encodeWords(terms[:n], values, scale) }); i < len(terms); i++ {
		terms[i] += int64(math.RoundToEven(values[i] * scale))
	}
}

// SubtractFrom replaces each product by a term less that product, plus twice plan.CompactPrime to keep it positive.
func SubtractFrom(products []uint64, terms []int64) {
	terms = terms[:len(products)]
	i := inVectors(len(products), func(n int) { addWords(products[:n], terms, math.MaxUint64, 2*q+1) })
	for ; i < len(products); i++ {
		products[i] = 2*q + uint64(terms[i]) - products[i]
	}
}

// Rescale replaces each x by the whole number nearest to x*modulus/plan.CompactPrime, reduced by the modulus.
// It is exact for any x below four times that prime.
func Rescale(words []uint64, modulus uint64) {
	ratio, _ := bits.Div64(modulus, 0, q)
	for i := inVectors(len(words), func(n int) { rescaleWords(words[:n], modulus, ratio) }); i < len(words); i++ {
		x := ReduceOnce(ReduceOnce(words[i], 2*q), q)
		estimate, _ := bits.Mul64(x, ratio) // It is short by at most one.
		remainder := x*modulus + q/2 - estimate*q
		words[i] = ReduceOnce(estimate+(q-1-remainder)>>63, modulus)
	}
}

// Decode adds the key's part to a body of so many bits, and gives each signed sum times unit.
func Decode(values []float64, body, keyPart []uint64, bodyBits int, unit float64) {
	body, keyPart = body[:len(values)], keyPart[:len(values)]
	toTop := shiftToTop(bodyBits + guardBits)
	i := inVectors(len(values), func(n int) { decodeWords(values[:n], body, keyPart, toTop, unit) })
	for ; i < len(values); i++ {
		// At the top of a word, arithmetic wraps as the download's modulus does.
		top := (body[i]<<guardBits + keyPart[i]) << toTop
		values[i] = float64(int64(top)>>toTop) * unit
	}
}

// Complete turns the low bits of a body into the words that decode to the values nearest to some guesses.
func Complete(body, keyPart []uint64, guesses []float64, perValue float64, lowBits, bodyBits int) {
	keyPart, guesses = keyPart[:len(body)], guesses[:len(body)]
	toTop, mask := shiftToTop(lowBits), uint64(1)<<bodyBits-1
	i := inVectors(len(body), func(n int) { completeWords(body[:n], keyPart, guesses, perValue, toTop, mask) })
	for ; i < len(body); i++ {
		expected := (uint64(int64(guesses[i]*perValue)) - keyPart[i] + 1<<(guardBits-1)) >> guardBits
		// At the top of a word, the difference wraps as the low bits do, and keeps its sign.
		moved := int64((body[i]-expected)<<toTop) >> toTop
		body[i] = (expected + uint64(moved)) & mask
	}
}

func short(data []byte, i int) int { return int(int16(binary.LittleEndian.Uint16(data[2*i : 2*i+2]))) }

// Quantize writes each value times scale, rounded to even, in 16 bits.
func Quantize(dst []byte, values []float32, scale float64) {
	i := inVectors(len(values), func(n int) { quantizeWords(values[:n], dst[:2*n], scale) })
	for ; i < len(values); i++ {
		binary.LittleEndian.PutUint16(dst[2*i:2*i+2], uint16(int16(math.RoundToEven(float64(values[i])*scale))))
	}
}

// Dequantize sets each value to what Quantize wrote, times unit.
func Dequantize(values []float32, data []byte, unit float32) {
	i := inVectors(len(values), func(n int) { dequantizeWords(values[:n], data[:2*n], unit) })
	for ; i < len(values); i++ {
		values[i] = float32(short(data, i)) * unit
	}
}

// Distance is the largest difference between two outputs of Quantize.
func Distance(a, b []byte) (largest int) {
	var ofLanes [lanes]uint32
	i := inVectors(len(a)/2, func(n int) { distanceWords(a[:2*n], b[:2*n], &ofLanes) })
	for _, distance := range ofLanes {
		largest = max(largest, int(distance))
	}
	for ; i < len(a)/2; i++ {
		moved := short(a, i) - short(b, i)
		largest = max(largest, moved, -moved)
	}
	return largest
}
