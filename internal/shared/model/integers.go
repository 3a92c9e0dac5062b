package model

// This file is the flat vector of a summed model, whose tensors are all int64.

import (
	"encoding/binary"
	"fmt"
	"io"
)

// Int64 is the Dtype of a tensor that is summed exactly.
const Int64 = "int64"

// Summed reports whether the model is summed exactly, instead of being averaged.
func (l Layout) Summed() bool { return len(l) > 0 && l[0].Dtype == Int64 }

// CheckIntegers refuses a flat vector of the wrong length, or with a value beyond
// ±bound. Such a value could make a total wrap around.
func (l Layout) CheckIntegers(values []int64, bound float64) error {
	if err := l.checkVector(len(values), true); err != nil {
		return err
	}
	limit := int64(bound)
	for _, t := range l {
		n := t.Parameters()
		for i, v := range values[:n] {
			if v < -limit || v > limit {
				return fmt.Errorf("tensor %q has %d at %v, and a bank may send at most ±%d to this sum: "+
					"have every bank count in a coarser unit", t.Name, v, t.position(i), limit)
			}
		}
		values = values[n:]
	}
	return nil
}

// DecodeIntegers is Decode for a summed model.
func DecodeIntegers(r io.Reader, l Layout) ([]int64, error) {
	return decode(r, l, true, func(dst []int64, raw []byte, _ string) {
		for i := range dst {
			dst[i] = int64(binary.LittleEndian.Uint64(raw[8*i:]))
		}
	})
}

// EncodeIntegers is Encode for a summed model. It writes I64 tensors.
func EncodeIntegers(w io.Writer, l Layout, values []int64) error {
	return encode(w, l, values, integerDtype)
}
