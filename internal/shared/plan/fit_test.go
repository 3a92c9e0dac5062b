package plan

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestABoundFitsAModelWithRoomToTrain(t *testing.T) {
	usual := Request{Profile: Compact, Parameters: 1e6, Bound: 8, Tolerance: 1e-5, TotalWeight: 3e6}
	for _, want := range []struct{ largest, bound, tolerance float64 }{
		{0, 8, 1e-5}, {6, 8, 1e-5}, {7.9, 16, 1e-5}, {17.75, 64, 1e-5}, {792, 2048, 2e-4}, {5739, 7652, 5e-4},
	} {
		got, err := usual.WithRoomFor(want.largest, true)
		if _, unplanned := New(got); err != nil || unplanned != nil {
			t.Errorf("%+v: %v, %v", want, err, unplanned)
		} else if got.Bound != want.bound || got.Tolerance != want.tolerance {
			t.Errorf("%+v: got a bound of %g and a tolerance of %g", want, got.Bound, got.Tolerance)
		}
	}
	if got, err := usual.WithRoomFor(792, false); err == nil {
		t.Errorf("a tolerance that was asked for became %g", got.Tolerance)
	}
	if got, err := usual.WithRoomFor(1e9, true); err == nil {
		t.Errorf("float32 cannot keep the promised error at a bound of %g", got.Bound)
	}
}

func TestHalfTheErrorLeavesRoomToMoveAValue(t *testing.T) {
	for profile, most := range map[Profile]float64{Compact: 5739, Standard: 792} {
		req := Request{Profile: profile, Parameters: 1e6, Bound: 8, Tolerance: 1e-5, TotalWeight: 3e6, HalfError: true}
		for _, largest := range []float64{1, 20, 60, 175, most} {
			fitted := must.Get(req.WithRoomFor(largest, true))
			p := must.Get(New(fitted))
			if !p.HalfError || 2*p.ErrorBound+p.inputError() > min(p.Tolerance, promised) {
				t.Errorf("%s, %g: %+v", profile, largest, p)
			}
		}
	}
	coarse := must.Get(New(Request{Profile: Compact, Parameters: 1, Bound: 8192, TotalWeight: 3, HalfError: true}))
	if coarse.HalfError {
		t.Error("float32 leaves no room at that bound")
	}
	if coarse.HalfError = true; coarse.Check() == nil {
		t.Error("a plan may claim room that it lacks")
	}
}
