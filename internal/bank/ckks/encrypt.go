package ckks

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"sync/atomic"

	"github.com/tuneinsight/lattigo/v6/ring"

	"github.com/sealedsum/sealedsum/internal/bank/narrow"
	"github.com/sealedsum/sealedsum/internal/bank/wide"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

// NonceBytes is the length of the random number that names one encryption.
const NonceBytes = 12

// Encryptor makes one encryption of one bank's update. It is safe for
// concurrent use.
//
// It holds a key that must never encrypt one place twice: the difference
// of the two ciphertexts would be the difference of their values.
// So an Encryptor draws its own nonce, there is no way to make another with the
// same one, and it encrypts each ciphertext only once. A retry sends the same
// bytes again or starts a new Encryptor.
type Encryptor struct {
	round     *Round
	err       error // why nothing may be encrypted
	weight    uint64
	nonce     [NonceBytes]byte
	done      []atomic.Bool   // for each ciphertext
	secret    ring.Poly       // compact: the upload's key, transformed
	narrowKey *narrow.Factors // differences: the upload's key
	markers   []float64       // standard: one for each ciphertext
	halves    [2]halfKeys     // standard
}

// NewEncryptor starts a new encryption of a bank's update at the given weight.
func (r *Round) NewEncryptor(bank string, weight uint64) *Encryptor {
	e := r.newEncryptor(weight)
	if r.key.panel != nil {
		e.err = errHasHolders
	} else if r.key.plan.Profile == plan.Standard {
		e.markers, e.halves = make([]float64, r.key.params.Ciphertexts()), r.key.drawHalfKeys()
		r.addMarkers(e.markers, bank, 1)
	} else {
		e.setKey(r.keySum([]Contributor{{bank, weight, e.nonce}}))
	}
	return e
}

// NewEncryptorWithRandomKey is NewEncryptor under a key that is drawn at random
// instead of being derived from the federation's secret. Whoever decrypts must
// be given the sum of such keys. It is only for the compact profile.
func (r *Round) NewEncryptorWithRandomKey(weight uint64) (*Encryptor, UploadKey, error) {
	if r.key.plan.Profile != plan.Compact {
		return nil, nil, errNoUploadKeys
	}
	e, key := r.newEncryptor(weight), make(UploadKey, r.key.ring().N())
	r.key.sampleKey(key, freshKeystream(), make([]byte, 8*len(key)))
	e.setKey(key)
	return e, key, nil
}

func (e *Encryptor) setKey(key UploadKey) {
	if k := e.round.key; k.plan.Differences {
		e.narrowKey = narrow.NewKey(key)
	} else {
		e.secret = k.transformKey(key, 1)
	}
}

func (r *Round) newEncryptor(weight uint64) *Encryptor {
	e := &Encryptor{round: r, weight: weight, done: make([]atomic.Bool, r.key.params.Ciphertexts())}
	rand.Read(e.nonce[:])
	return e
}

// Nonce names this encryption. The manifest must carry it, beside the bank's
// name and weight, for the round to be decrypted.
func (e *Encryptor) Nonce() [NonceBytes]byte { return e.nonce }

// Encrypt writes ciphertext index of the update into dst, which must hold
// exactly UploadBytes. values is that ciphertext's part of the update:
// ValuesPerCiphertext of them, or what remains for the last.
func (e *Encryptor) Encrypt(dst []byte, index int, values []float32) error {
	if e.round.key.plan.Summed {
		return errSummed
	}
	return encrypt(e, dst, index, values)
}

func (e *Encryptor) checkUpload(dst []byte) error {
	k := e.round.key
	if e.err != nil {
		return e.err
	}
	if len(dst) != k.params.UploadBytes() {
		return fmt.Errorf("a ciphertext takes %d bytes, not %d", k.params.UploadBytes(), len(dst))
	}
	if e.weight < 1 || e.weight > k.params.MaxWeight() {
		return fmt.Errorf("a weight of %d is not from 1 to the %d that this key takes", e.weight, k.params.MaxWeight())
	}
	return nil
}

// useOnce is essential in both profiles: two bodies of one place would differ by little but their values.
func (e *Encryptor) useOnce(index int) error {
	if e.done[index].Swap(true) {
		return fmt.Errorf(
			"ciphertext %d has been encrypted already: send the same bytes again, or encrypt the whole update anew", index)
	}
	return nil
}

func encrypt[T float32 | int64](e *Encryptor, dst []byte, index int, values []T) error {
	k := e.round.key
	if k.plan.Differences {
		return errDifferences
	}
	if err := cmp.Or(e.err, k.checkValueCount(index, len(values)), e.checkUpload(dst)); err != nil {
		return err
	}
	w := k.workspace()
	defer k.workspaces.Put(w)
	bound := float32(k.plan.Bound)
	if i := widen(w.values, values, bound); i >= 0 {
		return fmt.Errorf("parameter %d is %v, which is not within the bound of %v: clip the update",
			index*k.plan.ValuesPerCiphertext+i, values[i], bound)
	}
	clear(w.values[len(values):]) // This is the padding and the check slots.
	if err := e.useOnce(index); err != nil {
		return err
	}
	if k.plan.Profile == plan.Standard {
		return e.encryptStandard(w, dst, index)
	}
	e.encryptCompact(w, dst, index)
	return nil
}

// widen converts values. It returns the place of the first that is not within a bound, or -1.
func widen[T float32 | int64](dst []float64, values []T, bound float32) int {
	if floats, areFloats := any(values).([]float32); areFloats && areWithin(floats, bound) {
		wide.Widen(dst, floats)
		return -1
	}
	for i, v := range values {
		dst[i] = float64(v)
		if !(dst[i] >= -float64(bound) && dst[i] <= float64(bound)) {
			return i
		}
	}
	return -1
}
