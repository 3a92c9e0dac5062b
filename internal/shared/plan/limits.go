package plan

import (
	"errors"
	"fmt"
	"math"
)

// Limits are what a bank agrees to in the plan of a model. A single operator can
// add a model or reshape one, so a bank must not take that plan on trust.
type Limits struct {
	// Bound limits how far one bank can move the average.
	Bound     float64 `json:"bound"`
	Tolerance float64 `json:"tolerance"`
	// NormLimit is 0 if uploads need not be screened.
	NormLimit float64 `json:"norm_limit,omitempty"`
	// With Differences, Bound is the step bound. An outer optimizer multiplies what one bank can do.
	Differences   bool    `json:"differences,omitempty"`
	OuterRate     float32 `json:"outer_rate,omitempty"`
	OuterMomentum float32 `json:"outer_momentum,omitempty"`
}

// Limits returns the limits that the request just meets. The bound of a sum says
// nothing of what an average may be like, so it gives the usual limits instead.
func (req Request) Limits() Limits {
	if req.Summed {
		return Limits{Bound: UsualBound, Tolerance: UsualTolerance}
	}
	return Limits{req.Bound, req.Tolerance, req.NormLimit, req.Differences, req.OuterRate, req.OuterMomentum}
}

// ForKind returns l if it is for that kind of model, and otherwise that kind's usual limits, with the same screen.
func (l Limits) ForKind(isDifferences bool) Limits {
	switch {
	case l.Differences == isDifferences:
		return l
	case isDifferences:
		return Limits{Bound: UsualStepBound, Tolerance: promised, NormLimit: l.NormLimit, Differences: true}
	}
	return Limits{Bound: UsualBound, Tolerance: UsualTolerance}
}

// Admit refuses a plan with a coarser tolerance, or with any other bound or norm limit.
// A smaller one is not stricter: a bank that clips its updates to it erases its model.
func (l Limits) Admit(p Plan) error {
	switch {
	case p.Summed:
		// A sum is exact whatever its plan, and a bank sends to one only what its caller gives as whole numbers.
		return nil
	case p.Differences && !l.Differences:
		return errors.New("it takes differences, not whole weights")
	case l.Differences && !p.Differences:
		return errors.New("it takes whole weights, not differences")
	case p.OuterRate != l.OuterRate || p.OuterMomentum != l.OuterMomentum:
		return fmt.Errorf("its outer rate and momentum are %g and %g, not %g and %g",
			p.OuterRate, p.OuterMomentum, l.OuterRate, l.OuterMomentum)
	case p.Differences && p.Bound != l.Bound:
		return fmt.Errorf("its step bound is %g, not %g", p.Bound, l.Bound)
	case p.Bound != l.Bound:
		return fmt.Errorf("its bound is %g, not %g", p.Bound, l.Bound)
	case p.Tolerance > l.Tolerance:
		return fmt.Errorf("its tolerance of %g is coarser than %g", p.Tolerance, l.Tolerance)
	case p.NormLimit != l.NormLimit:
		return fmt.Errorf("its norm limit is %g, not %g", p.NormLimit, l.NormLimit)
	}
	return nil
}

// After returns a model's limits once the banks' key has gone from one set of limits to another.
// What the two keys have in common stays as the model has it.
func (l Limits) After(before, next Limits) Limits {
	if l.Differences != before.Differences || l.Differences != next.Differences {
		return l // The limits of one kind mean nothing for the other.
	}
	if next.Bound != before.Bound {
		l.Bound = next.Bound
	}
	if next.OuterRate != before.OuterRate || next.OuterMomentum != before.OuterMomentum {
		l.OuterRate, l.OuterMomentum = next.OuterRate, next.OuterMomentum
	}
	if next.Tolerance != before.Tolerance {
		l.Tolerance = next.Tolerance
	}
	if next.NormLimit != before.NormLimit {
		l.NormLimit = next.NormLimit
	}
	return l
}

// WithLimits returns req with other limits.
func (req Request) WithLimits(l Limits) Request {
	req.Bound, req.Tolerance, req.NormLimit = l.Bound, l.Tolerance, l.NormLimit
	req.Differences, req.OuterRate, req.OuterMomentum = l.Differences, l.OuterRate, l.OuterMomentum
	return req
}

// WithRoomOf returns req for weights as heavy, and for a quorum as light, as either request allows.
func (req Request) WithRoomOf(other Request) Request {
	if req.Differences && !other.Differences {
		return req // Room that costs whole weights a bit or two would drown a difference in noise.
	}
	req.TotalWeight, req.LargestCap = max(req.TotalWeight, other.TotalWeight), max(req.LargestCap, other.LargestCap)
	// The weight that a quorum needs grows as the root of its size. See [residue.Literal.LeastTotal].
	weight := func(r Request) float64 { return float64(r.QuorumWeight) / math.Sqrt(float64(max(r.Quorum, 1))) }
	if weight(other) < weight(req) {
		req.Quorum, req.QuorumWeight = other.Quorum, other.QuorumWeight
	}
	return req
}
