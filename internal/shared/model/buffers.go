package model

// A bare file does not say which of its tensors are trained. This file recognizes the usual ones that are not. That is
// only a proposal, for the tensors of which no [Statement] speaks. The layout has the decision.

import (
	"fmt"
	"hash"
	"math"
	"regexp"
	"slices"
	"strings"
)

// The kinds of tensors that stay at the bank, as users are told of them.
const (
	integers   = "buffers that are not floating-point"
	statistics = "running statistics"
	frozen     = "statistics of frozen normalization layers"
	constants  = "constant masks and tables"
	named      = "tensors that were named as local"
)

// doubtful is the kind of a tensor that could as well be trained as not. Somebody must say what it is.
const doubtful = "tensors of unknown role"

// An additive mask has values below maskedOut. The highest in use is -1e4, which bfloat16 rounds to -9984.
const maskedOut = -9000

var (
	maskName   = regexp.MustCompile(`(?i)mask[^./]*$`)
	causalName = regexp.MustCompile(`(?i)(bias|tri[lu]|causal|future)[^./]*$`)
	// These are trained too.
	trainedName = regexp.MustCompile(`(?i)(bias|(^|[./])(w|b|base|coef|embedding)_?\d*)(:\d+)?$`)
	// A list gives its tensors numbers for names.
	numberName = regexp.MustCompile(`(^|[./])(arr_)?\d+$`)
	// These are what a variance is computed from, and may have any sign.
	rawName = regexp.MustCompile(`(?i)(^|[./_])(raw|inv|pre|unconstrained|untransformed)_[^./]*$|` +
		`_(raw|unconstrained|logits?)$`)
	digits     = regexp.MustCompile(`\d+`)
	weightName = regexp.MustCompile(`(weight|kernel)(_packed)?(:\d+)?$`)
	// Rotary positions multiply this table by thousands, and any noise with it.
	tableName = regexp.MustCompile(`(^|[./_])(inv_freq|freqs_cis)$`)
)

// kindOf says from a header why a tensor would stay at the bank, or returns "".
func kindOf(e entry, all map[string]entry) string {
	switch {
	case isQuantized(e):
		return ""
	case !isAveraged(e.Dtype):
		return integers
	case tableName.MatchString(e.name):
		return constants
	}
	parts := statisticName.FindStringSubmatch(e.name)
	if parts == nil {
		return ""
	}
	return kindOfStatistic(e, layer{all, parts[1], parts[4]}, parts[2])
}

// layer is the tensors of a file whose names differ only in their last part.
type layer struct {
	all            map[string]entry
	prefix, suffix string
}

func (l layer) find(parts ...string) (found []entry) {
	for _, part := range parts {
		if e, has := l.all[l.prefix+part+l.suffix]; has {
			found = append(found, e)
		}
	}
	return found
}

// kindOfStatistic goes by the rest of a tensor's layer, since a trained tensor may have any name.
func kindOfStatistic(e entry, l layer, family string) string {
	areLikeIt := func(others []entry) bool {
		differs := func(other entry) bool { return !slices.Equal(other.Shape, e.Shape) }
		return others != nil && !slices.ContainsFunc(others, differs)
	}
	mean, spread := l.find(family+"_mean"), l.find(family+"_var", family+"_variance", family+"_std")
	counter := l.find("num_batches_tracked")
	switch {
	case strings.HasSuffix(l.prefix, "_") && (mean == nil || spread == nil):
		return "" // a coefficient such as "amount_moving_mean"
	case len(spread) != 1 || !areLikeIt(mean) || !areLikeIt(spread):
		return doubtful
	case counter != nil && counter[0].values() == 1: // PyTorch
		return statistics
	case family == "moving" && areLikeIt(l.find("gamma", "beta")): // Keras
		return statistics
	case areLikeIt(l.find("weight", "bias", "gamma", "beta")):
		return frozen // Each update shows whether that is so.
	}
	return doubtful
}

// hasRoomForFedAdam reports whether the Python package has given a tensor room for that optimizer's state, or
// whether it is such room. The two must be shared together, and that package keeps a mask exact by itself.
func hasRoomForFedAdam(name string, all map[string]entry) bool {
	const prefix = fedAdamRoom + "start/"
	_, has := all[prefix+strings.TrimPrefix(name, prefix)]
	return has
}

// mayBeParameters reports whether statistics that have a counter could be trained all the same. Their layer is none of
// PyTorch's, which have a weight and a bias or neither, and they have measured nothing yet.
func mayBeParameters(name string, all map[string]entry, looks map[string]*look) bool {
	l := layer{all: all, prefix: statisticName.FindStringSubmatch(name)[1]}
	isFresh := func(part string, value float32) bool {
		return l.find(part) != nil && slices.Equal(looks[l.prefix+part].distinct, []float32{value})
	}
	return l.find("weight") != nil && l.find("bias") == nil && isFresh("running_mean", 0) && isFresh("running_var", 1)
}

// isQuantized reports whether a tensor looks like trained weights in a type that cannot be averaged.
func isQuantized(e entry) bool {
	if isAveraged(e.Dtype) {
		return false
	}
	if strings.HasPrefix(e.Dtype, "C") { // Spectral layers train complex numbers.
		return !tableName.MatchString(e.name)
	}
	return strings.HasPrefix(e.Dtype, "F") || len(e.Shape) > 1 && weightName.MatchString(e.name)
}

