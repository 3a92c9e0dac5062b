package ckks

// This file is the compact profile. Every upload has a key of its own, and all
// uploads of a round use the same public masks. The sum of the uploads is then a
// ciphertext under the sum of the keys, and no mask ever has to be sent.

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/tuneinsight/lattigo/v6/ring"

	"github.com/sealedsum/sealedsum/internal/bank/narrow"
	"github.com/sealedsum/sealedsum/internal/bank/wide"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

// UploadKey is the key of one upload, or a sum of such keys: the coefficients of
// a polynomial, each below plan.CompactPrime. For differences it is the polynomial's
// values instead, each below plan.NarrowPrime.
type UploadKey []uint64

var errNoUploadKeys = errors.New("only the compact profile has a key for each upload")

// Add adds another key of the same plan to this one.
func (sum UploadKey) Add(key UploadKey, p plan.Plan) {
	q := p.RingPrimes()[0]
	for i, x := range key {
		sum[i] = wide.ReduceOnce(sum[i]+x, q)
	}
}

// sampleKey draws a uniform key. scratch holds 8 bytes for each of its numbers.
func (k *Key) sampleKey(key UploadKey, random keystream, scratch []byte) {
	if !k.plan.Differences {
		random.fill(scratch[:8*len(key)])
		wide.Uniform(key, scratch)
		return
	}
	w := narrowWorkspaces.Get().(*narrowWorkspace)
	defer narrowWorkspaces.Put(w)
	narrow.Sample(w.body[:], random.fill)
	for i := range key {
		key[i] = uint64(w.body[i])
	}
}

// fewestKeysForACore take a few milliseconds. Fewer are not worth waking a core for.
const fewestKeysForACore = 128

// keySum derives the keys of these uploads from the federation's secret, and adds
// them up on all cores. A key depends on its bank's weight, so that a manifest which
// misstates a weight fails the check slots too.
func (r *Round) keySum(banks []Contributor) UploadKey {
	total := make(UploadKey, r.key.ring().N())
	var mu sync.Mutex
	var workers sync.WaitGroup
	for some := range slices.Chunk(banks, max(len(banks)/runtime.GOMAXPROCS(0)+1, fewestKeysForACore)) {
		workers.Go(func() {
			sum := r.keySumOnOneCore(some)
			mu.Lock()
			defer mu.Unlock()
			total.Add(sum, r.key.plan)
		})
	}
	workers.Wait()
	return total
}

func (r *Round) keySumOnOneCore(banks []Contributor) UploadKey {
	n := r.key.ring().N()
	sum, key, scratch := make(UploadKey, n), make(UploadKey, n), make([]byte, 8*n)
	for _, b := range banks {
		upload := slices.Concat(b.Nonce[:], bigEndian(b.Weight), []byte(b.Bank))
		r.key.sampleKey(key, r.derive(uploadKeyLabel, upload), scratch)
		sum.Add(key, r.key.plan)
	}
	return sum
}

func (k *Key) checkUploadKey(key UploadKey) error {
	if k.plan.Profile != plan.Compact {
		return errNoUploadKeys
	}
	if n := k.ring().N(); len(key) != n || slices.Max(key) >= plan.CompactPrime {
		return fmt.Errorf("a sum of keys must have %d coefficients, all below the modulus", n)
	}
	return nil
}

// transformKey returns factor times key, in the form that multiplies a mask.
func (k *Key) transformKey(key UploadKey, factor uint64) ring.Poly {
	r := k.ring()
	s := r.NewPoly()
	copy(s.Coeffs[0], key)
	r.MulScalar(s, factor, s)
	r.NTT(s, s)
	r.MForm(s, s)
	return s
}

// WithMasksKept returns the same round with all its masks worked out in advance,
// which takes 8 bytes a parameter. That saves time only in a process that
// encrypts for many banks, such as a load generator.
func (r *Round) WithMasksKept() *Round {
	kept := &Round{key: r.key, context: r.context}
	if r.key.plan.Profile != plan.Compact || r.key.plan.Differences {
		return kept
	}
	w := r.key.workspace()
	defer r.key.workspaces.Put(w)
	for index := range r.key.params.Ciphertexts() {
		mask := r.mask(w, index)
		kept.masks = append(kept.masks, *mask.CopyNew())
	}
	return kept
}

// mask returns the public mask of a ciphertext, transformed. Each bank derives
// it for itself, because a mask that a server had chosen could expose the key.
//
// The transform is one to one, so values that are drawn uniformly are the transform of a
// uniform mask. docs/ciphertexts.md names the points at which Lattigo takes them.
func (r *Round) mask(w *workspace, index int) ring.Poly {
	if r.masks != nil {
		return r.masks[index]
	}
	r.maskStream(index).fill(w.random)
	wide.Uniform(w.mask.Coeffs[0], w.random)
	return w.mask
}

func (r *Round) maskStream(index int) keystream {
	seed := sha256.Sum256(slices.Concat([]byte(maskLabel), r.context, bigEndian(uint64(index))))
	return newKeystream(seed[:])
}

// timesMask returns the coefficients of a transformed key times a ciphertext's mask.
func (r *Round) timesMask(w *workspace, index int, key ring.Poly) []uint64 {
	multiply(r.key.ring(), w.product, r.mask(w, index), key)
	return w.product.Coeffs[0]
}

// encryptCompact works out weight*message + noise - mask*key, and rounds it from
// the ring's prime to the much smaller one of the upload.
func (e *Encryptor) encryptCompact(w *workspace, dst []byte, index int) {
	k := e.round.key
	body := e.round.timesMask(w, index, e.secret)
	// The noise is twice as wide as the usual, because whoever knows the sum of the keys also learns that of the noises.
	tossCoins(w.terms, 2*plan.CompactNoiseBound, freshKeystream(), w.random)
	wide.Encode(w.terms, w.values, k.plan.Scale*float64(e.weight))
	wide.SubtractFrom(body, w.terms)
	wide.Rescale(body, k.plan.Residue.Primes[0])
	k.params.PackUpload(dst, [][]uint64{body})
}

// decryptCompact sets w.values to the decrypted values, and checks the check slots.
//
// The key's part is rounded before it is added, like the download itself. So
// even exact output shows only the top bits of mask*key, from which the key
// cannot be solved, and the output needs no further rounding.
func (d *Decryptor) decryptCompact(w *workspace, index int, shrunk []byte) error {
	k := d.round.key
	if err := k.params.UnpackShrunk(w.body, nil, shrunk); err != nil {
		return err
	}
	return d.decodeCompact(w, d.keyPart(w, index))
}

// keyPart returns the mask times the key, rounded to a little more than the download's width.
func (d *Decryptor) keyPart(w *workspace, index int) []uint64 {
	products := d.round.timesMask(w, index, d.secret)
	wide.Rescale(products, 1<<(d.round.key.plan.Residue.BodyBits+plan.GuardBits))
	return products
}

// decodeCompact sets w.values from w.body and the key's part, and checks the check slots.
func (d *Decryptor) decodeCompact(w *workspace, keyPart []uint64) error {
	k := d.round.key
	width := k.plan.Residue.BodyBits
	wide.Decode(w.values, w.body, keyPart, width, math.Ldexp(d.turn, -width-plan.GuardBits))
	for _, slot := range w.values[k.plan.ValuesPerCiphertext:] {
		if !(math.Abs(slot) <= d.slack) {
			return ErrWrongSum
		}
	}
	return nil
}
