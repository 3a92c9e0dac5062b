package base

import (
	"math"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

var pair = model.Layout{
	{Name: "lm_head.weight", Shape: []int{1}},
	{Name: "wte.weight", Shape: []int{1}, TiedTo: "lm_head.weight"},
}

// afterSteps returns some weights after so many rounds with the same average moves.
func afterSteps(t *testing.T, l model.Layout, p plan.Plan, rounds int, start, moves model.Slice[float32]) []float32 {
	st := Store(t.TempDir())
	h := snapshot.Header{Parameters: int64(len(start)), CellValues: 64, HasMomentum: p.OuterMomentum > 0}
	commit := func(write func(*Draft) error) *State {
		d := must.Get(st.Begin(t.Context(), h, Secret{1}))
		defer d.Close()
		must.Do(write(d))
		h.Round++
		s := must.Get(d.Commit())
		t.Cleanup(func() { _ = s.Close() })
		return s
	}
	s := commit(func(d *Draft) error { return d.Fill(start, nil) })
	for range rounds {
		s = commit(func(d *Draft) error {
			stepper := NewStepper(s, d, l, p)
			must.Do(stepper.Step(0, func([]float32) ([]float32, error) { return slices.Clone(moves), nil }))
			return stepper.Finish(nil)
		})
	}
	got := make([]float32, len(start))
	must.Do(s.ReadValues(got, 0))
	return got
}

// Bug 300.
func TestAPairThatIsTrainedApartIsNotTiedByTheOuterOptimizer(t *testing.T) {
	move := 1.5 * outer.ErrorBound
	got := afterSteps(t, pair, outer, 3, []float32{0, 0}, []float32{float32(move), float32(-move)})
	want := 0.7 * (1.9 + 2.71 + 3.439) * move
	if math.Abs(float64(got[0])-want) > 1e-8 || got[1] != -got[0] {
		t.Errorf("the pair has %v, not ±%v", got, want)
	}
}

// Bug 300.
func TestATiedPairStaysEqual(t *testing.T) {
	tight := plan.Plan{Request: plan.Request{HalfError: true}, ErrorBound: 1e-6}
	const halfway = 1.0 / (1 << 15) // between 600 and the next float32
	got := afterSteps(t, pair, tight, 1, []float32{600, 600}, []float32{halfway - 4e-7, halfway + 4e-7})
	if got[0] != got[1] {
		t.Errorf("rounding has parted a large pair: %v", got)
	}
	noise := float32(outer.ErrorBound / 2)
	if got := afterSteps(t, pair, outer, 20, []float32{0, 0}, []float32{noise, -noise}); got[0] != 0 || got[1] != 0 {
		t.Errorf("noise has gathered in the pair's momentum: %v", got)
	}
}

// Bug 301.
func TestOnlyNoiseIsTakenOffAVariance(t *testing.T) {
	l := model.Layout{
		{Name: "drift_var", Shape: []int{1}}, {Name: "log_var", Shape: []int{1}}, {Name: "logistic.var", Shape: []int{1}},
	}
	const large, small = -1.0 / (1 << 12), -1.0 / (1 << 15) // beyond the error bound, and within it
	got := afterSteps(t, l, outer, 8, []float32{0, 0, 0}, []float32{large, small, small})
	if want := []float32{8 * large, 8 * small, 0}; !slices.Equal(got, want) {
		t.Errorf("the tensors have %v, not %v", got, want)
	}
}
