package ckks

import (
	"errors"
	"math"
	"math/bits"
	"slices"

	"github.com/sealedsum/sealedsum/internal/bank/wide"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

// Restore rebuilds a compact ciphertext from the low bits of its coefficients, and decrypts it.
// On entry values holds a guess, such as the last round's average. Each coefficient becomes the one
// with those low bits whose value is nearest to the guess, which is right if no value has moved too far.
//
// Restore cannot tell whether that is so. The caller must compare shrunk with a hash of the true
// ciphertext before it believes the values. They are then exactly those that Decrypt gives.
func (d *Decryptor) Restore(shrunk []byte, values []float32, index int, low []byte, lowBits int) error {
	k := d.round.key
	if d.err != nil {
		return d.err
	}
	if err := k.checkValueCount(index, len(values)); err != nil {
		return err
	}
	if lowBits == 0 || k.plan.Residue.LowBitsFor(lowBits) != lowBits || k.plan.Summed ||
		len(low) != k.params.LowBytes(lowBits) || len(shrunk) != k.params.ShrunkBytes() {
		return errors.New("these are not the low bits of a compact average")
	}
	w := k.workspace()
	defer k.workspaces.Put(w)
	k.params.UnpackLowBits(w.body, low, lowBits)
	keyPart, bodyBits := d.keyPart(w, index), k.plan.Residue.BodyBits
	perValue := math.Ldexp(1/d.turn, bodyBits+plan.GuardBits)
	wide.Widen(w.values, values)
	clear(w.values[len(values):]) // The padding and the check slots are zero, and any flags are small.
	wide.Complete(w.body, keyPart, w.values, perValue, lowBits, bodyBits)
	k.params.PackShrunkBody(shrunk, w.body)
	err := d.decodeCompact(w, keyPart)
	k.clamp(values, w.values)
	return err
}

// LowBitsNeeded returns the fewest low bits with which Restore is sure to be right, if no value is
// further than step from its guess.
func (d *Decryptor) LowBitsNeeded(step float64) int {
	// The guess, the key's part and the decrypted value are each rounded, by less than one unit.
	units := step/math.Ldexp(d.turn, -d.round.key.plan.Residue.BodyBits) + 3
	return bits.Len64(uint64(min(units, 1<<62))) + 1
}

// Conceal encrypts or decrypts, in place, something about one ciphertext that a bank keeps on its
// own disk. It only hides the bytes. A nonce and an index must never conceal two different things.
func (k *Key) Conceal(data []byte, nonce [16]byte, index int) {
	key := k.expand(slices.Concat([]byte(concealLabel), nonce[:], bigEndian(uint64(index))))
	newKeystream(key).ctr.XORKeyStream(data, data)
}
