package plan

import "fmt"

// Limits are what a bank agrees to in the plan of a model. A single operator can
// add a model or reshape one, so a bank must not take that plan on trust.
type Limits struct {
	// Bound limits how far one bank can move the average.
	Bound     float64 `json:"bound"`
	Tolerance float64 `json:"tolerance"`
	// NormLimit is 0 if uploads need not be screened.
	NormLimit float64 `json:"norm_limit,omitempty"`
}

// Limits returns the limits that the request just meets. The bound of a sum says
// nothing of what an average may be like, so it gives the usual limits instead.
func (req Request) Limits() Limits {
	if req.Summed {
		return Limits{Bound: 8, Tolerance: DefaultTolerance(8)}
	}
	return Limits{req.Bound, req.Tolerance, req.NormLimit}
}

// Admit refuses a plan with a coarser tolerance, or with any other bound or norm limit.
// A smaller one is not stricter: a bank that clips its updates to it erases its model.
func (l Limits) Admit(p Plan) error {
	switch {
	case p.Summed:
		// A sum is exact whatever its plan, and a bank sends to one only what its caller gives as whole numbers.
		return nil
	case p.Bound != l.Bound:
		return fmt.Errorf("its bound is %g, not %g", p.Bound, l.Bound)
	case p.Tolerance > l.Tolerance:
		return fmt.Errorf("its tolerance of %g is coarser than %g", p.Tolerance, l.Tolerance)
	case p.NormLimit != l.NormLimit:
		return fmt.Errorf("its norm limit is %g, not %g", p.NormLimit, l.NormLimit)
	}
	return nil
}