// look is what one pass over a tensor's values finds.
type look struct {
	largest              float32 // in magnitude
	hasZero, hasNegative bool
	// start and isRegular go by the first values alone.
	start     *Sample
	isRegular bool
	row       int // the length of the last axis
	// distinct stops at three values. NaN equals none.
	distinct []float32
	count    int
	// digest is that of the values, if the tensor may be tied to another.
	digest hash.Hash
	// constant is kept up for as long as the tensor may be a table or a mask.
	constant          constantDigest
	isTable, isWeight bool
	// The last two axes are a square of this side. Until onesBelow or onesAbove is ruled out, the tensor
	// may be 1 on that side of the diagonal, and 0 on the other.
	side                 int
	onesBelow, onesAbove bool
}

func newLook(e entry, isConstant bool) *look {
	l := &look{isTable: tableName.MatchString(e.name) || isConstant, isWeight: weightName.MatchString(e.name)}
	axes := len(e.Shape)
	if axes > 0 {
		l.row = e.Shape[axes-1]
	}
	if axes >= 2 && e.Shape[axes-1] == e.Shape[axes-2] {
		l.side = e.Shape[axes-1]
		l.onesBelow, l.onesAbove = l.side > 2, l.side > 2
	}
	return l
}

// identity is equal for tensors that look tied, and "" for one that cannot be told from a fresh layer.
func (l *look) identity(e entry) string {
	if l.digest == nil || len(l.distinct) <= 2 {
		return ""
	}
	return fmt.Sprint(e.Shape, l.digest.Sum(nil))
}

func (l *look) add(values []float32) {
	if l.count == 0 {
		l.start, l.isRegular = sampleOf(values), isRegular(values, l.row)
	}
	l.hasNegative = l.hasNegative || slices.Min(values) < 0
	l.hasZero = l.hasZero || slices.Contains(values, 0)
	if l.digest != nil {
		l.digest.Write(Memory(values))
	}
	for i, v := range values {
		if size := math.Float32frombits(math.Float32bits(v) &^ (1 << 31)); size > l.largest {
			l.largest = size
		}
		if len(l.distinct) > 2 {
			continue
		}
		if !slices.Contains(l.distinct, v) {
			l.distinct = append(l.distinct, v)
		}
		if l.side > 0 {
			row, column := (l.count+i)/l.side%l.side, (l.count+i)%l.side
			l.onesBelow = l.onesBelow && (row == column || (v == 1) == (row > column))
			l.onesAbove = l.onesAbove && (row == column || (v == 1) == (row < column))
		}
	}
	l.count += len(values)
	if l.isTable || len(l.distinct) <= 2 && !l.isWeight {
		l.constant.add(values)
	}
}

// isRegular reports whether some rows of values look computed, and neither drawn nor trained: they are whole numbers,
// or each row is in order as the edges of bins are, or the first has only the 0 and 1 of a sinusoidal table.
func isRegular(values []float32, row int) bool {
	if row < 3 || len(values) < 4 {
		return false
	}
	isFraction := func(v float32) bool { return float64(v) != math.Trunc(float64(v)) }
	rise, fall := row > 3 && len(values) >= 8, row > 3 && len(values) >= 8
	for i := 1; i < len(values); i++ {
		rise, fall = rise && (i%row == 0 || values[i] >= values[i-1]), fall && (i%row == 0 || values[i] <= values[i-1])
	}
	first := slices.Sorted(slices.Values(values[:min(row, len(values))]))
	isSinusoidal := len(values) > row && row%2 == 0 && first[row/2-1] == 0 && first[row/2] == 1
	first = slices.Compact(first)
	return !slices.ContainsFunc(values, isFraction) || len(first) > 2 && (rise || fall) || len(first) == 2 && isSinusoidal
}

// kind says from a tensor's values why it would stay at the bank, or returns "". It errs towards that, since a trained
// tensor may well start as zeros, as ones or as the identity.
func (l *look) kind(e entry, isBesideWeights bool) string {
	if l.count == 0 || l.isWeight {
		return ""
	}
	low, high := slices.Min(l.distinct), slices.Max(l.distinct)
	isTriangle := [2]float32{low, high} == [2]float32{0, 1} && (l.onesBelow || l.onesAbove)
	switch {
	case len(l.distinct) > 2:
		if l.isRegular && isBesideWeights && !trainedName.MatchString(e.name) && !mayBeVariance(e.name) {
			return doubtful
		}
	case maskName.MatchString(e.name):
		// A trained tensor of two values has no 0.
		if low < high && slices.Contains(l.distinct, 0) || low <= maskedOut {
			return constants
		}
	case low <= maskedOut && high == 0, isTriangle && causalName.MatchString(e.name):
		return constants
	case isTriangle:
		return doubtful
	}
	return ""
}

// mayBeVariance goes by a tensor's name. In a list, which has none, a variance is a vector that starts above zero.
func (l *look) mayBeVariance(t Tensor) bool {
	if numberName.MatchString(t.Name) {
		return l.largest > 0 && !l.hasNegative && l.row == t.Parameters()
	}
	isRaw := !t.Buffer && rawName.MatchString(t.Name)
	return isRunningVariance(t.Name) || mayBeVariance(t.Name) && !l.hasNegative && !isRaw
}

// areCopies reports whether two names are those of one layer in different blocks. Libraries make blocks by copying.
func areCopies(a, b string) bool {
	plain := digits.ReplaceAllString(a, "")
	return plain == digits.ReplaceAllString(b, "") && !numberName.MatchString(a)
}
