package plan

import (
	"math"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestTheDefaultWindowDoesNotShrinkWithTheBound(t *testing.T) {
	for bound, want := range map[float64]float64{0.5: 1.0 / 32, 1: 1.0 / 32, 3: 3.0 / 64, 8: 1.0 / 32, 64: 1.0 / 4} {
		lit := must.Get(New(Request{Profile: Compact, Parameters: 10, Bound: bound, TotalWeight: 100})).Residue
		if window := math.Ldexp(bound, lit.LowBitsFor(0)-lit.BodyBits); window != want {
			t.Errorf("at a bound of %g the window is %g, want %g", bound, window, want)
		}
	}
}
