package client

import (
	"crypto/hmac"
	"crypto/sha256"
	"math"
	"slices"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// plaintext is a model's flat vector: floats if the model is averaged, and integers if it is summed.
type plaintext interface {
	check(l model.Layout, bound float64, p plan.Plan) error
	areFinite() bool
	memory() []byte
	// encrypt works on the values of ciphertext index, of which each ciphertext has so many.
	encrypt(e *ckks.Encryptor, dst []byte, index, each int) error
}

type floats []float32

func (v floats) check(l model.Layout, bound float64, p plan.Plan) error {
	if err := l.CheckValues(v, bound); err != nil || p.HalfError {
		return err
	}
	return l.CheckRunningVariances(v, p.ErrorBound)
}

func (v floats) areFinite() bool {
	return !slices.ContainsFunc(v, func(x float32) bool { return math.IsNaN(float64(x)) || math.IsInf(float64(x), 0) })
}

func (v floats) memory() []byte { return model.Memory(v) }

func (v floats) encrypt(e *ckks.Encryptor, dst []byte, index, each int) error {
	return e.Encrypt(dst, index, valuesOf(v, index, each))
}

type integers []int64

func (v integers) check(l model.Layout, bound float64, _ plan.Plan) error {
	return l.CheckIntegers(v, bound)
}

func (integers) areFinite() bool { return true }

func (v integers) memory() []byte { return model.Memory(v) }

func (v integers) encrypt(e *ckks.Encryptor, dst []byte, index, each int) error {
	return e.EncryptIntegers(dst, index, valuesOf(v, index, each))
}

func valuesOf[T any](values []T, index, each int) []T {
	return values[index*each : min((index+1)*each, len(values))]
}

// plaintextTag lets a second Submit tell whether it has the same values as an earlier one, given their digest.
// It is a keyed hash, so that someone who reads the state folder cannot test guesses of the values.
func plaintextTag(key *ckks.Key, digest round.Hash) round.Hash {
	mac := hmac.New(sha256.New, key.Marshal())
	mac.Write(digest[:])
	return round.Hash(mac.Sum(nil))
}
