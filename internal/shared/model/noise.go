package model

// Noise can break a model: a variance below 0 gives NaN, and Transformers unties weights that differ at all.
// A fetch removes such noise. It cannot tell that from a true value, so the error may grow by as much as it moves one.

import (
	"math"
	"slices"
)

// IsSensitiveToNoise reports whether the model shares a variance or a tied pair.
func (l Layout) IsSensitiveToNoise() bool {
	isSensitive := func(t Tensor) bool { return t.hasFlags() || t.isNonNegative() }
	return !l.Summed() && slices.ContainsFunc(l.Shared(), isSensitive)
}

func (t Tensor) hasFlags() bool { return t.TiedTo != "" || t.HasSignFlags() }

// RemoveImpossibleNoise makes variances no less than 0, and tied weights equal. It moves no value by more than
// errorBound: a tensor that is further off is no variance, or no longer tied, and stays as it is.
// Unless the plan has room for that move, it raises only what [Extremes.CheckSigns] has shown to be no less than 0.
// It goes by the layout and the averages alone, so every reader of a round gets the same.
func (l Layout) RemoveImpossibleNoise(averages Vector[float32], errorBound float64, hasRoom bool) error {
	if !hasRoom {
		return l.RaiseVariances(averages, errorBound, false)
	}
	var variances []int
	for _, v := range l.NewExtremes().variances {
		variances = append(variances, v.first)
		if _, err := adjust(averages, []int{v.first}, v.end-v.first, errorBound, raiseToZero); err != nil {
			return err
		}
	}
	for tie, starts := range l.ties() {
		leader, _ := l.find(tie.leader)
		if err := equalizeTied(averages, starts, leader.Parameters(), errorBound, variances); err != nil {
			return err
		}
	}
	return nil
}

// needsNoRoom reports whether banks keep the tensor from being negative, so that raising it adds no error.
func (t Tensor) needsNoRoom() bool {
	return t.isNonNegative() && (t.Stated || isRunningVariance(t.Name))
}

// RaiseVariances is the part of [Layout.RemoveImpossibleNoise] that is about variances, for a model of differences.
// It passes over the disputed tensors, in which some bank has a negative value.
func (l Layout) RaiseVariances(averages Vector[float32], errorBound float64, hasRoom bool, disputed ...string) error {
	for first, t := range l.Placed() {
		if (t.needsNoRoom() || hasRoom && t.isRaisedAfterAStep()) && !slices.Contains(disputed, t.Name) {
			if _, err := adjust(averages, []int{first}, t.Parameters(), errorBound, raiseToZero); err != nil {
				return err
			}
		}
	}
	return nil
}

// Variances returns the positions of those that a model of differences has, but for the signed ones.
func (l Layout) Variances(signed ...string) (starts []int) {
	for first, t := range l.Placed() {
		if t.isRaisedAfterAStep() && !slices.Contains(signed, t.Name) {
			starts = append(starts, first)
		}
	}
	return starts
}

// HasTiedVariance reports whether a variance is tied to any other tensor.
func (l Layout) HasTiedVariance() bool {
	variances := l.Variances()
	for _, starts := range l.ties() {
		if firstVariance(starts, variances) >= 0 {
			return true
		}
	}
	return false
}

func firstVariance(starts, variances []int) int {
	return slices.IndexFunc(starts, func(start int) bool { _, is := slices.BinarySearch(variances, start); return is })
}

// Retie is the part that is about ties, for weights that have taken a step of gain times an average move.
// A pair that is still tied gets one momentum too, so that no noise gathers there. The momentum may be nil.
// A disputed tensor stays tied only to those that are named together with it. No tie takes one of the variances,
// which are given by their positions, below zero.
func (l Layout) Retie(
	weights, momentum Vector[float32], errorBound, gain float64, variances []int, disputed ...[]string,
) error {
	const rounding = 0x1p-23 // The error bound is that of a move, and leaves out the rounding of its weight.
	for tie, starts := range l.ties(disputed...) {
		if len(starts) < 2 {
			continue
		}
		leader, _ := l.find(tie.leader)
		isTied, err := adjust(weights, starts, leader.Parameters(), gain*errorBound, makeEqual(rounding, starts, variances))
		if isTied && momentum != nil {
			_, err = adjust(momentum, starts, leader.Parameters(), errorBound, makeEqual(rounding, starts, nil))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// change is given the same block of some tensors, and returns how far it has moved any value.
type change func(tensors [][]float32) float64

// adjust changes some tensors of one length, unless that would move any value by more than most. So it goes through
// them twice, and writes only the second time. It reports whether it has done so.
func adjust(v Vector[float32], starts []int, length int, most float64, change change) (bool, error) {
	parts := make([][]float32, len(starts))
	for _, writes := range []bool{false, true} {
		for first, count := range blocks(length, BlockValues) {
			for i, start := range starts {
				parts[i] = slices.Grow(parts[i][:0], count)[:count]
				if err := v.ReadValues(parts[i], start+first); err != nil {
					return false, err
				}
			}
			if change(parts) > most {
				return false, nil
			}
			for i := 0; writes && i < len(starts); i++ {
				if err := v.WriteValues(parts[i], starts[i]+first); err != nil {
					return false, err
				}
			}
		}
	}
	return true, nil
}

// tie names the first of some tensors that began equal, and which disputed group they are in, counted from 1.
type tie struct {
	leader string
	group  int
}

// ties returns the positions of each group of tied tensors. A tensor is in one group at most, so it moves only once.
func (l Layout) ties(disputed ...[]string) map[tie][]int {
	starts, groups, groupOf, isLeader := l.starts(), map[tie][]int{}, map[string]int{}, map[string]bool{}
	for i, names := range disputed {
		for _, name := range names {
			groupOf[name] = i + 1
		}
	}
	for first, t := range l.Placed() {
		if leader, _ := l.find(t.TiedTo); t.TiedTo != "" && leader.canLead(t) {
			own := tie{leader.Name, groupOf[t.Name]}
			groups[own], isLeader[leader.Name] = append(groups[own], first), true
		}
	}
	for name := range isLeader {
		own := tie{name, groupOf[name]}
		groups[own] = append(groups[own], starts[name])
	}
	return groups
}

// canLead refuses the ties that no survey makes, since one operator can write a layout.
func (t Tensor) canLead(other Tensor) bool {
	return !t.Local && t.TiedTo == "" && slices.Equal(t.Shape, other.Shape)
}

func raiseToZero(tensors [][]float32) (move float64) {
	for i, v := range tensors[0] {
		tensors[0][i], move = max(v, 0), max(move, -float64(v))
	}
	return move
}

// makeEqual sets all the tensors to the middle of their values. Such a fraction of a value as rounding does not count
// as a move. It must be 0 or a power of two, so that the result is the same where products and sums are fused.
// If one of the starts is among the variances, which are in order, the others' noise does not make that negative.
func makeEqual(rounding float64, starts, variances []int) change {
	variance := firstVariance(starts, variances)
	return func(tensors [][]float32) (move float64) {
		for i := range tensors[0] {
			low, high := math.Inf(1), math.Inf(-1)
			for _, values := range tensors {
				low, high = min(low, float64(values[i])), max(high, float64(values[i]))
			}
			middle := float64(float32((low + high) / 2))
			if variance >= 0 && tensors[variance][i] >= 0 {
				middle = max(middle, 0)
			}
			move = max(move, max(high-middle, middle-low)-rounding*math.Abs(middle))
			for _, values := range tensors {
				values[i] = float32(middle)
			}
		}
		return move
	}
}
