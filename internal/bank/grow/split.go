package grow

// Every bank must choose the same split from the same totals, on any processor. So each product
// is converted to float64, which forbids the compiler to fuse it with an addition.

import (
	"cmp"
	"math"
	"slices"
)

// leastGain is XGBoost's threshold for a gain that is more than rounding.
const leastGain = 1e-6

// Total is the sum of some rows' first and second derivatives, over all banks.
type Total struct{ G, H float64 }

func (t Total) plus(u Total) Total  { return Total{t.G + u.G, t.H + u.H} }
func (t Total) minus(u Total) Total { return Total{t.G - u.G, t.H - u.H} }

// Rules are XGBoost's parameters of the same names.
type Rules struct {
	Lambda, Alpha, Gamma, MinChildWeight, MaxCatToOneHot, MaxCatThreshold float64
	// Noise is not XGBoost's. It is the variance that each slot's G is taken to have.
	Noise float64
}

// Column describes one column's part of a histogram. The flags are 0 or 1.
type Column struct {
	Slots, IsCategory, HasMissing int32
	// Slope is 1 if the prediction may only rise with the column, and -1 if it may only fall.
	Slope int32
}

// Range is the values that a node may have.
type Range struct{ Low, High float64 }

// Split is the best way to divide a node. Its Gain is 0 if the node should stay a leaf.
type Split struct {
	Gain        float64
	Left, Right Total
	// Column is a place among the columns that were searched.
	Column int64
}

// Search finds splits as XGBoost's hist method does.
type Search struct {
	Rules
	Columns []Column

	// These describe the node and the column that are being searched.
	within Range
	whole  Total
	before float64
	column int
	bins   []Total
	order  []int
	best   Split
	turns  []byte
}

// Best returns a node's best split among the allowed columns, and the turn that it gives each slot of its column.
// The histogram is laid out as by [Descent.Histograms]. The turns are valid until the next call.
func (s *Search) Best(histogram []Total, within Range, allowed []byte) (Split, []byte) {
	s.within, s.whole, s.best, s.turns = within, histogram[len(histogram)-1], Split{}, s.turns[:0]
	_, s.before = s.score(s.whole)
	for i, c := range s.Columns {
		if s.column = i; allowed[i] != 0 {
			s.search(c, s.reconcile(c, histogram[:c.Slots]))
		}
		histogram = histogram[c.Slots:]
	}
	if s.best.Gain <= leastGain || s.best.Gain < s.Gamma {
		return Split{}, nil
	}
	return s.best, s.turns
}

// reconcile sets the bins, and returns the total of the missing values. The slots of a noisy histogram do not
// add up to the node's total. Sharing the difference among them leaves the least error at the two ends.
func (s *Search) reconcile(c Column, slots []Total) (missing Total) {
	slots = slots[:c.Slots-1+c.HasMissing]
	rest := s.whole
	for _, slot := range slots {
		rest = rest.minus(slot)
	}
	share := Total{rest.G / float64(len(slots)), rest.H / float64(len(slots))}
	s.bins, s.order = s.bins[:0], s.order[:0]
	for i, slot := range slots[:c.Slots-1] {
		s.bins, s.order = append(s.bins, slot.plus(share)), append(s.order, i)
	}
	if c.HasMissing != 0 {
		missing = slots[c.Slots-1].plus(share)
	}
	return missing
}

func (s *Search) search(c Column, missing Total) {
	count := len(s.bins)
	switch {
	case c.IsCategory == 0:
		s.scan(s.order, 0)
		if c.HasMissing != 0 {
			slices.Reverse(s.order)
			s.scan(s.order[:count-1], 1)
		}
	case float64(count) < s.MaxCatToOneHot:
		for i, bin := range s.bins {
			s.try(bin, s.order[i:i+1], 1, 0)
			s.try(bin.plus(missing), s.order[i:i+1], 1, 1)
		}
	default:
		slices.SortStableFunc(s.order, func(a, b int) int { return cmp.Compare(s.rank(s.bins[a]), s.rank(s.bins[b])) })
		most := min(int(s.MaxCatThreshold), count) - 1
		s.scan(s.order[:most], 1)
		slices.Reverse(s.order)
		s.scan(s.order[:most], 0)
	}
}

// rank orders the categories. One that is too small to be a child has no value of its own.
func (s *Search) rank(t Total) float64 {
	if t.H < s.MinChildWeight {
		return 0
	}
	return s.value(t)
}

// scan tries giving more and more of some bins one turn, and the rest and the missing values the other.
func (s *Search) scan(order []int, turn byte) {
	var part Total
	for i, bin := range order {
		part = part.plus(s.bins[bin])
		s.try(part, order[:i+1], turn, 1-turn)
	}
}

// try keeps a split if it is the best so far. Part is the total of all that takes the turn.
func (s *Search) try(part Total, bins []int, turn, ofMissing byte) {
	left, right := part, s.whole.minus(part)
	if min(left.H, right.H) < max(s.MinChildWeight, math.SmallestNonzeroFloat64) {
		return
	}
	if turn == 1 {
		left, right = right, left
	}
	leftValue, leftScore := s.score(left)
	rightValue, rightScore := s.score(right)
	// Of splits that differ only by rounding, the first is kept.
	gain := float64(float32(leftScore + rightScore - s.before - s.gainOfNoise(left, right, len(bins))))
	if gain <= s.best.Gain || float64(s.Columns[s.column].Slope)*(rightValue-leftValue) < 0 {
		return
	}
	s.best, s.turns = Split{gain, left, right, int64(s.column)}, s.turns[:0]
	for range s.bins {
		s.turns = append(s.turns, 1-turn)
	}
	for _, bin := range bins {
		s.turns[bin] = turn
	}
	s.turns = append(s.turns, ofMissing)
}

// gainOfNoise is what a split that parts off so many bins would gain on average from the noise alone. Without
// this handicap, light nodes are often split where the noise is loudest. See journal/boosted-trees.md.
func (s *Search) gainOfNoise(left, right Total, bins int) float64 {
	if s.Noise == 0 {
		return 0
	}
	variance := s.Noise * float64(bins*(len(s.bins)+1-bins)) / float64(len(s.bins)+1)
	return variance/(left.H+s.Lambda) + variance/(right.H+s.Lambda)
}

func (s *Search) value(t Total) float64 {
	if t.H <= 0 || math.Abs(t.G) <= s.Alpha {
		return 0
	}
	return (math.Copysign(s.Alpha, t.G) - t.G) / (t.H + s.Lambda)
}

// score returns a node's best value, and twice the loss that this saves.
func (s *Search) score(t Total) (value, score float64) {
	value = s.value(t)
	if value < s.within.Low {
		value = s.within.Low
	} else if value > s.within.High {
		value = s.within.High
	}
	slope := float64(2*t.G) + float64((t.H+s.Lambda)*value)
	return value, -float64(slope*value) - float64(2*s.Alpha*math.Abs(value))
}
