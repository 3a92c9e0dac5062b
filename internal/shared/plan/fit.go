package plan

import (
	"fmt"
	"math"
)

// fitsWell is the part of a bound that a model's first weights may fill. The rest is room to train.
const fitsWell = 0.75

// WithRoomFor returns req for a model whose largest value is known. It keeps a bound that the model fits well, and
// otherwise takes the power of two that is at least twice that value, or less room if that cannot be planned.
// It keeps the tolerance too if it can. If it may coarsen that, it does so no further than it must.
func (req Request) WithRoomFor(largest float64, mayCoarsen bool) (Request, error) {
	if req.Summed || req.Differences || largest <= fitsWell*req.Bound {
		return req, nil
	}
	least := math.Exp2(math.Ceil(math.Log2(largest)))
	var err error
	for _, bound := range []float64{2 * least, math.Ceil(largest / fitsWell), math.Ceil(largest)} {
		wider := req
		wider.Bound = max(bound, req.Bound)
		var p Plan
		if p, err = New(wider); err == nil && p.HalfError == req.HalfError {
			return wider, nil
		}
		if wider.Tolerance = wider.nearestTolerance(req.Tolerance); mayCoarsen && wider.Tolerance > 0 {
			return wider, nil
		}
	}
	if req.HalfError {
		req.HalfError = false
		return req.WithRoomFor(largest, mayCoarsen)
	}
	return req, fmt.Errorf("no bound can be planned for it: %w", err)
}

// ToleranceNote says what a bound costs if its tolerance is left to the default, or is "" if it costs nothing.
func ToleranceNote(bound float64) string {
	if DefaultTolerance(bound) == UsualTolerance {
		return ""
	}
	return fmt.Sprintf("a bound of %g coarsens the tolerance from the usual %g to %g, "+
		"and smaller steps of training are lost in the noise", bound, UsualTolerance, DefaultTolerance(bound))
}
