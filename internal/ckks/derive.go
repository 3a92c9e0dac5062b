package ckks

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/tuneinsight/lattigo/v6/ring"
)

// Labels separate the uses of the federation's secret. None is a prefix of another.
const (
	idLabel     = "sealedsum id"
	keyLabel    = "sealedsum key"
	markerLabel = "sealedsum marker"
	signLabel   = "sealedsum signs"
)

// derive returns 32 bytes that only the secret's holders can compute.
func (k *Key) derive(label string, round uint64, subject []byte) []byte {
	info := append(binary.BigEndian.AppendUint64([]byte(label), round), subject...)
	derived, err := hkdf.Expand(sha256.New, k.secret, string(info), 32)
	if err != nil {
		panic(err) // only for an impossible length
	}
	return derived
}

// keystream is AES-256-CTR, counting from zero, as an endless reader.
type keystream struct{ ctr cipher.Stream }

func newKeystream(key []byte) keystream {
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err) // only for a key of the wrong length
	}
	return keystream{cipher.NewCTR(block, make([]byte, aes.BlockSize))}
}

func (s keystream) fill(p []byte) {
	clear(p)
	s.ctr.XORKeyStream(p, p)
}

// Read implements io.Reader for Lattigo's samplers, and never fails.
func (s keystream) Read(p []byte) (int, error) {
	s.fill(p)
	return len(p), nil
}

// secretKey sets s to the CKKS secret key for one body of one round, in
// r's transformed Montgomery form, which is how Lattigo keeps keys.
func (k *Key) secretKey(r *ring.Ring, s ring.Poly, round uint64, index, body int) {
	position := index*k.plan.Residue.Bodies + body
	digits := s.Coeffs[0]
	sampleDigits(digits, newKeystream(k.derive(keyLabel, round, binary.BigEndian.AppendUint64(nil, uint64(position)))))
	for level := len(r.SubRings) - 1; level >= 0; level-- { // digits are overwritten last
		q, row := r.SubRings[level].Modulus, s.Coeffs[level]
		for i, digit := range digits {
			row[i] = min(digit-1, digit-1+q)
		}
	}
	r.NTT(s, s)
	r.MForm(s, s)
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

// flipSigns negates a secret random half of one ciphertext's values, the same
// half for every bank. Doing it again undoes it. Without it, a constant vector
// would pile into a single coefficient, and every coefficient of the download
// would need the bits to hold that.
func (k *Key) flipSigns(values []float64, round uint64, index int) {
	random := make([]byte, len(values)/8)
	newKeystream(k.derive(signLabel, round, binary.BigEndian.AppendUint64(nil, uint64(index)))).fill(random)
	for i, v := range values {
		values[i] = math.Float64frombits(math.Float64bits(v) ^ uint64(random[i/8]>>(i%8))<<63)
	}
}

// addMarkers adds share times a bank's markers, one for each ciphertext of a
// round, to markers. A marker lies within the bound, like any value.
func (k *Key) addMarkers(markers []float64, round uint64, bank string, share float64) {
	random := make([]byte, 2*len(markers))
	newKeystream(k.derive(markerLabel, round, []byte(bank))).fill(random)
	unit := share * k.plan.Bound / (1 << 15)
	for i := range markers {
		markers[i] += unit * float64(int16(binary.LittleEndian.Uint16(random[2*i:])))
	}
}
