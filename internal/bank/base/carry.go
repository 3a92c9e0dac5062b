package base

import (
	"cmp"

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

// WithStatistics returns some weights, with the running statistics of others.
func WithStatistics(weights, others model.Source[float32], l model.Layout) *Carried {
	c := Carry(weights, l, l, others)
	for i, t := range l.Shared() {
		if t.IsStatistic() {
			c.places[i] = -1
		}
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
