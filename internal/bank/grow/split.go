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

// These count deviations of the noise. See journal/trees-on-rare-fraud.md.
const (
	// certain is by how many a child must seem larger than the least that is allowed.
	certain = 4
	// handicap is how many a split's G must have before it gains anything.
	handicap = 2.5
	// smoothing is how many are added to a category's H when it is ranked.
	smoothing = 2
	// Ranking gathers the loudest slots. The top share p of n add up to at most gathered * n (p - p²)^(7/8).
	gathered = 1.65
)

// Total is the sum of some rows' first and second derivatives, and their number, over all banks.
type Total struct{ G, H, Rows float64 }

func (t Total) plus(u Total) Total   { return Total{t.G + u.G, t.H + u.H, t.Rows + u.Rows} }
func (t Total) minus(u Total) Total  { return Total{t.G - u.G, t.H - u.H, t.Rows - u.Rows} }
func (t Total) over(n float64) Total { return Total{t.G / n, t.H / n, t.Rows / n} }

// Rules say which splits are allowed, and what they gain.
type Rules struct {
	// These are XGBoost's parameters of the same names.
	Lambda, Alpha, Gamma, MinChildWeight, MaxCatToOneHot, MaxCatThreshold float64
	// Penalty is Alpha, or 0 where XGBoost leaves that out of the gain.
	Penalty float64
	// MostStep is the largest size of a value, and LeastRows the fewest rows of a child.
	MostStep, LeastRows float64
	// Noise is the deviation of the noise in each slot of a histogram that was summed.
	Noise Total
}

// Column describes one column's part of a histogram. The flags are 0 or 1.
type Column struct {
	Slots, IsCategory, HasMissing int32
	// Slope is 1 if the prediction may only rise with the column, and -1 if it may only fall.
	Slope int32
}

// Leaf describes a node that may be split.
type Leaf struct {
	// Low and High bound its value.
	Low, High float64
	// Draws is how many summed histograms went into its own, each with its noise.
	Draws float64
}

// Split is the best way to divide a node. Its Gain is 0 if the node should stay a leaf.
type Split struct {
	Gain float64
	// Trust is the share of its apparent gain that the noise could not have given it.
	Trust       float64
	Left, Right Total
	// Column is a place among the columns that were searched.
	Column int64
}

// Search finds splits as XGBoost's hist method does.
type Search struct {
	Rules
	Columns []Column

	// These describe the node and the column that are being searched.
	leaf     Leaf
	whole    Total
	before   float64
	column   int
	bins     []Total
	order    []int
	ranks    []float64
	isRanked bool
	best     Split
	turns    []byte
}

// Best returns a node's best split among the allowed columns, and the turn that it gives each slot of its column.
// The histogram is laid out as by [Descent.Histograms]. The turns are valid until the next call.
func (s *Search) Best(histogram []Total, leaf Leaf, allowed []byte) (Split, []byte) {
	s.leaf, s.whole, s.best, s.turns = leaf, histogram[len(histogram)-1], Split{}, s.turns[:0]
	_, s.before = s.score(Total{G: s.whole.G, H: max(s.whole.H, 0)})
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
	share := rest.over(float64(len(slots)))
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
	s.isRanked = c.IsCategory != 0 && float64(count) >= s.MaxCatToOneHot
	switch {
	case c.IsCategory == 0:
		s.scan(s.order, 0)
		if c.HasMissing != 0 {
			slices.Reverse(s.order)
			s.scan(s.order, 1)
		}
	case !s.isRanked:
		for i, bin := range s.bins {
			s.try(bin, s.order[i:i+1], 1, 0)
			s.try(bin.plus(missing), s.order[i:i+1], 1, 1)
		}
	default:
		s.ranks = s.ranks[:0]
		for _, bin := range s.bins {
			s.ranks = append(s.ranks, s.rank(bin))
		}
		slices.SortStableFunc(s.order, func(a, b int) int { return cmp.Compare(s.ranks[a], s.ranks[b]) })
		most := min(int(s.MaxCatThreshold), count) - 1
		s.scan(s.order[:most], 1)
		slices.Reverse(s.order)
		s.scan(s.order[:most], 0)
	}
}

