package ckks

// This file is what a summed plan adds to the compact profile: whole numbers go
// in, and their exact totals come out. A float64 holds every one of them exactly.

import (
	"errors"
	"math"
)

var (
	errSummed   = errors.New("this key is for the exact sum of whole numbers, and not for an average")
	errAveraged = errors.New("this key is for an average, and not for the exact sum of whole numbers")
)

// EncryptIntegers is Encrypt for a summed plan.
func (e *Encryptor) EncryptIntegers(dst []byte, index int, values []int64) error {
	if !e.round.key.plan.Summed {
		return errAveraged
	}
	return encrypt(e, dst, index, values)
}

// DecryptTotals is Decrypt for a summed plan. It rounds the noise away, so the
// totals say nothing of the key, or of how they are split among the banks.
func (d *Decryptor) DecryptTotals(dst []int64, index int, shrunk []byte) error {
	if !d.round.key.plan.Summed {
		return errAveraged
	}
	return d.decrypt(index, len(dst), shrunk, func(averages []float64) {
		for i := range dst {
			dst[i] = int64(math.Round(averages[i] * float64(d.total)))
		}
	})
}
