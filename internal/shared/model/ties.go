package model

import (
	"hash/maphash"
	"math"
	"slices"
)

// TiesIn returns those of the layout's ties that a flat vector keeps exactly, as [Tensor.TiedTo] by name.
// It returns nil only if the layout has none.
func (l Layout) TiesIn(v Source[float32]) (map[string]string, error) {
	groups := l.ties()
	if len(groups) == 0 {
		return nil, nil
	}
	names, kept := map[int]string{}, map[string]string{}
	for first, t := range l.Placed() {
		names[first] = t.Name
	}
	for tie, starts := range groups {
		leader, _ := l.find(tie.leader)
		parts, err := equalParts(v, starts, leader.Parameters())
		if err != nil {
			return nil, err
		}
		for _, part := range parts {
			for _, start := range part[1:] {
				kept[names[start]] = names[part[0]]
			}
		}
	}
	return kept, nil
}

// equalParts returns the sets of two or more equal tensors. It reads a tensor only while it is like another.
func equalParts(v Source[float32], starts []int, length int) ([][]int, error) {
	parts, seed, values := [][]int{starts}, maphash.MakeSeed(), make([]float32, min(length, BlockValues))
	for first, count := range blocks(length, BlockValues) {
		var finer [][]int
		for _, part := range parts {
			places := map[uint64]int{}
			for _, start := range part {
				if err := v.ReadValues(values[:count], start+first); err != nil {
					return nil, err
				}
				sum := maphash.Bytes(seed, Memory(values[:count]))
				if _, isKnown := places[sum]; !isKnown {
					places[sum], finer = len(finer), append(finer, nil)
				}
				finer[places[sum]] = append(finer[places[sum]], start)
			}
		}
		parts = slices.DeleteFunc(finer, func(part []int) bool { return len(part) < 2 })
	}
	return parts, nil
}

// WithTies returns the layout with what [Layout.TiesIn] gave in place of its own ties, unless that is nil.
func (l Layout) WithTies(ties map[string]string) Layout {
	if ties == nil {
		return l
	}
	l = slices.Clone(l)
	for i := range l {
		l[i].TiedTo = ties[l[i].Name]
	}
	return l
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
