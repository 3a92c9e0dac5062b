package model

// Noise can break a model: a variance below 0 gives NaN, and Transformers unties weights that differ at all.
// A fetch removes such noise. It cannot tell that from a true value, so the error may grow by as much as it moves one.

import (
	"fmt"
	"math"
	"slices"
)

// IsSensitiveToNoise reports whether the model shares a variance or a tied pair.
func (l Layout) IsSensitiveToNoise() bool {
	isSensitive := func(t Tensor) bool { return t.TiedTo != "" || varianceName.MatchString(t.Name) }
	return !l.Summed() && slices.ContainsFunc(l.Shared(), isSensitive)
}

func isRunningVariance(name string) bool { return isStatistic(name) && varianceName.MatchString(name) }

// CheckRunningVariances refuses one that is further below 0 than noise could have put it. If every bank checks
// that, raising their average to 0 leaves it within errorBound.
func (l Layout) CheckRunningVariances(values []float32, errorBound float64) error {
	parts := split(l, values)
	for _, t := range l.Shared() {
		if isRunningVariance(t.Name) && isBelow(parts[t.Name], -errorBound) {
			return fmt.Errorf("tensor %q has %v and is named like a running variance, which this model's plan is too "+
				"coarse to let be negative. Have 'sealedsum model reshape' plan it again, or %s",
				t.Name, slices.Min(parts[t.Name]), keepLocal)
		}
	}
	return nil
}

func isBelow(values []float32, limit float64) bool {
	return len(values) > 0 && float64(slices.Min(values)) < limit
}

// RemoveImpossibleNoise makes variances no less than 0, and tied weights equal. It moves no value by more than
// errorBound: a tensor that is further off is no variance, or no longer tied, and stays as it is.
// Unless the plan has room for that move, it raises only what [Layout.CheckRunningVariances] has checked.
func (l Layout) RemoveImpossibleNoise(averages []float32, errorBound float64, hasRoom bool) {
	parts := split(l, averages)
	for _, t := range l.Shared() {
		part := parts[t.Name]
		mayRaise := isRunningVariance(t.Name) || hasRoom && varianceName.MatchString(t.Name)
		if mayRaise && !isBelow(part, -errorBound) {
			for i, v := range part {
				part[i] = max(v, 0)
			}
		}
	}
	if hasRoom {
		for _, tied := range l.ties(parts) {
			makeEqual(tied, errorBound)
		}
	}
}

// ties returns the parts of each group of tied tensors. A tensor is in one group at most, so it moves only once.
func (l Layout) ties(parts map[string][]float32) map[string][][]float32 {
	groups := map[string][][]float32{}
	for _, t := range l.Shared() {
		first, _ := l.find(t.TiedTo)
		if t.TiedTo == "" || !first.canLead(t) {
			continue
		}
		if groups[first.Name] == nil {
			groups[first.Name] = append(groups[first.Name], parts[first.Name])
		}
		groups[first.Name] = append(groups[first.Name], parts[t.Name])
	}
	return groups
}

// canLead refuses the ties that no survey makes, since one operator can write a layout.
func (t Tensor) canLead(other Tensor) bool {
	if !tiedName.MatchString(t.Name) || !tiedName.MatchString(other.Name) {
		return false
	}
	return !t.Local && t.TiedTo == "" && slices.Equal(t.Shape, other.Shape)
}

// makeEqual sets all the tensors to the middle of their values, unless that would move any by more than most.
func makeEqual(tensors [][]float32, most float64) {
	middleAt := func(i int) (middle float32, move float64) {
		low, high := math.Inf(1), math.Inf(-1)
		for _, values := range tensors {
			low, high = min(low, float64(values[i])), max(high, float64(values[i]))
		}
		middle = float32((low + high) / 2)
		return middle, max(high-float64(middle), float64(middle)-low)
	}
	for i := range tensors[0] {
		if _, move := middleAt(i); move > most {
			return
		}
	}
	for i := range tensors[0] {
		middle, _ := middleAt(i)
		for _, values := range tensors {
			values[i] = middle
		}
	}
}
