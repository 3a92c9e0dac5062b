package narrow

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

func draw(below uint32) *Poly {
	p := new(Poly)
	for i := range p {
		p[i] = rand.Uint32N(below)
	}
	p[3], p[4], p[5] = 0, below-1, below/2
	return p
}

func widen(p *Poly) (wide []uint64) {
	for _, x := range p {
		wide = append(wide, uint64(x))
	}
	return wide
}

func stream(seed byte) func([]byte) {
	random := rand.NewChaCha8([32]byte{seed})
	return func(b []byte) { random.Read(b) }
}

var kernels = append(vectorKernels(), portable)

func TestTheProductHasTheRightValueAtEveryPoint(t *testing.T) {
	root := power(11, (q-1)/(2*Degree))
	if power(root, Degree) != q-1 {
		t.Fatal("that is no root of X^4096 + 1")
	}
	for name, k := range kernels {
		mask, key := draw(q), draw(q)
		product := *mask
		k.multiply(&product, NewKey(widen(key)), new(Poly))
		for i := range uint64(Degree) {
			point, got := power(root, 2*(bits.Reverse64(i)>>(64-degreeBits))+1), uint64(0)
			for _, c := range slices.Backward(product[:]) {
				got = (got*point + uint64(c)) % q
			}
			if want := uint64(mask[i]) * uint64(key[i]) % q; got != want || product[i] >= 2*q {
				t.Fatalf("kernel %d: value %d is %d, want %d", name, i, got, want)
			}
		}
	}
}

func TestRescalingIsExact(t *testing.T) {
	for name, k := range kernels {
		for _, modulus := range []uint64{251, 65521, 2097143, 1 << 25, 268435399} {
			before, inverse := draw(2*q), power(modulus, q-2)
			for i := range uint64(8) { // These lie nearest to a half.
				before[100+i] = uint32((q/2 - 3 + i) * inverse % q)
			}
			after := *before
			k.rescale(&after, uint32(modulus), uint32(modulus<<32/q))
			for i, x := range before {
				if want := (uint64(x)*modulus + q/2) / q % modulus; uint64(after[i]) != want {
					t.Fatalf("kernel %d: %d becomes %d modulo %d, want %d", name, x, after[i], modulus, want)
				}
			}
		}
	}
}

func TestKernelsAgree(t *testing.T) {
	var values [Degree]float32
	for i := range values {
		values[i] = float32(rand.IntN(2001)-1000) / 4 // Many are ties.
	}
	product, download, coins := draw(2*q), draw(1<<13), new(Coins)
	stream(1)(bytesOf(coins[:]))
	run := func(k kernel, count int) (words Poly, decoded [Degree]float32, least, largest uint32) {
		k.encode(words[:count], values[:count], 2_000_001)
		k.addHeads(words[:Degree/8], coins[:])
		k.subtract(&words, product)
		keyPart := words
		k.rescale(&keyPart, 1<<25, 1<<57/q)
		k.decode(&decoded, &keyPart, download, 32-13, 1.2345e-9)
		least, largest = k.magnitudes(values[Degree-count:])
		return words, decoded, least, largest
	}
	for _, count := range []int{0, 1, 7, 8, 9, 15, 16, 17, 100, 4061, Degree} {
		a, b, c, d := run(portable, count)
		for name, k := range kernels {
			e, f, g, h := run(k, count)
			if a != e || b != f || c != g || d != h {
				t.Errorf("kernel %d differs for %d values", name, count)
			}
		}
	}
}

func TestNaNIsTheLargestMagnitudeWhereverItIs(t *testing.T) {
	for at := range 21 {
		values := slices.Repeat([]float32{float32(math.Inf(-1))}, 21)
		values[at], values[(at+1)%21] = float32(math.NaN()), float32(math.Copysign(0, -1))
		if least, largest := Magnitudes(values); least != 0 || !math.IsNaN(float64(largest)) {
			t.Errorf("with NaN at %d the magnitudes are %v and %v", at, least, largest)
		}
	}
}

func TestMoves(t *testing.T) {
	inf := float32(math.Inf(1))
	for name, k := range kernels {
		got := slices.Repeat([]float32{1, -inf, 2, 3, inf}, 3)
		k.moves(got, slices.Repeat([]float32{1.5, -inf, float32(math.NaN()), 3, 0}, 3))
		if slices.Compare(got, slices.Repeat([]float32{0.5, 0, float32(math.NaN()), 0, -inf}, 3)) != 0 {
			t.Errorf("kernel %d gives %v", name, got)
		}
	}
}

func TestEveryKernelTakesTheSameSteps(t *testing.T) {
	odd := []float32{0, float32(math.Copysign(0, -1)), 0.3, -0.3, 0x1p-100, -0x1p-101, 1e-40, 0.001234, -77.7}
	run := func(k kernel) (all []uint32) {
		values, steps, speeds := []float32{float32(math.Inf(-1))}, []float32{1}, []float32{0}
		for i := range 9 * 9 * 9 {
			values, steps, speeds = append(values, odd[i%9]), append(steps, odd[i/9%9]), append(speeds, odd[i/81])
		}
		plain := slices.Clone(values)
		k.addSteps(plain, steps)
		k.nesterov(steps, speeds, 0.7, 0.9)
		k.addSteps(values, steps)
		for _, v := range slices.Concat(plain, values, steps, speeds) {
			all = append(all, math.Float32bits(v))
		}
		return all
	}
	for name, k := range kernels {
		if !slices.Equal(run(k), run(portable)) {
			t.Errorf("kernel %d would give its bank another base", name)
		}
	}
}

func TestSamplingDrawsAgainWhatIsTooLarge(t *testing.T) {
	words := []uint32{q, 1, 2, 3, 4, 5, 6, 1<<31 | q - 1, 8, math.MaxUint32, 10, q + 1, 100, 109}
	got := make([]uint32, 11)
	Sample(got, func(b []byte) { words = words[copy(b, bytesOf(words))/4:] })
	if want := []uint32{100, 1, 2, 3, 4, 5, 6, q - 1, 8, 109, 10}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestTheNoiseHasItsVariance(t *testing.T) {
	const count = 64 * Degree
	var sum, squares float64
	for fill, i := stream(2), 0; i < count; i += Degree {
		var p Poly
		p.AddNoise(fill, new(Coins))
		for _, x := range p {
			sum, squares = sum+float64(int32(x)), squares+float64(int32(x)*int32(x))
		}
	}
	if math.Abs(sum/count) > 0.07 || math.Abs(squares/count-48) > 0.7 {
		t.Errorf("the noise has a mean of %g and a variance of %g, want 0 and 48", sum/count, squares/count)
	}
}

func BenchmarkMultiply(b *testing.B) {
	p, key, spare := draw(q), NewKey(widen(draw(q))), new(Poly)
	for name, k := range kernels {
		b.Run(fmt.Sprint("kernel ", name), func(b *testing.B) {
			for b.Loop() {
				k.multiply(p, key, spare)
			}
		})
	}
}
