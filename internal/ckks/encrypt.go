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
	if k.plan.Profile == plan.Standard {
		e.public, e.generator = rlwe.NewPublicKey(k.scheme), rlwe.NewKeyGenerator(k.scheme)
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

	if err := k.encoder.Encode(e.message, e.plaintext); err != nil {
		return fmt.Errorf("encoding ciphertext %d: %w", index, err)
	}
	k.secretKey(k.scheme.RingQ(), e.secret.Value.Q, e.round, index)
	if k.plan.Profile == plan.Standard {
		return e.encryptPublic(dst)
	}
	e.encryptSeeded(dst)
	return nil
}

// encryptPublic is Lattigo's public-key encryption.
func (e *Encryptor) encryptPublic(dst []byte) error {
	e.generator.GenPublicKey(e.secret, e.public)
	if err := e.generator.WithKey(e.public).Encrypt(e.plaintext, e.ciphertext); err != nil {
		return fmt.Errorf("encrypting: %w", err)
	}
	body, mask := e.ciphertext.Value[0], e.ciphertext.Value[1]
	r := e.key.scheme.RingQ()
	r.Reduce(body, body) // Lattigo may leave q for zero
	r.Reduce(mask, mask)
	e.key.params.PackUpload(dst, nil, slices.Concat(body.Coeffs, mask.Coeffs))
	return nil
}

// encryptSeeded is secret-key encryption, body = message + noise - mask*key.
// Lattigo's own Encryptor cannot be given a mask, so this uses its ring.
func (e *Encryptor) encryptSeeded(dst []byte) {
	// The seed is public. The noise must never be drawn from it.
	var seed, noiseKey [residue.SeedBytes]byte
	rand.Read(seed[:])
	rand.Read(noiseKey[:])

	r := e.key.scheme.RingQ()
	body, mask := e.ciphertext.Value[0], e.ciphertext.Value[1]
	e.key.params.ExpandSeed(mask.Coeffs[0], seed[:])
	r.NTT(mask, mask)
	r.MulCoeffsMontgomery(mask, e.secret.Value.Q, body)
	r.INTT(body, body)
	r.Sub(e.plaintext.Value, body, body)
	noise := ring.DiscreteGaussian{Sigma: plan.NoiseDeviation, Bound: plan.NoiseBound}
	ring.NewGaussianSampler(newKeystream(noiseKey[:]), r, noise, false).ReadAndAdd(body)
	r.Reduce(body, body)
	e.key.params.PackUpload(dst, seed[:], body.Coeffs)
}
