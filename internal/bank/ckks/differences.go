package ckks

// This file is a model of differences: the compact profile in package narrow's ring. A ciphertext has its values,
// then its flags, then its check slots, so each can be made and read by itself.

import (
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/sealedsum/sealedsum/internal/bank/narrow"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

var (
	errDifferences  = errors.New("this key is for differences from a base, and not for whole weights")
	errWholeWeights = errors.New("this key is not for differences from a base")
)

// MoveError is the largest move of one ciphertext, which is beyond the step bound or is not a number.
type MoveError struct {
	Parameter   int
	Move, Bound float32
}

func (e *MoveError) Error() string {
	if move := float64(e.Move); math.IsNaN(move) || math.IsInf(move, 0) {
		return fmt.Sprintf("parameter %d has moved by %v: check whether training diverged", e.Parameter, e.Move)
	}
	return fmt.Sprintf("parameter %d has moved by %v, which is beyond the step bound of %v; a step bound of %g would do",
		e.Parameter, e.Move, e.Bound, plan.StepBoundFor(e.Move))
}

// narrowWorkspace is the memory for one ciphertext.
type narrowWorkspace struct {
	product, body narrow.Poly
	values        [narrow.Degree]float32
	coins         narrow.Coins
}

var narrowWorkspaces = sync.Pool{New: func() any { return new(narrowWorkspace) }}

// narrowProduct sets w.product to a key times a ciphertext's mask, and overwrites w.body.
func (r *Round) narrowProduct(w *narrowWorkspace, index int, key *narrow.Factors) {
	narrow.Sample(w.product[:], r.maskStream(index).fill)
	w.product.Multiply(key, &w.body)
}

func (k *Key) checkPart(index int, rows *Rows, values, base []float32) error {
	switch {
	case !k.plan.Differences:
		return errWholeWeights
	case rows.Parameters() != k.plan.Parameters:
		return fmt.Errorf("the key is for %d parameters, and the layout has %d", k.plan.Parameters, rows.Parameters())
	case len(base) != len(values):
		return fmt.Errorf("%d values cannot have a base of %d", len(values), len(base))
	}
	return k.checkValueCount(index, len(values))
}

// EncryptMoves is Encrypt for a model of differences. base is the same part of the common base as moves is of the
// bank's move. It is read only to see which of its values are zero.
func (e *Encryptor) EncryptMoves(dst []byte, index int, rows *Rows, moves, base []float32) error {
	k, p := e.round.key, &e.round.key.plan
	if err := k.checkPart(index, rows, moves, base); err != nil {
		return err
	}
	if err := e.checkUpload(dst); err != nil {
		return err
	}
	first := index * p.ValuesPerCiphertext
	if err := checkMoves(moves, first, float32(p.Bound)); err != nil {
		return err
	}
	movements, err := movementsOf(p, rows.Blocks(first, len(moves)), moves, base)
	if err != nil {
		return fmt.Errorf("among parameters %d to %d, %w", first, first+len(moves)-1, err)
	}
	if err := e.useOnce(index); err != nil {
		return err
	}
	w, random := narrowWorkspaces.Get().(*narrowWorkspace), freshKeystream()
	defer narrowWorkspaces.Put(w)
	e.round.narrowProduct(w, index, e.narrowKey)
	narrow.Encode(w.body[:], moves, p.Scale*float64(e.weight))
	clear(w.body[len(moves):])
	flags := flagged{p, rows, e.round.number, first, base}
	flags.raise(w.body[p.ValuesPerCiphertext:narrow.Degree-plan.DifferenceCheckSlots], movements, moves, random)
	w.body.AddNoise(random.fill, &w.coins)
	w.body.Conceal(&w.product, uint32(p.Residue.Primes[0]))
	k.params.PackWords(dst, w.body[:])
	return nil
}

func checkMoves(moves []float32, first int, bound float32) error {
	_, largest := narrow.Magnitudes(moves)
	if largest <= bound {
		return nil
	}
	at := 0
	for math.Float32bits(moves[at])&math.MaxInt32 != math.Float32bits(largest) {
		at++
	}
	return &MoveError{first + at, moves[at], bound}
}

// DecryptSteps is Decrypt for a model of differences, and gives the weighted average of the moves. That is exactly
// zero in a block that nobody moved, and for the zeros of base that nobody moved. Every processor gets the same bits.
func (d *Decryptor) DecryptSteps(steps []float32, index int, rows *Rows, shrunk []byte, base []float32) error {
	k, p := d.round.key, &d.round.key.plan
	if d.err != nil {
		return d.err
	}
	if err := k.checkPart(index, rows, steps, base); err != nil {
		return err
	}
	w := narrowWorkspaces.Get().(*narrowWorkspace)
	defer narrowWorkspaces.Put(w)
	d.round.narrowProduct(w, index, d.narrowKey)
	if err := k.params.UnpackWords(w.body[:], shrunk); err != nil {
		return fmt.Errorf("ciphertext %d: %w", index, err)
	}
	narrow.Reveal(&w.values, &w.product, &w.body, p.Residue.BodyBits, d.unit)
	if !areWithin(w.values[narrow.Degree-plan.DifferenceCheckSlots:], d.noise) {
		return fmt.Errorf("ciphertext %d: %w", index, ErrWrongSum)
	}
	values := w.values[:len(steps)]
	flags := flagged{p, rows, d.round.number, index * p.ValuesPerCiphertext, base}
	flags.obey(w.values[p.ValuesPerCiphertext:], values, d.noise, d.unit)
	if bound := float32(p.Bound); !areWithin(values, bound) {
		for i, v := range values {
			values[i] = max(-bound, min(v, bound))
		}
	}
	copy(steps, values)
	return nil
}
