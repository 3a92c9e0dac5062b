package ckks

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"

	"github.com/tuneinsight/lattigo/v6/ring"

	"github.com/sealedsum/sealedsum/internal/bank/wide"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

// keystream is AES-256-CTR, counting from zero, as an endless reader.
type keystream struct{ ctr cipher.Stream }

func newKeystream(key []byte) keystream {
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err) // only for a key of the wrong length
	}
	return keystream{cipher.NewCTR(block, make([]byte, aes.BlockSize))}
}

// freshKeystream is under a key that nobody will ever see.
func freshKeystream() keystream {
	key := make([]byte, 32)
	rand.Read(key)
	return newKeystream(key)
}

func (s keystream) fill(p []byte) {
	clear(p)
	s.ctr.XORKeyStream(p, p)
}

// Read implements io.Reader for Lattigo's uniform sampler, and never fails.
func (s keystream) Read(p []byte) (int, error) {
	s.fill(p)
	return len(p), nil
}

// sampleTernary draws the coefficients of s uniformly from {-1, 0, 1}, and
// leaves s in r's transformed Montgomery form.
func sampleTernary(r *ring.Ring, s ring.Poly, random keystream) {
	digits := s.Coeffs[0]
	sampleDigits(digits, random)
	for level := len(r.SubRings) - 1; level >= 0; level-- { // digits are overwritten last
		sub, row := r.SubRings[level], s.Coeffs[level]
		q, one := sub.Modulus, ring.MForm(1, sub.Modulus, sub.BRedConstant)
		for i, digit := range digits {
			x := (digit - 1) * one
			row[i] = x + q&uint64(int64(x)>>63)
		}
	}
	toValues(r, s)
}

// sampleDigits fills digits uniformly from {0, 1, 2}. Each byte below 3^5 gives
// five, least significant first, and the other bytes are skipped.
func sampleDigits(digits []uint64, random keystream) {
	buffer := make([]byte, 1024)
	for len(digits) > 0 {
		random.fill(buffer)
		for _, b := range buffer {
			if b < 243 {
				five := [5]uint64{uint64(b % 3), uint64(b / 3 % 3), uint64(b / 9 % 3), uint64(b / 27 % 3), uint64(b / 81)}
				digits = digits[copy(digits, five[:]):]
			}
		}
	}
}

// sampleNoise draws from the centred binomial distribution that Microsoft SEAL
// also uses. It takes the same time whatever it draws. scratch holds 8 bytes
// for each coefficient.
func sampleNoise(noise []int64, random keystream, scratch []byte) {
	tossCoins(noise, 2*plan.StandardNoiseBound, random, scratch)
}

// tossCoins draws centred binomial noise. scratch holds 8 bytes for each coefficient.
func tossCoins(noise []int64, coins int, random keystream, scratch []byte) {
	clear(noise)
	for ; coins > 0; coins -= 64 {
		random.fill(scratch[:8*len(noise)])
		wide.AddHeads(noise, scratch, min(coins, 64))
	}
}
