package wide

import (
	"math"
	"math/big"
	"math/rand/v2"
	"reflect"
	"testing"
)

func draw[T any](count int, one func() T) (all []T) {
	for range count {
		all = append(all, one())
	}
	return all
}

// outputs runs every loop on inputs that follow from a seed.
func outputs(seed uint64) map[string]any {
	r := rand.New(rand.NewPCG(seed, 0))
	n, width := r.IntN(100), 12+r.IntN(40)
	bytes := func() []byte { return draw(8*n, func() byte { return byte(r.Uint32() | -uint32(seed%9/8)) }) }
	words := func(limit uint64) []uint64 {
		return draw(n, func() uint64 { return []uint64{0, limit - 1, r.Uint64N(limit), r.Uint64N(limit)}[r.IntN(4)] })
	}
	// Many of these are ties, once they are scaled.
	narrow := draw(n, func() float32 { return float32(r.IntN(1<<17)-1<<16) / (1 << 13) })
	noise, values, floats := make([]int64, n), make([]float64, n), make([]float32, 2*n)
	uniform, body, completed, shorts := words(1), words(q), words(1<<(width-4)), bytes()
	decoded := make([]float64, n)

	Uniform(uniform, bytes())
	AddHeads(noise, bytes(), 64)
	AddHeads(noise, bytes(), 42)
	Widen(values, narrow)
	Encode(noise, values, math.Ldexp(3, width))
	SubtractFrom(body, noise)
	Decode(decoded, words(1<<width), words(1<<(width+8)), width, math.Ldexp(0.1, -width))
	Clamp(floats[:n], decoded, 7.3)
	Complete(completed, words(1<<(width+8)), values, math.Ldexp(7.7, width), width-4, width)
	Quantize(shorts, narrow, 1<<11)
	Dequantize(floats[n:], shorts, 0.3)
	return map[string]any{
		"Uniform": uniform, "AddHeads or Encode": noise, "Widen": values, "SubtractFrom": body, "Decode": decoded,
		"Clamp or Dequantize": floats, "Complete": completed, "Quantize": shorts, "Distance": Distance(shorts[:2*n], bytes()),
	}
}

func TestVectorCodeGivesTheSameBits(t *testing.T) {
	has, has512 := hasVectors, hasAVX512
	defer func() { hasVectors, hasAVX512 = has, has512 }()
	for seed := range uint64(2000) {
		hasVectors, hasAVX512 = false, has512 && seed%2 == 0
		want := outputs(seed)
		hasVectors = has
		for name, got := range outputs(seed) {
			if !reflect.DeepEqual(got, want[name]) {
				t.Fatalf("seed %d: %s gives %v, not %v", seed, name, got, want[name])
			}
		}
	}
}

func TestRescalingRoundsExactly(t *testing.T) {
	defer func(has, has512 bool) { hasVectors, hasAVX512 = has, has512 }(hasVectors, hasAVX512)
	quotient := func(x, y, plus, by uint64) uint64 {
		of := func(x uint64) *big.Int { return new(big.Int).SetUint64(x) }
		z := of(x)
		return z.Mul(z, of(y)).Add(z, of(plus)).Div(z, of(by)).Uint64()
	}
	for _, has := range [][2]bool{{hasVectors, hasAVX512}, {hasVectors, false}, {}} {
		hasVectors, hasAVX512 = has[0], has[1]
		for width := 16; width <= 60; width++ {
			for _, modulus := range []uint64{1 << width, 1<<width - 1 - rand.Uint64N(1<<(width-1))} {
				words := []uint64{0, 1, q - 1, q, q + 1, 2 * q, 3 * q, 4*q - 1}
				for range 100 {
					tie := quotient(2*rand.Uint64N(modulus)+1, q, 0, 2*modulus)
					words = append(words, rand.Uint64N(4*q), tie, tie+1)
				}
				got := append([]uint64(nil), words...)
				Rescale(got, modulus)
				for i, x := range words {
					if want := quotient(x%q, modulus, q/2, q) % modulus; got[i] != want {
						t.Fatalf("%d modulo %d becomes %d, not %d", x, modulus, got[i], want)
					}
				}
			}
		}
	}
}

// Package ckks compares the ring with Lattigo's, in the widest vectors that the processor has. Any factors will do here.
func TestTheRingIsTheSameInEachWidthOfVector(t *testing.T) {
	const n = 256
	defer func(has bool) { hasAVX512 = has }(hasAVX512)
	widths := []bool{hasAVX512, false}
	for _, prime := range []uint64{q, 1099511480321} {
		residue := func() uint64 { return min(rand.Uint64N(prime+prime/2), prime-1) }
		r := NewRing(prime, n, func(int) (uint64, uint64) { return residue(), residue() })
		for trial := 0; r != nil && trial < 100; trial++ {
			a, b, results := draw(n, residue), draw(n, residue), [2][n]uint64{}
			for i := range results {
				hasAVX512 = widths[i]
				r.Product(results[i][:], a, b)
				r.Transform(results[i][:])
			}
			if results[0] != results[1] {
				t.Fatalf("AVX2 and AVX-512 differ modulo %d", prime)
			}
		}
	}
}
