package residue

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// compareKernels holds every kernel that this CPU has to the portable one. The
// modulus need not be prime for this.
func compareKernels(t *testing.T, values, coefficients []uint64, width int, w, q, limit uint64) {
	t.Helper()
	packed := make([]byte, len(values)/8*width)
	pack(packed, values, width)
	fold := func(k kernel) []uint64 {
		acc := slices.Clone(coefficients)
		for i := range acc {
			acc[i] += q * uint64(i%2)
		}
		for range 3 {
			k.mulAdd(acc, packed, width, w, q)
		}
		for i := range acc {
			acc[i] = reduceOnce(acc[i], q)
		}
		return acc
	}
	wantProduct, wantOK := portable.dot(coefficients, packed, width, limit)
	reversed := slices.Clone(coefficients)
	slices.Reverse(reversed)
	wantBoth, _ := portable.dotBoth(coefficients, reversed, packed, width, limit)
	for _, k := range vectorKernels() {
		if bits.Len64(q) > k.primeBits {
			continue
		}
		if product, ok := k.dot(coefficients, packed, width, limit); product != wantProduct || ok != wantOK {
			t.Fatalf("%s, %d values of %d bits: dot is %v, %v, want %v, %v",
				k.name, len(values), width, product, ok, wantProduct, wantOK)
		}
		if products, ok := k.dotBoth(coefficients, reversed, packed, width, limit); products != wantBoth || ok != wantOK {
			t.Fatalf("%s, %d values of %d bits: dotBoth is %v, %v, want %v", k.name, len(values), width, products, ok, wantBoth)
		}
		if !slices.Equal(fold(k), fold(portable)) {
			t.Fatalf("%s, %d values of %d bits: times %d modulo %d differs", k.name, len(values), width, w, q)
		}
	}
}

func TestKernelsAgree(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	draw := func(count int, below uint64) []uint64 {
		values := make([]uint64, count)
		for i := range values {
			values[i] = random.Uint64N(below)
		}
		return values
	}
	for width := minNarrowBits; width <= MaxPrimeBits; width++ {
		top := uint64(1)<<width - 1
		for _, q := range []uint64{top, top/2 + 2, 1<<min(width+8, MaxPrimeBits) - 1} {
			for _, count := range []int{8, 16, 512, 520, 1032, maxDegree} {
				compareKernels(t, draw(count, top+1), draw(count, q), width, random.Uint64N(q), q, top+1)
				compareKernels(t, slices.Repeat([]uint64{top}, count), slices.Repeat([]uint64{q - 1}, count), width, q-1, q, top)
			}
		}
		for i := range 24 {
			values := slices.Repeat([]uint64{top - 2}, 24)
			values[i]++
			compareKernels(t, values, draw(24, top), width, 1, top, top-1)
		}
	}
}

func FuzzKernels(f *testing.F) {
	f.Add(uint8(24), uint64(1099511480321), uint64(12345), uint64(1<<40), slices.Repeat([]byte{0xff, 0x13, 0x80}, 100))
	f.Fuzz(func(t *testing.T, widthSeed uint8, q, w, limit uint64, packed []byte) {
		width := minPrimeBits + int(widthSeed)%(MaxPrimeBits-minPrimeBits+1)
		q = q%(1<<MaxPrimeBits) | 1<<(width-1)
		values := make([]uint64, min(len(packed)/width*8, maxDegree))
		if len(values) == 0 {
			return
		}
		unpack(values, packed, width)
		coefficients := make([]uint64, len(values))
		for i := range coefficients {
			coefficients[i] = mulMod(values[len(values)-1-i], w, q)
		}
		compareKernels(t, values, coefficients, width, w%q, q, limit%(1<<width)+1)
	})
}

// BenchmarkKernels times Check and Add on one 2 MB piece, which stays in the
// cache, and on a whole update of 5 million parameters, which does not.
func BenchmarkKernels(b *testing.B) {
	profiles := map[string]Literal{
		"standard": {
			Degree: 8192, Primes: []uint64{1099511480321, 1099510890497}, Paired: true, MaskBits: 28, Ciphertexts: 611,
		},
		"compact": {Degree: 4096, Primes: []uint64{16777213}, CommonMask: true, Ciphertexts: 1222},
	}
	for profile, lit := range profiles {
		lit.BodyBits, lit.MaxWeight = 20, 1<<25
		p := must.Get(New(lit))
		whole := randomUpdate(p, rand.New(rand.NewPCG(9, 10))).upload
		for _, count := range []int{2e6 / p.UploadBytes(), lit.Ciphertexts} {
			upload, sum := whole[:count*p.UploadBytes()], p.NewSum(0, count)
			sum.Add(upload, 1)
			for _, p.kernel = range append(vectorKernels(), portable) {
				for step, run := range map[string]func(){
					"check": func() { must.Get(p.Check(0, upload)) }, "add": func() { sum.Add(upload, 12345) },
				} {
					b.Run(fmt.Sprintf("%s/%dMB/%s/%s", profile, (len(upload)+5e5)/1e6, step, p.kernel.name), func(b *testing.B) {
						b.SetBytes(int64(len(upload)))
						for b.Loop() {
							run()
						}
					})
				}
			}
		}
	}
}
