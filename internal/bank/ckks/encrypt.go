package ckks

import (
	"crypto/rand"
	"fmt"
	"math"

	"github.com/tuneinsight/lattigo/v6/ring"

	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

// Encryptor encrypts one bank's update for one round. It is not safe for
// concurrent use: make one for each goroutine.
type Encryptor struct {
	key     *Key
	round   uint64
	markers []float64

	// Buffers, reused from one ciphertext to the next.
	message []float64
	slots   []complex128
	terms   []int64 // noise, then noise plus message
	scratch []byte
	secret  ring.Poly
	public  [2]ring.Poly // a public key; compact keeps its mask in the second
	upload  []ring.Poly  // before packing
	rows    [][]uint64   // the same memory, row by row
}

// NewEncryptor returns an Encryptor for the named bank.
func (k *Key) NewEncryptor(round uint64, bank string) *Encryptor {
	r := k.scheme.RingQ()
	e := &Encryptor{
		key:     k,
		round:   round,
		markers: make([]float64, k.params.Ciphertexts()),
		message: make([]float64, k.plan.ValuesPerCiphertext+1),
		slots:   make([]complex128, r.N()/2),
		terms:   make([]int64, r.N()),
		scratch: make([]byte, 8*r.N()),
		secret:  r.NewPoly(),
		public:  [2]ring.Poly{r.NewPoly(), r.NewPoly()},
	}
	k.addMarkers(e.markers, round, bank, 1)
	polynomials := k.plan.Residue.Bodies
	if k.plan.Residue.Paired {
		polynomials = 4 // two bodies and two masks
	}
	for range polynomials {
		polynomial := r.NewPoly()
		e.upload, e.rows = append(e.upload, polynomial), append(e.rows, polynomial.Coeffs...)
	}
	return e
}

// Encrypt writes ciphertext index of the update into dst, which must hold
// exactly UploadBytes. values is that ciphertext's share of the update:
// ValuesPerCiphertext of them, or what remains for the last. Every call draws
// fresh randomness.
func (e *Encryptor) Encrypt(dst []byte, index int, values []float32) error {
	k := e.key
	if err := k.checkShare(index, len(values)); err != nil {
		return err
	}
	if len(dst) != k.params.UploadBytes() {
		return fmt.Errorf("a ciphertext takes %d bytes, not %d", k.params.UploadBytes(), len(dst))
	}
	bound := float32(k.plan.Bound)
	for i, v := range values {
		if !(math.Abs(float64(v)) <= float64(bound)) {
			return fmt.Errorf("parameter %d is %v, which is not within the bound of %v: clip the update",
				index*k.plan.ValuesPerCiphertext+i, v, bound)
		}
		e.message[i] = float64(v)
	}
	clear(e.message[len(values):])
	e.message[k.plan.ValuesPerCiphertext] = e.markers[index]

	if k.plan.Profile == plan.Standard {
		return e.encryptPair(dst, index)
	}
	e.encryptSeeded(dst, index)
	return nil
}

// Lattigo's Encryptor takes neither a mask nor a source of randomness, and was
// too slow (journal/encryption-speed.md). So the functions below state its
// equations over its ring, and a test has Lattigo decrypt and decode the result.

// encryptPair is public-key encryption of each half of the message:
// (body, mask) = ephemeral*(public key) + (message + noise, noise).
func (e *Encryptor) encryptPair(dst []byte, index int) error {
	k, r, random := e.key, e.key.scheme.RingQ(), freshKeystream()
	e.makePublicKey(index, random)

	ephemeral, n := e.secret, len(e.slots) // the secret key is no longer needed
	for half := range 2 {
		for i, v := range e.message[half*n:][:n] {
			e.slots[i] = complex(v, 0)
		}
		if err := k.encoder.IFFT(e.slots, k.scheme.LogMaxSlots()); err != nil {
			return fmt.Errorf("encoding ciphertext %d: %w", index, err)
		}
		body, mask := e.upload[2*half], e.upload[2*half+1]
		sampleTernary(r, ephemeral, random)

		sampleNoise(e.terms, random, e.scratch)
		for i, c := range e.slots {
			e.terms[i] += e.scaled(real(c))
			e.terms[i+n] += e.scaled(imag(c))
		}
		e.productPlusTerms(body, e.public[0], ephemeral)
		sampleNoise(e.terms, random, e.scratch)
		e.productPlusTerms(mask, e.public[1], ephemeral)
	}
	k.params.PackUpload(dst, nil, e.rows)
	return nil
}

// makePublicKey sets e.public to (noise - a*key, a) for a uniform a, transformed.
func (e *Encryptor) makePublicKey(index int, random keystream) {
	r := e.key.scheme.RingQ()
	e.key.secretKey(r, e.secret, e.round, index, 0)
	ring.NewUniformSampler(random, r).Read(e.public[1])
	sampleNoise(e.terms, random, e.scratch)
	e.public[0].Zero()
	addIntegers(r, e.public[0], e.terms)
	r.NTT(e.public[0], e.public[0])
	r.MulCoeffsMontgomeryThenSub(e.public[1], e.secret, e.public[0])
}

// encryptSeeded is secret-key encryption: body = message + noise - mask*key.
// The bodies can share a mask only because each has its own key.
func (e *Encryptor) encryptSeeded(dst []byte, index int) {
	k, r := e.key, e.key.scheme.RingQ()
	// The seed is public. The noise must never be drawn from it.
	seed, random := make([]byte, residue.SeedBytes), freshKeystream()
	rand.Read(seed)

	negatedMask := e.public[1]
	k.params.ExpandSeed(negatedMask.Coeffs[0], seed)
	r.Neg(negatedMask, negatedMask)
	r.NTT(negatedMask, negatedMask)
	for n, body := range e.upload {
		k.secretKey(r, e.secret, e.round, index, n)
		sampleNoise(e.terms, random, e.scratch)
		for i, v := range e.message[n*r.N():][:r.N()] {
			e.terms[i] += e.scaled(v)
		}
		e.productPlusTerms(body, negatedMask, e.secret)
	}
	k.params.PackUpload(dst, seed, e.rows)
}

func (e *Encryptor) scaled(v float64) int64 { return int64(math.RoundToEven(v * e.key.plan.Scale)) }

// productPlusTerms sets out to the coefficients of a*ternary + e.terms. Both
// factors are transformed.
func (e *Encryptor) productPlusTerms(out, a, ternary ring.Poly) {
	r := e.key.scheme.RingQ()
	r.MulCoeffsMontgomeryLazy(a, ternary, out)
	r.INTTLazy(out, out)
	addIntegers(r, out, e.terms)
}
