package ckks

import (
	"crypto/rand"
	"fmt"
	"math"
	"slices"

	"github.com/tuneinsight/lattigo/v6/core/rlwe"
	"github.com/tuneinsight/lattigo/v6/ring"
	lattigo "github.com/tuneinsight/lattigo/v6/schemes/ckks"

	"github.com/sealedsum/sealedsum/internal/plan"
	"github.com/sealedsum/sealedsum/internal/residue"
)

// Encryptor encrypts one bank's update for one round. It is not safe for
// concurrent use: make one for each goroutine.
type Encryptor struct {
	key     *Key
	round   uint64
	markers []float64

	// Buffers, reused from one ciphertext to the next.
	message    []float64
	plaintext  *rlwe.Plaintext
	ciphertext *rlwe.Ciphertext
	secret     *rlwe.SecretKey
	rows       [][]uint64         // the upload, before packing
	public     *rlwe.PublicKey    // standard only
	generator  *rlwe.KeyGenerator // standard only
}

// NewEncryptor returns an Encryptor for the named bank.
func (k *Key) NewEncryptor(round uint64, bank string) *Encryptor {
	e := &Encryptor{
		key:        k,
		round:      round,
		markers:    make([]float64, k.params.Ciphertexts()),
		message:    make([]float64, k.plan.ValuesPerCiphertext+1),
		plaintext:  lattigo.NewPlaintext(k.scheme, k.scheme.MaxLevel()),
		ciphertext: lattigo.NewCiphertext(k.scheme, 1, k.scheme.MaxLevel()),
		secret:     rlwe.NewSecretKey(k.scheme),
	}
	k.addMarkers(e.markers, round, bank, 1)
	e.plaintext.Scale = rlwe.NewScale(k.plan.Scale)
	e.plaintext.IsNTT = false
	e.plaintext.IsBatched = k.plan.Profile == plan.Standard
	rows := k.plan.Residue.Bodies
	if k.plan.Profile == plan.Standard {
		e.public, e.generator = rlwe.NewPublicKey(k.scheme), rlwe.NewKeyGenerator(k.scheme)
		rows = 2 * 2 * len(k.plan.Residue.Primes) // a pair, each a body and a mask
	}
	e.rows = slices.Collect(slices.Chunk(make([]uint64, rows*k.scheme.N()), k.scheme.N()))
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
	return e.encryptSeeded(dst, index)
}

// encryptPair is Lattigo's public-key encryption, of each half of the message.
func (e *Encryptor) encryptPair(dst []byte, index int) error {
	k, r := e.key, e.key.scheme.RingQ()
	k.flipSigns(e.message, e.round, index)
	k.secretKey(r, e.secret.Value.Q, e.round, index, 0)
	e.generator.GenPublicKey(e.secret, e.public)
	encryptor := e.generator.WithKey(e.public)

	rows := e.rows
	for slots := range slices.Chunk(e.message, k.scheme.MaxSlots()) {
		if err := k.encoder.Encode(slots, e.plaintext); err != nil {
			return fmt.Errorf("encoding ciphertext %d: %w", index, err)
		}
		if err := encryptor.Encrypt(e.plaintext, e.ciphertext); err != nil {
			return fmt.Errorf("encrypting ciphertext %d: %w", index, err)
		}
		for _, polynomial := range e.ciphertext.Value {
			r.Reduce(polynomial, ring.Poly{Coeffs: rows}) // Lattigo may leave q for zero
			rows = rows[len(polynomial.Coeffs):]
		}
	}
	k.params.PackUpload(dst, nil, e.rows)
	return nil
}

// encryptSeeded is secret-key encryption: body = message + noise - mask*key.
// The bodies can share a mask only because each has its own key. Lattigo's
// Encryptor cannot be given a mask, so this uses its ring and its sampler.
func (e *Encryptor) encryptSeeded(dst []byte, index int) error {
	k, r := e.key, e.key.scheme.RingQ()
	// The seed is public. The noise must never be drawn from it.
	var seed, noiseKey [residue.SeedBytes]byte
	rand.Read(seed[:])
	rand.Read(noiseKey[:])
	noise := ring.NewGaussianSampler(newKeystream(noiseKey[:]), r,
		ring.DiscreteGaussian{Sigma: plan.NoiseDeviation, Bound: plan.NoiseBound}, false)

	product, mask := e.ciphertext.Value[0], e.ciphertext.Value[1]
	k.params.ExpandSeed(mask.Coeffs[0], seed[:])
	r.NTT(mask, mask)
	for n := range e.rows {
		if err := k.encoder.Encode(e.message[n*r.N():][:r.N()], e.plaintext); err != nil {
			return fmt.Errorf("encoding ciphertext %d: %w", index, err)
		}
		k.secretKey(r, e.secret.Value.Q, e.round, index, n)
		r.MulCoeffsMontgomery(mask, e.secret.Value.Q, product)
		r.INTT(product, product)
		body := ring.Poly{Coeffs: e.rows[n : n+1]}
		r.Sub(e.plaintext.Value, product, body)
		noise.ReadAndAdd(body)
		r.Reduce(body, body)
	}
	k.params.PackUpload(dst, seed[:], e.rows)
	return nil
}
