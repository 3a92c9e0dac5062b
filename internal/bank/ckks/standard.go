package ckks

// This file is the standard profile: public-key CKKS with values in the slots.
//
// Lattigo's Encryptor takes neither a mask nor a source of randomness, and was
// too slow (journal/encryption-speed.md). So the functions below state its
// equations over its ring, and a test has Lattigo decrypt and decode the result.

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/tuneinsight/lattigo/v6/ring"
)

// secretKey sets s to the CKKS secret key for one ciphertext of the round.
func (r *Round) secretKey(in *ring.Ring, s ring.Poly, index int) {
	sampleTernary(in, s, r.derive(keyLabel, bigEndian(uint64(index))))
}

// addMarkers adds portion times a bank's markers, one for each ciphertext of the
// round, to markers. A marker lies within the bound, like any value.
func (r *Round) addMarkers(markers []float64, bank string, portion float64) {
	random := make([]byte, 2*len(markers))
	r.derive(markerLabel, []byte(bank)).fill(random)
	unit := portion * r.key.plan.Bound / (1 << 15)
	for i := range markers {
		markers[i] += unit * float64(int16(binary.LittleEndian.Uint16(random[2*i:])))
	}
}

// halfKeys is what one half of a pair has in common with that half of every other pair in an upload. Each pair has a
// secret key of its own, so it is a recipient of its own, and one ephemeral key may serve them all. Their masks are
// then equal, and so are those of the sum, which banks download only once (journal/one-mask.md).
type halfKeys struct {
	publicMask, ephemeral ring.Poly // transformed
	mask                  ring.Poly // ephemeral*publicMask + noise
}

func (k *Key) drawHalfKeys() (halves [2]halfKeys) {
	r, random, w := k.ring(), freshKeystream(), k.workspace()
	defer k.workspaces.Put(w)
	for i := range halves {
		h := halfKeys{r.NewPoly(), r.NewPoly(), r.NewPoly()}
		ring.NewUniformSampler(random, r).Read(h.publicMask)
		sampleTernary(r, h.ephemeral, random)
		sampleNoise(w.terms, random, w.random)
		productPlusTerms(r, h.mask, h.publicMask, h.ephemeral, w.terms)
		halves[i] = h
	}
	return halves
}

// encryptStandard is public-key encryption of each half of w.values:
// (body, mask) = ephemeral*(public key) + (message + noise, noise).
func (e *Encryptor) encryptStandard(w *workspace, dst []byte, index int) error {
	k, r, random := e.round.key, e.round.key.ring(), freshKeystream()
	w.values[k.plan.ValuesPerCiphertext] = e.markers[index]
	secret, n := w.product, len(w.slots)
	e.round.secretKey(r, secret, index)

	var rows [][]uint64
	for half, keys := range e.halves {
		for i, v := range w.values[half*n:][:n] {
			w.slots[i] = complex(v, 0)
		}
		if err := k.encoder.IFFT(w.slots, k.scheme.LogMaxSlots()); err != nil {
			return fmt.Errorf("encoding ciphertext %d: %w", index, err)
		}
		makePublicBody(r, w, keys.publicMask, secret, random)

		sampleNoise(w.terms, random, w.random)
		for i, c := range w.slots {
			w.terms[i] += int64(math.RoundToEven(real(c) * k.plan.Scale))
			w.terms[i+n] += int64(math.RoundToEven(imag(c) * k.plan.Scale))
		}
		productPlusTerms(r, w.bodies[half], w.publicBody, keys.ephemeral, w.terms)
		rows = append(append(rows, w.bodies[half].Coeffs...), keys.mask.Coeffs...)
	}
	k.params.PackUpload(dst, rows)
	return nil
}

// makePublicBody sets w.publicBody to noise - mask*secret. All three are transformed.
func makePublicBody(r *ring.Ring, w *workspace, mask, secret ring.Poly, random keystream) {
	sampleNoise(w.terms, random, w.random)
	w.publicBody.Zero()
	addIntegers(r, w.publicBody, w.terms)
	toValues(r, w.publicBody)
	r.MulCoeffsMontgomeryThenSub(mask, secret, w.publicBody)
}

// productPlusTerms sets out to the coefficients of a*ternary + terms. Both
// factors are transformed.
func productPlusTerms(r *ring.Ring, out, a, ternary ring.Poly, terms []int64) {
	multiply(r, out, a, ternary)
	addIntegers(r, out, terms)
}

// decryptStandard sets w.values to the decrypted values, and checks the marker.
//
// Exact values would give the key away to anyone who holds the aggregate, so
// they are rounded to a grid. A fixed grid would swallow every training step
// that is smaller than half of it. So each value's grid is shifted by a secret
// random offset, the same at every bank, which makes the rounding unbiased.
func (d *Decryptor) decryptStandard(w *workspace, index int, shrunk []byte) error {
	p := &d.round.key.plan
	if err := d.openStandard(w, index, shrunk); err != nil {
		return err
	}
	if !(math.Abs(w.values[p.ValuesPerCiphertext]-d.markers[index]) <= p.ErrorBound) {
		return ErrWrongSum
	}
	d.round.derive(offsetLabel, bigEndian(uint64(index))).fill(w.random[:2*len(w.values)])
	for i, v := range w.values {
		offset := (float64(binary.LittleEndian.Uint16(w.random[2*i:])) + 0.5) / (1 << 16)
		w.values[i] = (math.RoundToEven(v/p.Grid-offset) + offset) * p.Grid
	}
	return nil
}

// openStandard sets w.values to the decrypted values, noise and all. The first
// of a pair is in the slots' real parts and the second in their imaginary parts.
func (d *Decryptor) openStandard(w *workspace, index int, shrunk []byte) error {
	k := d.round.key
	r, lit := k.liftRing, k.plan.Residue
	// The lifted ring has one prime, so it uses only the first row of each buffer.
	mask, product := ring.Poly{Coeffs: w.mask.Coeffs[:1]}, ring.Poly{Coeffs: w.product.Coeffs[:1]}
	if err := k.params.UnpackShrunk(w.body, mask.Coeffs[0], shrunk); err != nil {
		return err
	}
	toValues(r, mask)
	d.round.secretKey(r, product, index)
	multiply(r, product, mask, product)
	unit := math.Ldexp(d.turn, -lit.MaskBits)
	for i, x := range product.Coeffs[0] {
		x -= liftPrime * ((liftPrime/2 - x) >> 63) // This centres x without a branch on a secret.
		// At the top of a word, arithmetic wraps as the download's modulus does.
		top := w.body[i]<<(64-lit.BodyBits) + x<<(64-lit.MaskBits)
		w.values[i] = float64(int64(top)>>(64-lit.MaskBits)) * unit
	}

	low, high := w.values[:len(w.slots)], w.values[len(w.slots):]
	for i := range w.slots {
		w.slots[i] = complex(low[i], high[i])
	}
	if err := k.encoder.FFT(w.slots, k.scheme.LogMaxSlots()); err != nil {
		return fmt.Errorf("decoding: %w", err)
	}
	for i, slot := range w.slots {
		low[i], high[i] = real(slot), imag(slot)
	}
	return nil
}
