package ckks

import (
	"math"
	"math/bits"
	"slices"
	"testing"

	"github.com/tuneinsight/lattigo/v6/core/rlwe"
	"github.com/tuneinsight/lattigo/v6/ring"
	lattigo "github.com/tuneinsight/lattigo/v6/schemes/ckks"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

// readRows unpacks len(rows) rows of one width, a bit at a time.
func readRows(rows [][]uint64, packed []byte, width int) {
	at := 0
	for _, row := range rows {
		for i := range row {
			for bit := range width {
				row[i] |= uint64(packed[at/8]>>(at%8)&1) << bit
				at++
			}
		}
	}
}

// decodeWithLattigo has Lattigo's own Decryptor and Encoder read a ciphertext.
func decodeWithLattigo(k *Key, ciphertext *rlwe.Ciphertext, secret ring.Poly, values any) {
	ciphertext.IsNTT = false
	ciphertext.IsBatched = k.plan.Profile == plan.Standard
	ciphertext.Scale = rlwe.NewScale(k.plan.Scale)
	key := rlwe.NewSecretKey(k.scheme)
	key.Value.Q.Copy(secret)
	must.Do(lattigo.NewEncoder(k.scheme).Decode(rlwe.NewDecryptor(k.scheme, key).DecryptNew(ciphertext), values))
}

// checkNoise wants as much noise as the plan assumes. Too little would be insecure.
func checkNoise(t *testing.T, values, truth []float64, scale, want float64) {
	t.Helper()
	variance := 0.0
	for i, v := range truth {
		variance += math.Pow((values[i]-v)*scale, 2) / float64(len(truth))
	}
	if math.Abs(variance/want-1) > 0.2 {
		t.Errorf("the noise has variance %g, want %g", variance, want)
	}
}

func TestLattigoDecryptsStandardCiphertexts(t *testing.T) {
	k := oneCiphertextKey(plan.Standard)
	a, n := runRound(k, []uint64{1}, uniform), k.ring().N()
	ciphertext, secret := lattigo.NewCiphertext(k.scheme, 1, k.scheme.MaxLevel()), k.ring().NewPoly()
	readRows(slices.Concat(ciphertext.Value[0].Coeffs, ciphertext.Value[1].Coeffs), a.sum, 40)
	thisRound(k).secretKey(k.ring(), secret, 0)
	values, slots := make([]float64, n), make([]complex128, n/2)
	decodeWithLattigo(k, ciphertext, secret, slots)
	for i, slot := range slots {
		values[i], values[i+n/2] = real(slot), imag(slot)
	}
	checkNoise(t, values, a.average, k.plan.Scale, 10.5*(4*float64(n)/3+1)*float64(n))
}

// A sum, raised to the ring's prime again and joined with the public mask, is an
// ordinary CKKS ciphertext under the sum of the keys.
func TestLattigoDecryptsCompactCiphertexts(t *testing.T) {
	// These weights take the widest upload, whose rounding does not hide the noise.
	k := newTestKey(plan.Request{Profile: plan.Compact, Parameters: 4092, Bound: 8, TotalWeight: 1 << 40})
	k.plan.Residue.Primes = []uint64{1<<56 - 5}
	k.params = must.Get(residue.New(k.plan.Residue))
	r, a := thisRound(k), runRound(k, []uint64{1, 1}, uniform)
	ciphertext := lattigo.NewCiphertext(k.scheme, 1, 0)
	readRows(ciphertext.Value[0].Coeffs, a.sum, 56)
	for i, y := range ciphertext.Value[0].Coeffs[0] {
		hi, lo := bits.Mul64(y, plan.CompactPrime)
		ciphertext.Value[0].Coeffs[0][i], _ = bits.Div64(hi, lo, k.plan.Residue.Primes[0])
	}
	k.ring().INTT(r.mask(k.workspace(), 0), ciphertext.Value[1])
	values := make([]float64, k.ring().N())
	decodeWithLattigo(k, ciphertext, k.transformKey(r.keySum(a.banks), 1), values)
	for i := range values {
		values[i] /= 2
	}
	checkNoise(t, values, a.average, 2*k.plan.Scale, 2*(48+32*32/12.0))
}

func TestDigitsAreUniform(t *testing.T) {
	digits := make([]uint64, 900_001)
	sampleDigits(digits, newKeystream(make([]byte, 32)))
	var pairs [9]float64
	for i, digit := range digits[1:] {
		pairs[3*digits[i]+digit]++
	}
	for pair, count := range pairs {
		if math.Abs(count-100_000) > 1500 {
			t.Errorf("pair %d appears %v times in 900,000", pair, count)
		}
	}
}
