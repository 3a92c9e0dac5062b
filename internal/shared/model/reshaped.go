package model

import "slices"

// AddedSince names the shared tensors whose values do not carry over from an earlier layout,
// since that shared none with the same name and shape.
func (l Layout) AddedSince(earlier Layout) (names []string) {
	shapes := map[string][]int{}
	for _, t := range earlier.Placed() {
		shapes[t.Name] = t.Shape
	}
	for _, t := range l.Placed() {
		if shape, isOld := shapes[t.Name]; !isOld || !slices.Equal(shape, t.Shape) {
			names = append(names, t.Name)
		}
	}
	return names
}
