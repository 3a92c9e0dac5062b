package model

// This file is the flat vector of a summed model, whose tensors are all int64.

import (
	"fmt"
	"slices"
)

// Int64 is the Dtype of a tensor that is summed exactly.
const Int64 = "int64"

// Summed reports whether the model is summed exactly, instead of being averaged.
func (l Layout) Summed() bool {
	return slices.ContainsFunc(l, func(t Tensor) bool { return t.Dtype == Int64 && !t.Local })
}

// IsForTrees reports whether it is the layout that Python's sealedsum.trees gives.
func (l Layout) IsForTrees() bool { return len(l) == 1 && l[0].Name == "trees" && l.Summed() }

// CheckIntegers refuses a flat vector of the wrong length, or with a value beyond
// ±bound. Such a value could make a total wrap around.
func (l Layout) CheckIntegers(values []int64, bound float64) error {
	if err := l.CheckVector(len(values), true); err != nil {
		return err
	}
	limit := int64(bound)
	for _, t := range l.Shared() {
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
