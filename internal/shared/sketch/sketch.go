// Package sketch is the linear sketch by which key holders screen an upload.
//
// It is the same integer matrix whatever the modulus. Nodes apply it to the ciphertexts,
// and holders to the masks times their shares of the key. Together those give the sketch
// of the plaintext, from which its norm can be estimated. The package handles no secret.
package sketch

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

const (
	// Each value is added, with a random sign, to one of Buckets in each of Repeats.
	Buckets, Repeats = 128, 3
	// CheckSums is the number of sums that cover only the check slots. Each takes a
	// slot with coefficient 1, -1, 0 or 0, so it misses a large one half the time.
	CheckSums = 24
	// Length is the number of residues in a sketch: the buckets, then the check sums.
	Length = Buckets*Repeats + CheckSums
)

// Challenge seeds the matrix. A bank that knew it could hide anything from the sketch.
type Challenge [32]byte

// Sketcher adds ciphertexts to a sketch, in any order.
type Sketcher struct {
	modulus uint64
	block   cipher.Block
	random  []byte
	// The second half of each row has what is to be subtracted from the first.
	buckets [Repeats][2 * Buckets]uint64
	// Of each check sum's four parts, the first is added and the second subtracted.
	checks [CheckSums][4]uint64
}

// New starts a sketch of residues below a modulus of at most 63 bits.
func New(c Challenge, modulus uint64) *Sketcher {
	block, _ := aes.NewCipher(c[:]) // It fails only for a key of the wrong length.
	return &Sketcher{modulus: modulus, block: block}
}

// Add adds the coefficients of ciphertext index, of which the last are its check slots.
func (s *Sketcher) Add(index int, coefficients []uint64) {
	split := len(coefficients) - plan.CheckSlots
	random, q := s.draw(index, Repeats*split+CheckSums*plan.CheckSlots), s.modulus
	for i, x := range coefficients[:split] {
		where := (*[Repeats]byte)(random[Repeats*i:])
		a, b, c := &s.buckets[0][where[0]], &s.buckets[1][where[1]], &s.buckets[2][where[2]]
		*a, *b, *c = add(*a, x, q), add(*b, x, q), add(*c, x, q)
	}
	for i, where := range random[Repeats*split:] {
		part := &s.checks[i%CheckSums][where%4]
		*part = add(*part, coefficients[split+i/CheckSums], q)
	}
}

// draw returns AES-256-CTR under the challenge, from the counter index * 2^64.
func (s *Sketcher) draw(index, bytes int) []byte {
	s.random = append(s.random[:0], make([]byte, bytes)...)
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], uint64(index))
	cipher.NewCTR(s.block, counter[:]).XORKeyStream(s.random, s.random)
	return s.random
}

// Sum returns the sketch so far.
func (s *Sketcher) Sum() []uint64 {
	sum, q := make([]uint64, 0, Length), s.modulus
	for _, row := range s.buckets {
		for i := range Buckets {
			sum = append(sum, add(row[i], q-row[Buckets+i], q))
		}
	}
	for _, parts := range s.checks {
		sum = append(sum, add(parts[0], q-parts[1], q))
	}
	return sum
}

// Merge adds the sketch of other ciphertexts to sum.
func Merge(sum, other []uint64, modulus uint64) {
	for i, x := range other {
		sum[i] = add(sum[i], x, modulus)
	}
}

func add(a, b, q uint64) uint64 { return min(a+b, a+b-q) }
