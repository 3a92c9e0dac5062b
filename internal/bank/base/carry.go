package base

import (
	"cmp"
	"errors"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/model"
)

// Carried is a flat vector in a new shape. A tensor keeps its values if it has kept its name and its shape.
type Carried struct {
	old, fresh model.Source[float32]
	spans      []span
	// places has each tensor's position in old, or -1.
	places []int
	// Fresh names the other tensors.
	Fresh []string
}

// Carry takes the other tensors from fresh, which has the new shape. A source that is nil has only zeros.
func Carry(old model.Source[float32], from, to model.Layout, fresh model.Source[float32]) *Carried {
	c := &Carried{old: old, fresh: fresh, spans: spansOf(to), Fresh: to.AddedSince(from)}
	places := map[string]int{}
	for first, t := range from.Placed() {
		places[t.Name] = first
	}
	for _, name := range c.Fresh {
		places[name] = -1
	}
	for _, t := range to.Placed() {
		c.places = append(c.places, places[t.Name])
	}
	return c
}

// ReadValues implements [model.Source].
func (c *Carried) ReadValues(dst []float32, first int) (err error) {
	overlapping(c.spans, first, len(dst), func(i, from, to int) {
		source, at := c.fresh, first+from
		if c.places[i] >= 0 {
			source, at = c.old, at-c.spans[i].first+c.places[i]
		}
		if source == nil {
			clear(dst[from:to])
			return
		}
		err = cmp.Or(err, source.ReadValues(dst[from:to], at))
	})
	return err
}

// Replace returns old, with some of its tensors taken from fresh.
func Replace(old model.Source[float32], l model.Layout, tensors []string, fresh model.Source[float32]) *Carried {
	c := Carry(old, l, l, fresh)
	for i, s := range c.spans {
		if slices.Contains(tensors, s.name) {
			c.places[i] = -1
		}
	}
	return c
}

var errDiffers = errors.New("the weights differ")

// Matches reports whether a file has a base's weights, each either exactly or as rounded to a type of 16 bits.
func Matches(base, file model.Source[float32], count int) (bool, error) {
	err := model.Scan(base, count, model.BlockValues, func(exact []float32, first int) error {
		given, half, brain := make([]float32, len(exact)), slices.Clone(exact), slices.Clone(exact)
		model.RoundTo(half, "F16")
		model.RoundTo(brain, "BF16")
		if err := file.ReadValues(given, first); err != nil {
			return err
		}
		for i, v := range given {
			if v != exact[i] && v != half[i] && v != brain[i] {
				return errDiffers
			}
		}
		return nil
	}, nil)
	if errors.Is(err, errDiffers) {
		return false, nil
	}
	return err == nil, err
}
