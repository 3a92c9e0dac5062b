package client

import (
	"encoding/binary"
	"io"
	"slices"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/model"
)

// plaintext is a model's flat vector: floats if the model is averaged, and integers if it is summed.
type plaintext interface {
	check(l model.Layout, bound float64) error
	writeTo(w io.Writer)
	// encrypt and decrypt work on the values of ciphertext index, of which each ciphertext has so many.
	encrypt(e *ckks.Encryptor, dst []byte, index, each int) error
}

type floats []float32

func (v floats) check(l model.Layout, bound float64) error { return l.CheckValues(v, bound) }

func (v floats) writeTo(w io.Writer) { writeLittleEndian(w, []float32(v)) }

func (v floats) encrypt(e *ckks.Encryptor, dst []byte, index, each int) error {
	return e.Encrypt(dst, index, share(v, index, each))
}

type integers []int64

func (v integers) check(l model.Layout, bound float64) error { return l.CheckIntegers(v, bound) }

func (v integers) writeTo(w io.Writer) { writeLittleEndian(w, []int64(v)) }

func (v integers) encrypt(e *ckks.Encryptor, dst []byte, index, each int) error {
	return e.EncryptIntegers(dst, index, share(v, index, each))
}

func share[T any](values []T, index, each int) []T {
	return values[index*each : min((index+1)*each, len(values))]
}

// writeLittleEndian is for a hash, which never fails.
func writeLittleEndian[T float32 | int64](w io.Writer, values []T) {
	var buf []byte
	for chunk := range slices.Chunk(values, 4096) {
		buf, _ = binary.Append(buf[:0], binary.LittleEndian, chunk)
		w.Write(buf)
	}
}
