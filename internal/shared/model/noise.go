package model

import (
	"math"
	"slices"
)

// Two tensors that were only nearly tied end up within three times the error bound of their averages.
// Up to this error bound, that is still within the 1e-3 that is promised.
const coarsestTied = 1e-3 / 3

// RemoveImpossibleNoise undoes noise that would break a model: no variance is negative, and tied weights are equal.
// A tensor that is further off than errorBound allows is no variance, or no longer tied, and stays as it is.
func (l Layout) RemoveImpossibleNoise(averages []float32, errorBound float64) {
	parts := split(l, averages)
	for _, t := range l.Shared() {
		part := parts[t.Name]
		if len(part) > 0 && varianceName.MatchString(t.Name) && float64(slices.Min(part)) >= -errorBound {
			for i, v := range part {
				part[i] = max(v, 0)
			}
		}
		if t.TiedTo == "" {
			continue
		}
		twin := parts[t.TiedTo]
		isNear := func(a, b float32) bool { return math.Abs(float64(a)-float64(b)) <= 2*errorBound }
		if errorBound <= coarsestTied && slices.EqualFunc(part, twin, isNear) {
			copy(part, twin)
		}
	}
}
