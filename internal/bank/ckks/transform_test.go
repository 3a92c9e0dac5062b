package ckks

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tuneinsight/lattigo/v6/ring"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

func TestTheRingsArithmeticIsLattigos(t *testing.T) {
	for _, degree := range []int{4096, 8192} {
		r := must.Get(ring.NewRing(degree, []uint64{plan.CompactPrime, 1099511480321, plan.NarrowPrime}))
		for trial := range 30 {
			a, b, got, want, terms := r.NewPoly(), r.NewPoly(), r.NewPoly(), r.NewPoly(), make([]int64, degree)
			draw := func(limit uint64) uint64 {
				return []uint64{limit - 1, rand.Uint64N(2) * (limit - 1), rand.Uint64N(limit)}[min(trial, 1+trial%2)]
			}
			for i := range terms {
				terms[i] = int64(draw(1<<63-1)) - (1<<62 - 1)
				for level, q := range r.ModuliChain() {
					a.Coeffs[level][i], b.Coeffs[level][i] = draw(q), draw(q)
					want.Coeffs[level][i] = (a.Coeffs[level][i] + uint64(terms[i]%int64(q)+int64(q))) % q
				}
			}
			expectSame := func(what string) {
				if !got.Equal(&want) {
					t.Fatalf("promise 6: %s differs at degree %d", what, degree)
				}
			}
			got.Copy(a)
			addIntegers(r, got, terms)
			expectSame("a sum")
			got.Copy(a)
			toValues(r, got)
			r.NTT(a, want)
			expectSame("a transform")
			multiply(r, got, a, b)
			r.MulCoeffsMontgomery(a, b, want)
			r.INTT(want, want)
			expectSame("a product")
		}
	}
}

func TestEachCoinAddsAQuarterToTheNoisesVariance(t *testing.T) {
	const count = 1 << 18
	for _, coins := range []int{2 * plan.StandardNoiseBound, 2 * plan.CompactNoiseBound} {
		noise, mean, variance := make([]int64, count), 0.0, 0.0
		tossCoins(noise, coins, newKeystream(make([]byte, 32)), make([]byte, 8*count))
		for _, x := range noise {
			mean, variance = mean+float64(x)/count, variance+float64(x*x)/count
		}
		if math.Abs(mean) > 0.07 || math.Abs(4*variance/float64(coins)-1) > 0.014 {
			t.Errorf("%d coins give a mean of %g and a variance of %g", coins, mean, variance)
		}
	}
}
