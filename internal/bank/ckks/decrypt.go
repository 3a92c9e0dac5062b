package ckks

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"sync"

	"github.com/tuneinsight/lattigo/v6/ring"

	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

// ErrMarker means that a ciphertext is not the stated banks' weighted sum for
// this round, index and key.
var ErrMarker = errors.New("the marker does not match: wrong key, round, banks or weights, or a damaged ciphertext")

// Contributor is a bank whose update is in an aggregate.
type Contributor struct {
	Bank   string
	Weight uint64
}

// Decryptor decrypts one round's aggregate. It is safe for concurrent use.
type Decryptor struct {
	key        *Key
	round      uint64
	err        error     // why the contributors cannot be right
	unit       float64   // the value of one step of a downloaded mask
	markers    []float64 // the weighted average, for each ciphertext
	workspaces sync.Pool
}

type workspace struct {
	bodies        []uint64
	mask, product ring.Poly
	values        []float64
	slots         []complex128
}

// NewDecryptor returns a Decryptor for the aggregate of the given banks.
func (k *Key) NewDecryptor(round uint64, banks []Contributor) *Decryptor {
	d := &Decryptor{key: k, round: round, markers: make([]float64, k.params.Ciphertexts())}
	var total, carry uint64
	for _, b := range banks {
		if total, carry = bits.Add64(total, b.Weight, 0); carry != 0 {
			total = math.MaxUint64
		}
	}
	gain, err := k.params.Gain(total)
	if err != nil {
		d.err = fmt.Errorf("these banks cannot have made an aggregate: %w", err)
		return d
	}
	d.unit = math.Ldexp(k.plan.Modulus()/(float64(gain*total)*k.plan.Scale), -k.plan.Residue.MaskBits)
	for _, b := range banks {
		k.addMarkers(d.markers, round, b.Bank, float64(b.Weight)/float64(total))
	}
	return d
}

// Decrypt writes the weighted average for ciphertext index into dst, whose
// length is that ciphertext's share of the update. It leaves dst alone unless
// the marker matches.
//
// Values are rounded to the plan's grid. Unrounded, they would give the key
// away to anyone who holds the aggregate; they never leave this package.
func (d *Decryptor) Decrypt(dst []float32, index int, shrunk []byte) error {
	if d.err != nil {
		return d.err
	}
	if err := d.key.checkShare(index, len(dst)); err != nil {
		return err
	}
	w := d.workspace()
	defer d.workspaces.Put(w)
	if err := d.open(w, index, shrunk); err != nil {
		return err
	}
	p := &d.key.plan
	if !(math.Abs(w.values[p.ValuesPerCiphertext]-d.markers[index]) <= p.ErrorBound) {
		return fmt.Errorf("ciphertext %d: %w", index, ErrMarker)
	}
	for i := range dst {
		// Adding zero clears the sign of a negative zero, which is the noise's sign.
		rounded := math.RoundToEven(w.values[i]/p.Grid)*p.Grid + 0
		dst[i] = float32(max(-p.Bound, min(rounded, p.Bound)))
	}
	return nil
}

func (d *Decryptor) workspace() *workspace {
	if w, ok := d.workspaces.Get().(*workspace); ok {
		return w
	}
	r, count := d.key.liftRing, d.key.plan.ValuesPerCiphertext+1
	return &workspace{
		bodies: make([]uint64, count), mask: r.NewPoly(), product: r.NewPoly(),
		values: make([]float64, count), slots: make([]complex128, r.N()/2),
	}
}

// open sets w.values to the decrypted values, noise and all.
func (d *Decryptor) open(w *workspace, index int, shrunk []byte) error {
	k, r, lit := d.key, d.key.liftRing, d.key.plan.Residue
	if err := k.params.UnpackShrunk(w.bodies, w.mask.Coeffs[0], shrunk); err != nil {
		return err
	}
	r.NTT(w.mask, w.mask)
	for n := range lit.Bodies {
		k.secretKey(r, w.product, d.round, index, n)
		r.MulCoeffsMontgomery(w.mask, w.product, w.product)
		r.INTT(w.product, w.product)
		body, values := w.bodies[n*lit.Degree:], w.values[n*lit.Degree:]
		for i, product := range w.product.Coeffs[0] {
			product -= liftPrime * ((liftPrime/2 - product) >> 63) // centred, without a branch on a secret
			// At the top of a word, arithmetic wraps as the download's modulus does.
			turn := body[i]<<(64-lit.BodyBits) + product<<(64-lit.MaskBits)
			values[i] = float64(int64(turn)>>(64-lit.MaskBits)) * d.unit
		}
	}
	if k.plan.Profile == plan.Standard {
		return d.decodeSlots(w, index)
	}
	return nil
}

// decodeSlots turns coefficients into values. The first of a pair is in the
// slots' real parts and the second in their imaginary parts.
func (d *Decryptor) decodeSlots(w *workspace, index int) error {
	low, high := w.values[:len(w.slots)], w.values[len(w.slots):]
	for i := range w.slots {
		w.slots[i] = complex(low[i], high[i])
	}
	if err := d.key.encoder.FFT(w.slots, d.key.scheme.LogMaxSlots()); err != nil {
		return fmt.Errorf("decoding ciphertext %d: %w", index, err)
	}
	for i, slot := range w.slots {
		low[i], high[i] = real(slot), imag(slot)
	}
	return nil
}
