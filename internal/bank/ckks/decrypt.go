package ckks

import (
	"errors"
	"fmt"

	"github.com/tuneinsight/lattigo/v6/ring"

	"github.com/sealedsum/sealedsum/internal/bank/narrow"
	"github.com/sealedsum/sealedsum/internal/bank/wide"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

// ErrWrongSum means that a ciphertext's check slots or its marker show that it
// is not the stated banks' weighted sum for this round, index and key.
var ErrWrongSum = errors.New("this is not the sum of the listed banks: a bank was dropped, doubled or invented, " +
	"or the key, round or weights are wrong, or the ciphertext is damaged")

// Contributor is a bank whose update is in an aggregate.
type Contributor struct {
	Bank   string
	Weight uint64
	Nonce  [NonceBytes]byte
}

// Decryptor decrypts one round's aggregate. It is safe for concurrent use.
type Decryptor struct {
	round   *Round
	err     error     // why the contributors cannot be right
	total   uint64    // their weight
	gain    uint64    // what the servers multiplied the sum by
	turn    float64   // what the download's whole modulus is worth in values
	slack   float64   // compact: how far from zero a check slot may be
	secret  ring.Poly // compact: the gain times the sum of the uploads' keys, transformed
	markers []float64 // standard: the weighted average, for each ciphertext

	// Only differences use these.
	narrowKey   *narrow.Factors // the sum of the uploads' keys
	unit, noise float32         // the least step, and the largest that noise can make
}

// NewDecryptor returns a Decryptor for the aggregate of the given banks.
func (r *Round) NewDecryptor(banks []Contributor) *Decryptor {
	if r.key.plan.Profile == plan.Compact {
		return r.NewDecryptorWithKeySum(banks, r.keySum(banks))
	}
	d := r.newDecryptor(banks)
	d.markers = make([]float64, r.key.params.Ciphertexts())
	for _, b := range banks {
		r.addMarkers(d.markers, b.Bank, float64(b.Weight)/float64(d.total))
	}
	return d
}

// NewDecryptorWithKeySum is NewDecryptor for a caller that has the sum of the
// keys of the banks' uploads. It is only for the compact profile.
func (r *Round) NewDecryptorWithKeySum(banks []Contributor, sum UploadKey) *Decryptor {
	d := r.newDecryptor(banks)
	if d.err == nil {
		d.err = r.key.checkUploadKey(sum)
	}
	if d.err == nil && r.key.plan.Differences {
		d.narrowKey, d.unit = narrow.NewKey(sum), float32(r.key.plan.StepUnit(d.total))
		d.noise = float32(r.key.plan.NoiseLimit(len(banks))) * d.unit
	} else if d.err == nil {
		d.secret, d.slack = r.key.transformKey(sum, d.gain), r.key.checkSlotLimit(len(banks), d.total)
	}
	return d
}

func (r *Round) newDecryptor(banks []Contributor) *Decryptor {
	k, d := r.key, &Decryptor{round: r}
	for _, b := range banks {
		d.total = residue.AddWeights(d.total, b.Weight)
	}
	err := k.plan.Residue.CheckSum(len(banks), d.total)
	if err == nil && k.plan.Summed && d.total != uint64(len(banks)) {
		err = errors.New("in a sum every bank weighs 1")
	}
	if err == nil {
		d.gain, err = k.params.Gain(d.total)
	}
	if err != nil {
		d.err = fmt.Errorf("these banks cannot have made an aggregate: %w", err)
		return d
	}
	d.turn = k.plan.Modulus() / (float64(d.gain*d.total) * k.plan.Scale)
	return d
}

// Decrypt writes the weighted average for ciphertext index into dst, whose
// length is that ciphertext's part of the update. It leaves dst alone unless
// the check slots or the marker are right.
func (d *Decryptor) Decrypt(dst []float32, index int, shrunk []byte) error {
	if d.round.key.plan.Summed {
		return errSummed
	}
	return d.decrypt(index, len(dst), shrunk, func(averages []float64) {
		d.round.key.clamp(dst, averages)
	})
}

// clamp brings averages within the bound. The true ones are, so that only reduces the
// error. It also makes the result a legal update for the next round.
func (k *Key) clamp(dst []float32, averages []float64) { wide.Clamp(dst, averages, k.plan.Bound) }

// decrypt hands use the averages of one ciphertext, if they pass its check.
func (d *Decryptor) decrypt(index, count int, shrunk []byte, use func(averages []float64)) error {
	k := d.round.key
	if d.err != nil {
		return d.err
	}
	if k.plan.Differences {
		return errDifferences
	}
	if err := k.checkValueCount(index, count); err != nil {
		return err
	}
	w := k.workspace()
	defer k.workspaces.Put(w)
	decrypt := d.decryptCompact
	if k.plan.Profile == plan.Standard {
		decrypt = d.decryptStandard
	}
	if err := decrypt(w, index, shrunk); err != nil {
		return fmt.Errorf("ciphertext %d: %w", index, err)
	}
	use(w.values)
	return nil
}
