package ckks

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

// train has three banks each add step to every weight of the last round's result,
// twenty times. It returns how far the weights moved on average, and the furthest
// that any one ended from where it should be. With differences, banks send only
// their step, and add the average to the weights themselves.
func train(k *Key, step float32, differences bool) (mean, worst float64) {
	start := generate(1, k.plan, func(r *rand.Rand) float64 { return r.NormFloat64() * 0.05 / k.plan.Bound })
	model := append([]float32(nil), start...)
	for number := range uint64(20) {
		update := make([]float32, len(model))
		for i := range update {
			update[i] = step
			if !differences {
				update[i] += model[i]
			}
		}
		r := k.Round(number + 1)
		a := runSharedRound(r, []uint64{1, 1, 1}, func(int, plan.Plan) []float32 { return update }, 1)
		for i, v := range must.Get(decryptUpdate(r.NewDecryptor(a.banks), a.shrunk)) {
			if differences {
				v += model[i]
			}
			model[i] = v
		}
	}
	for i, v := range model {
		moved := float64(v) - float64(start[i])
		mean, worst = mean+moved/float64(len(model)), max(worst, math.Abs(moved-20*float64(step)))
	}
	return mean, worst
}

func TestSmallStepsAddUp(t *testing.T) {
	forProfiles(t, func(t *testing.T, profile plan.Profile) {
		for _, c := range []struct {
			name             string
			bound, tolerance float64
			differences      bool
			eachWeight       bool // whether every weight must be within 5%, or only their mean
		}{
			{"every default", 8, plan.DefaultTolerance(8), false, true},
			{"a coarse tolerance", 8, 1e-3, false, false},
			{"differences within 0.08", 0.08, 1e-3, true, true},
		} {
			k := newTestKey(plan.Request{
				Profile: profile, Parameters: *parameters, Bound: c.bound, Tolerance: c.tolerance, TotalWeight: 8e6,
			})
			mean, worst := train(k, 1e-4, c.differences)
			t.Logf("%s: the weights moved by %.3e on average, and the worst is %.1e from 2e-3; %.1f MB up, %.1f MB down",
				c.name, mean, worst, float64(k.params.WholeUpdateBytes())/1e6, float64(k.params.WholeAggregateBytes())/1e6)
			if math.Abs(mean/2e-3-1) > 0.05 || c.eachWeight && worst > 0.05*2e-3 {
				t.Errorf("%s: twenty steps of 1e-4 do not add up to 2e-3", c.name)
			}
		}
	})
}
