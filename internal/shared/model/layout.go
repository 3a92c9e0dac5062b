// Package model maps a model's named tensors to the one flat vector that is
// encrypted, and reads and writes them as safetensors files.
package model

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"
)

// MaxParameters is the size of the largest model.
const MaxParameters = 1 << 35

// ErrTooLarge refuses a model of more than MaxParameters.
var ErrTooLarge = fmt.Errorf(
	"a model may have at most %d parameters: share only the tensors that are trained, or split it into several models",
	MaxParameters)

// Tensor is a tensor's name and shape. A scalar has an empty shape.
type Tensor struct {
	Name  string `json:"name"`
	Shape []int  `json:"shape"`
	// Dtype is Int64, or "" for a tensor of any floating-point type.
	Dtype string `json:"dtype,omitempty"`
	// Local says that the tensor stays at each bank. It is in no update, and may have any type.
	Local bool `json:"local,omitempty"`
	// TiedTo names an earlier tensor whose values this one shares, as an output layer may with an embedding.
	TiedTo string `json:"tied_to,omitempty"`
	// Constant is a digest of the values of a tensor that is a constant.
	Constant string `json:"constant,omitempty"`
	// Buffer says that no gradient trains the tensor. See [Tensor.IsBuffer].
	Buffer bool `json:"buffer,omitempty"`
	// Sign says whether the tensor may be negative. It is left out if that is so and its name suggests nothing else.
	Sign string `json:"sign,omitempty"`
	// Stated says that the founder has given the tensor's role and any tie, so that they are no mere proposal.
	Stated bool `json:"stated,omitempty"`
	// Start is a sample of the values from which training starts.
	Start *Sample `json:"start,omitempty"`
	// Context is the whole model's, and only the first tensor has it. See [Layout.Context].
	Context Context `json:"context,omitempty"`
}

// Layout lists a model's tensors, sorted by name. The flat vector is the values
// of those that are not local, in that order, each tensor in row-major order.
type Layout []Tensor

// Flat returns the layout of one tensor, "base", of n values.
func Flat(n int) Layout { return Layout{{Name: "base", Shape: []int{n}}} }

// Parameters returns the number of values in the tensor.
func (t Tensor) Parameters() int {
	n := 1
	for _, extent := range t.Shape {
		n *= extent
	}
	return n
}

// Shared returns the tensors of the flat vector.
func (l Layout) Shared() Layout {
	return slices.DeleteFunc(slices.Clone(l), func(t Tensor) bool { return t.Local })
}

// Local returns the tensors that stay at the bank.
func (l Layout) Local() Layout {
	return slices.DeleteFunc(slices.Clone(l), func(t Tensor) bool { return !t.Local })
}

// Parameters returns the length of the flat vector.
func (l Layout) Parameters() int {
	n := 0
	for _, t := range l {
		if !t.Local {
			n += t.Parameters()
		}
	}
	return n
}

func (l Layout) find(name string) (Tensor, bool) {
	i, found := slices.BinarySearchFunc(l, name, func(t Tensor, name string) int { return cmp.Compare(t.Name, name) })
	if !found {
		return Tensor{}, false
	}
	return l[i], true
}

// Equal reports whether two layouts have the same tensors.
func (l Layout) Equal(other Layout) bool {
	return slices.EqualFunc(l, other, func(a, b Tensor) bool {
		return a.Name == b.Name && a.Dtype == b.Dtype && a.Local == b.Local && slices.Equal(a.Shape, b.Shape)
	})
}

// Check reports whether a layout from outside is well formed.
func (l Layout) Check() error {
	total, isSummed := 0, l.Summed()
	for i, t := range l {
		if t.Name == metadataKey || !utf8.ValidString(t.Name) {
			return fmt.Errorf("%q cannot name a tensor", t.Name)
		}
		if i > 0 && l[i-1].Name >= t.Name {
			return fmt.Errorf("tensor %q is repeated or out of order: sort tensors by name", t.Name)
		}
		if t.Dtype != "" && t.Dtype != Int64 {
			return fmt.Errorf("tensor %q has the unknown type %q", t.Name, t.Dtype)
		}
		if t.Sign != "" && t.Sign != anySign && t.Sign != nonNegative {
			return fmt.Errorf("tensor %q has the unknown sign %q", t.Name, t.Sign)
		}
		if t.Local {
			continue
		}
		if isSummed && t.Dtype != Int64 {
			return fmt.Errorf("tensor %q is floating point, which is averaged, and others are int64, which is summed: "+
				"make a model of each kind", t.Name)
		}
		n := 1
		for _, extent := range t.Shape {
			if extent < 0 {
				return fmt.Errorf("tensor %q has the impossible shape %v", t.Name, t.Shape)
			}
			if extent > 0 && n > MaxParameters/extent {
				return ErrTooLarge
			}
			n *= extent
		}
		if n > MaxParameters-total {
			return ErrTooLarge
		}
		total += n
	}
	if total == 0 {
		return errors.New("the model has no parameters")
	}
	return nil
}

// CheckVector refuses a flat vector of the wrong length or kind.
func (l Layout) CheckVector(length int, isIntegers bool) error {
	switch {
	case l.Summed() && !isIntegers:
		return errors.New("the federation's model is summed exactly, so it takes int64 and not floating-point values")
	case !l.Summed() && isIntegers:
		return errors.New("the federation's model is averaged, so it takes floating-point values and not int64")
	case length != l.Parameters():
		return fmt.Errorf("got %d values, but the federation's model has %d", length, l.Parameters())
	}
	return nil
}

// CheckValues reads a flat vector, and is [Extremes.Check].
func (l Layout) CheckValues(s Source[float32], bound float64) error {
	e := l.NewExtremes()
	add := func(values []float32, first int) error { e.Add(values, first); return nil }
	if err := Scan(s, l.Parameters(), BlockValues, add, nil); err != nil {
		return err
	}
	return e.Check(bound)
}

const keepLocal = "keep it at the bank, private: an operator names it with --local in 'sealedsum model reshape'"

// position turns a row-major offset into an index on each axis.
func (t Tensor) position(offset int) []int {
	index := make([]int, len(t.Shape))
	for axis := len(index) - 1; axis >= 0; axis-- {
		index[axis] = offset % t.Shape[axis]
		offset /= t.Shape[axis]
	}
	return index
}
