package model

// A file does not say which of its tensors are trained. This file recognizes the usual ones that are not. That is
// only ever a proposal: whoever founds a model is told of it and can overrule it, and the layout has the decision.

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

// doubtful is the kind of a tensor that has only the name of a running statistic. Somebody must say what it is.
const doubtful = "tensors that are named like running statistics"

// An additive mask has values below maskedOut. The highest in use is -1e4, which bfloat16 rounds to -9984.
const maskedOut = -9000

var (
	// PyTorch, Keras and MXNet have these names. Keras 2 adds ":0".
	statisticName = regexp.MustCompile(`^(.*[./_])?(running|moving)_(mean|var|variance|std)(:\d+)?$`)
	varianceName  = regexp.MustCompile(`(?i)(^|[./_])var(iance)?s?([_:][^./]*)?$`)
	maskName      = regexp.MustCompile(`(?i)mask[^./]*$`)
	weightName    = regexp.MustCompile(`(weight|kernel)(_packed)?(:\d+)?$`)
	// Rotary positions multiply this table by thousands, and any noise with it.
	tableName = regexp.MustCompile(`(^|[./_])(inv_freq|freqs_cis)$`)
)

func isStatistic(name string) bool { return statisticName.MatchString(name) }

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
	const prefix = "fedadam/start/"
	_, has := all[prefix+strings.TrimPrefix(name, prefix)]
	return has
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
	largest float32 // in magnitude
	hasZero bool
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

func newLook(e entry, kind string) *look {
	l := &look{isTable: tableName.MatchString(e.name) || kind == frozen, isWeight: weightName.MatchString(e.name)}
	axes := len(e.Shape)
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

// isMask errs towards no. A trained tensor may well start as zeros, as ones or as the identity.
func (l *look) isMask(e entry) bool {
	if l.count == 0 || len(l.distinct) > 2 || l.isWeight {
		return false
	}
	low, high := slices.Min(l.distinct), slices.Max(l.distinct)
	switch {
	case maskName.MatchString(e.name):
		// A trained tensor of two values has no 0.
		return low < high && slices.Contains(l.distinct, 0) || low <= maskedOut
	case low <= maskedOut:
		return high == 0
	}
	return [2]float32{low, high} == [2]float32{0, 1} && (l.onesBelow || l.onesAbove)
}