// rank orders the categories, however light they are. Noise draws each towards the node's own value.
func (s *Search) rank(t Total) float64 {
	if s.Noise.G == 0 {
		if t.H < s.MinChildWeight { // As in XGBoost.
			return 0
		}
		return s.value(t)
	}
	weight := max(t.H, 0)
	expected := float64(s.whole.G*weight) / (max(s.whole.H, 0) + s.Lambda)
	return (expected - t.G) / (weight + s.Lambda + float64(smoothing*s.Noise.H))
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
	slots := len(bins)
	if ofMissing == turn {
		slots += int(s.Columns[s.column].HasMissing)
	}
	left, right := part, s.whole.minus(part)
	spread, ofRest := s.spread(slots), s.spread(s.slots()-slots)
	if slots == s.slots() || !s.isChild(left, spread) || !s.isChild(right, ofRest) {
		return
	}
	if s.Noise.H != 0 { // A side that seems light may not be, and would seem to gain much.
		left.H = max(left.H, 0) + float64(s.Noise.H*spread)
		right.H = max(right.H, 0) + float64(s.Noise.H*ofRest)
	}
	if turn == 1 {
		left, right = right, left
	}
	leftValue, leftScore := s.score(left)
	rightValue, rightScore := s.score(right)
	apparent := leftScore + rightScore - s.before
	if apparent <= s.best.Gain || float64(s.Columns[s.column].Slope)*(rightValue-leftValue) < 0 {
		return
	}
	ofNoise := s.gainOfNoise(left, right, slots, min(spread, ofRest))
	// Of splits that differ only by rounding, the first is kept.
	gain := float64(float32(apparent - ofNoise))
	if gain <= s.best.Gain {
		return
	}
	s.best, s.turns = Split{gain, 1 - ofNoise/apparent, left, right, int64(s.column)}, s.turns[:0]
	for range s.bins {
		s.turns = append(s.turns, 1-turn)
	}
	for _, bin := range bins {
		s.turns[bin] = turn
	}
	s.turns = append(s.turns, ofMissing)
}

func (s *Search) slots() int { return len(s.bins) + int(s.Columns[s.column].HasMissing) }

// spread is the deviation of a total of so many reconciled slots, in units of the rules' noise.
func (s *Search) spread(slots int) float64 {
	share := float64(slots) / float64(s.slots())
	return math.Sqrt(s.leaf.Draws * (float64(float64(slots)*(1-share)) + float64(share*share)))
}

// isChild says whether a part is large enough, even if the noise has added much to it.
func (s *Search) isChild(t Total, spread float64) bool {
	doubt := certain * spread
	if t.Rows-float64(doubt*s.Noise.Rows) < s.LeastRows {
		return false
	}
	if s.MinChildWeight == 0 {
		return t.H > 0 || s.Noise.H != 0
	}
	return t.H-float64(doubt*s.Noise.H) >= s.MinChildWeight
}

// gainOfNoise is what the noise alone could give a split that parts off so many slots. Without this
// handicap, light nodes are often split where the noise is loudest. See journal/boosted-trees.md.
func (s *Search) gainOfNoise(left, right Total, slots int, spread float64) (gain float64) {
	if s.Noise.G == 0 {
		return 0
	}
	g := float64(handicap * spread)
	if s.isRanked {
		n := float64(s.slots())
		q := float64(slots) * (n - float64(slots)) / (n * n)
		g += float64(gathered * n * q / math.Sqrt(math.Sqrt(math.Sqrt(q))) * math.Sqrt(s.leaf.Draws))
	}
	g *= s.Noise.G
	for _, weight := range [...]float64{left.H + s.Lambda, right.H + s.Lambda} {
		value := min(g/weight, s.MostStep)
		gain += float64(value * (float64(2*g) - float64(weight*value)))
	}
	return gain
}

func (s *Search) value(t Total) float64 {
	if t.H+s.Noise.H <= 0 || math.Abs(t.G) <= s.Alpha {
		return 0
	}
	return (math.Copysign(s.Alpha, t.G) - t.G) / (t.H + s.Lambda)
}

// score returns a node's best value, and twice the loss that this saves.
func (s *Search) score(t Total) (value, score float64) {
	value = s.value(t)
	if value < s.leaf.Low {
		value = s.leaf.Low
	} else if value > s.leaf.High {
		value = s.leaf.High
	}
	slope := float64(2*t.G) + float64((t.H+s.Lambda)*value)
	return value, -float64(slope*value) - float64(2*s.Penalty*math.Abs(value))
}
