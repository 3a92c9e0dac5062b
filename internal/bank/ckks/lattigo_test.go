package ckks

import (
	"math"
	"slices"
	"testing"

	"github.com/tuneinsight/lattigo/v6/core/rlwe"
	lattigo "github.com/tuneinsight/lattigo/v6/schemes/ckks"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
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

// Lattigo's own Decryptor and Encoder must read a folded upload, and find in it
// as much noise as the plan assumes: too little would be insecure.
func TestLattigoDecryptsOurCiphertexts(t *testing.T) {
	forProfiles(t, func(t *testing.T, profile plan.Profile) {
		p := oneCiphertextKey(profile).Plan()
		p.Residue.DroppedBits = 0 // their rounding would hide the noise
		k := must.Get(GenerateKey(p))
		a := runRound(k, []uint64{1}, uniform)

		ciphertext := lattigo.NewCiphertext(k.scheme, 1, k.scheme.MaxLevel())
		ciphertext.IsNTT, ciphertext.IsBatched, ciphertext.Scale = false, profile == plan.Standard, rlwe.NewScale(p.Scale)
		modulusBits, _ := p.ModulusBits()
		readRows(slices.Concat(ciphertext.Value[0].Coeffs, ciphertext.Value[1].Coeffs), a.sum, modulusBits/len(p.Residue.Primes))
		secret := rlwe.NewSecretKey(k.scheme)
		k.secretKey(k.scheme.RingQ(), secret.Value.Q, testRound, 0, 0)
		plaintext := rlwe.NewDecryptor(k.scheme, secret).DecryptNew(ciphertext)

		n := k.scheme.N()
		values, want := make([]float64, n), 10.5+1.0/12
		if profile == plan.Compact {
			if err := k.encoder.Decode(plaintext, values); err != nil {
				t.Fatal(err)
			}
		} else {
			slots := make([]complex128, n/2)
			if err := k.encoder.Decode(plaintext, slots); err != nil {
				t.Fatal(err)
			}
			for i, slot := range slots {
				values[i], values[i+n/2] = real(slot), imag(slot)
			}
			want = 10.5 * (4*float64(n)/3 + 1) * float64(n)
		}
		variance := 0.0
		for i, v := range a.average {
			variance += math.Pow((values[i]-v)*p.Scale, 2) / float64(len(a.average))
		}
		if math.Abs(variance/want-1) > 0.2 {
			t.Errorf("the noise has variance %g, want %g", variance, want)
		}
	})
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
