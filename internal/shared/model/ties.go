package model

import (
	"math"
	"slices"
)

// equalizeTied makes equal those of some tensors that are still tied. All began equal, but so do the copies of a
// layer, which training parts. Each tensor moves only once, and by no more than errorBound.
func equalizeTied(v Vector[float32], starts []int, length int, errorBound float64) error {
	areAllTied, err := adjust(v, starts, length, errorBound, makeEqual(0))
	if areAllTied || err != nil {
		return err
	}
	groups, err := groupByBeginning(v, starts, length, 2*errorBound)
	for _, group := range groups {
		if err == nil && len(group) > 1 && len(group) < len(starts) {
			_, err = adjust(v, group, length, errorBound, makeEqual(0))
		}
	}
	return err
}

// groupByBeginning reads only a little of each tensor, since a model may have hundreds of copies of one.
func groupByBeginning(v Vector[float32], starts []int, length int, within float64) (groups [][]int, err error) {
	var beginnings [][]float32
	isNear := func(a, b float32) bool { return math.Abs(float64(a)-float64(b)) <= within }
	for _, start := range starts {
		own := make([]float32, min(length, 1<<14))
		if err := v.ReadValues(own, start); err != nil {
			return nil, err
		}
		i := slices.IndexFunc(beginnings, func(other []float32) bool { return slices.EqualFunc(own, other, isNear) })
		if i < 0 {
			i, beginnings, groups = len(groups), append(beginnings, own), append(groups, nil)
		}
		groups[i] = append(groups[i], start)
	}
	return groups, nil
}
