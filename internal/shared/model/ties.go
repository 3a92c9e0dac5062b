package model

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// CheckTies refuses an update that a fetch would spoil by making tied tensors equal. Those that the founder has stated
// must be equal. Those that were only proposed may also be further apart than noise, since a fetch then leaves them.
func (l Layout) CheckTies(update Source[float32], noise float64) (misfit, unread error) {
	at := map[int]Tensor{}
	for first, t := range l.Placed() {
		at[first] = t
	}
	for _, starts := range l.ties() {
		length, isStated, groups := at[starts[0]].Parameters(), at[starts[0]].Stated, [][]int{starts}
		if length == 0 || !isStated && noise == 0 {
			continue
		}
		if !isStated {
			if groups, unread = groupByBeginning(update, starts, length, noise); unread != nil {
				return nil, unread
			}
		}
		for _, group := range groups {
			for _, start := range group[1:] {
				gap, err := gapBetween(update, start, group[0], length, noise)
				if err != nil {
					return nil, err
				} else if gap > 0 && (isStated || gap <= noise) {
					return errUntied(at[group[0]].Name, at[start].Name, isStated), nil
				}
			}
		}
	}
	return nil, nil
}

func errUntied(one, other string, isStated bool) error {
	if isStated {
		return fmt.Errorf("tensors %q and %q are tied in the federation's model, and differ in this update: "+
			"tie them, or have an operator give the untied model to 'sealedsum model reshape'", one, other)
	}
	return fmt.Errorf("tensors %q and %q were taken to be tied, since they began equal, and now differ by no "+
		"more than noise, which a fetch would undo. If they are trained apart, have an operator state "+
		`"ties": {} in 'sealedsum model reshape --statement'`, one, other)
}

// gapBetween returns the largest difference of two tensors, or any that is more than enough.
func gapBetween(v Source[float32], one, other, length int, enough float64) (gap float64, err error) {
	a, b := make([]float32, min(length, BlockValues)), make([]float32, min(length, BlockValues))
	for first, count := range blocks(length, BlockValues) {
		if err := cmp.Or(v.ReadValues(a[:count], one+first), v.ReadValues(b[:count], other+first)); err != nil {
			return 0, err
		}
		for i := range count {
			gap = max(gap, math.Abs(float64(a[i])-float64(b[i])))
		}
		if gap > enough {
			break
		}
	}
	return gap, nil
}

// equalizeTied makes equal those of some tensors that are still tied. All began equal, but so do the copies of a
// layer, which training parts. Each tensor moves only once, and by no more than errorBound.
func equalizeTied(v Vector[float32], starts []int, length int, errorBound float64, variances []int) error {
	areAllTied, err := adjust(v, starts, length, errorBound, makeEqual(0, starts, variances))
	if areAllTied || err != nil {
		return err
	}
	groups, err := groupByBeginning(v, starts, length, 2*errorBound)
	for _, group := range groups {
		if err == nil && len(group) > 1 && len(group) < len(starts) {
			_, err = adjust(v, group, length, errorBound, makeEqual(0, group, variances))
		}
	}
	return err
}

// groupByBeginning reads only a little of each tensor, since a model may have hundreds of copies of one.
func groupByBeginning(v Source[float32], starts []int, length int, within float64) (groups [][]int, err error) {
	var beginnings [][]float32
	isNear := func(a, b float32) bool { return math.Abs(float64(a)-float64(b)) <= within }
	for _, start := range starts {
		own := make([]float32, min(length, glance))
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
