package model

// This file is the digest that pins initial weights exactly.

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// fedAdamRoom begins the names of the tensors in which the Python package sends that optimizer's state.
const fedAdamRoom = "fedadam/"

// ErrNaN refuses initial weights that are not all numbers.
var ErrNaN = errors.New("the initial weights have a NaN: give others")

// InitialDigest is the SHA-256 that pins a model's initial weights. It leaves out running statistics,
// and the room for FedAdam's state.
func (l Layout) InitialDigest(weights Source[float32]) (digest [sha256.Size]byte, err error) {
	hash := sha256.New()
	for first, t := range l.Placed() {
		look := func(values []float32, _ int) error {
			if slices.ContainsFunc(values, func(v float32) bool { return v != v }) {
				return fmt.Errorf("in tensor %q, %w", t.Name, ErrNaN)
			}
			return nil
		}
		add := func(values []float32, _ int) error { _, err := hash.Write(Memory(values)); return err }
		if isStatistic(t.Name) || strings.HasPrefix(t.Name, fedAdamRoom) {
			add = nil
		}
		if err := Scan(section[float32]{weights, first}, t.Parameters(), BlockValues, look, add); err != nil {
			return digest, err
		}
	}
	return [sha256.Size]byte(hash.Sum(nil)), nil
}

// Zeros is a Source of any length.
type Zeros struct{}

// ReadValues implements Source.
func (Zeros) ReadValues(dst []float32, _ int) error {
	clear(dst)
	return nil
}
