package model

import (
	"fmt"
	"math"
	"slices"
	"sync"
)

// Extremes is all that must be known of an update's values to refuse a bad one. It is safe for concurrent use.
type Extremes struct {
	layout Layout

	mu sync.Mutex
	// worst is the first value that is not finite, or else the first of the largest magnitude.
	worst     float32
	worstAt   int
	variances []variance
}

type variance struct {
	Tensor
	first, end int
	least      float32
}

// NewExtremes returns those of a flat vector of which nothing has been seen yet.
func (l Layout) NewExtremes() *Extremes {
	e := &Extremes{layout: l}
	for first, t := range l.Placed() {
		if t.isNonNegative() {
			e.variances = append(e.variances, variance{Tensor: t, first: first, end: first + t.Parameters()})
		}
	}
	return e
}

const infinityBits = 0xff << 23

// badness orders values by their magnitude, with NaN as bad as infinity.
func badness(v float32) uint32 { return min(math.Float32bits(v)&^(1<<31), infinityBits) }

// Add takes in the values from position first on.
func (e *Extremes) Add(values []float32, first int) {
	var worst float32
	worstAt, doubled := 0, uint32(0) // Doubling the bits drops the sign.
	for i, v := range values {
		if bits := math.Float32bits(v) << 1; bits > doubled {
			worst, worstAt, doubled = v, first+i, bits
			if badness(v) == infinityBits {
				break
			}
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.isWorse(worst, worstAt) {
		e.worst, e.worstAt = worst, worstAt
	}
	e.addVariances(values, first)
}

// AddUpTo is Add for a caller that knows the largest magnitude of the values. It seldom has to search them.
func (e *Extremes) AddUpTo(largest float32, values []float32, first int) {
	e.mu.Lock()
	mayBeWorst := e.isWorse(largest, first)
	if !mayBeWorst {
		e.addVariances(values, first)
	}
	e.mu.Unlock()
	if mayBeWorst {
		e.Add(values, first)
	}
}

func (e *Extremes) isWorse(v float32, at int) bool {
	return badness(v) > badness(e.worst) || badness(v) == badness(e.worst) && at < e.worstAt
}

func (e *Extremes) addVariances(values []float32, first int) {
	for i, v := range e.variances {
		if from, to := max(v.first-first, 0), min(v.end-first, len(values)); from < to {
			e.variances[i].least = min(v.least, slices.Min(values[from:to]))
		}
	}
}

// AreFinite reports whether no value was NaN or infinite.
func (e *Extremes) AreFinite() bool { return badness(e.worst) < infinityBits }

// Check refuses a value that is NaN, infinite or beyond ±bound. Such a value would
// spoil the whole round's sum, and once encrypted nobody could see it.
func (e *Extremes) Check(bound float64) error {
	// A value clipped to a bound such as 0.1 in float32 lies a hair above it.
	if max(e.worst, -e.worst) <= float32(bound) {
		return nil
	}
	t, index := e.layout.Locate(e.worstAt)
	if !e.AreFinite() {
		return fmt.Errorf("tensor %q has %v at %v: check whether training diverged. "+
			"If it is a constant, such as a mask, %s", t.Name, e.worst, index, keepLocal)
	}
	advice := "keep the weights smaller, or ask for a larger bound"
	if isStatistic(t.Name) || e.worst <= maskedOut {
		advice = "it looks like a running statistic or a mask, so " + keepLocal
	}
	return fmt.Errorf("tensor %q has %v at %v, the largest value beyond the federation's bound of %v: %s",
		t.Name, e.worst, index, bound, advice)
}

// CheckSigns refuses an update that a fetch would spoil by raising noise to 0. A tensor that is known not to be
// negative may be so only by as much as noise. One that was only proposed as such may be so only by more, since a
// fetch then leaves it, or by a rounding that is far below the noise.
func (e *Extremes) CheckSigns(errorBound float64, hasRoom bool) error {
	for _, v := range e.variances {
		depth := -float64(v.least)
		switch {
		case depth > errorBound && v.Stated:
			return fmt.Errorf("tensor %q has %v, and the founder has stated that it is never negative", v.Name, v.least)
		case depth > errorBound && v.needsNoRoom() && !hasRoom:
			return fmt.Errorf("tensor %q has %v and is named like a running variance, which this model's plan is too "+
				"coarse to let be negative. Have 'sealedsum model reshape' plan it again, or %s",
				v.Name, v.least, keepLocal)
		case depth > errorBound/1024 && depth <= errorBound && hasRoom && !v.needsNoRoom():
			return fmt.Errorf("tensor %q was taken for a variance, and is negative by %v, which a fetch would take for "+
				"noise and undo. If it is a variance, clamp it at 0. If not, have an operator state its role as "+
				"trained in 'sealedsum model reshape --statement'", v.Name, -v.least)
		}
	}
	return nil
}
