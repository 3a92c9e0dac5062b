package client_test

import (
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

// Bug 509. The third pair is parted by one bank, and by less than the noise.
func TestTwoPairsThatBeganEqualBothStayTied(t *testing.T) {
	const each = 5000
	layout := model.Layout{{Name: "a", Shape: []int{each}}}
	for _, name := range []string{"b", "c", "d", "e", "f"} {
		layout = append(layout, model.Tensor{Name: name, Shape: []int{each}, TiedTo: "a"})
	}
	first := slices.Repeat(model.Slice[float32]{0.25}, layout.Parameters())
	spec := specOfDifferences(3, 0)
	spec.Federation.Model, spec.Federation.InitialDigest = layout, must.Get(layout.InitialDigest(first))
	inMemory(t, spec, func(in *world) {
		w := &training{world: in}
		for bank := range 3 {
			must.Do(w.giveBaseTo(bank, first))
			weights := slices.Clone(first)
			for i := range weights {
				weights[i] += float32((1+bank)*(1+i/each/2)+i%each%7) / 100
				if bank == 0 && i/each == 5 {
					weights[i] += 1e-5
				}
			}
			must.Do(w.send(1, bank, weights))
		}
		got := slices.Collect(slices.Chunk(must.Get(w.bank(1).Fetch(w.Context(), 1, wait)).Values, each))
		for pair, want := range []bool{true, true, false} {
			if isTied := slices.Equal(got[2*pair], got[2*pair+1]); isTied != want {
				w.Errorf("pair %d is tied: %t", pair, isTied)
			}
		}
	})
}

// Bug 326. The model fills its ciphertext. A step that a fetch would undo is refused, and any other counts.
func TestNoStepBelowZeroIsUndoneInSilence(t *testing.T) {
	const each = 1364
	for _, profile := range []plan.Profile{plan.Compact, plan.Standard} {
		spec := withShortDownloads(specOf(3, 4, 0))
		spec.Federation.Profile = profile
		spec.Federation.Model = model.Layout{
			{Name: "raw_variance", Shape: []int{each}, Sign: "any"}, {Name: "var", Shape: []int{each}},
			{Name: "x", Shape: []int{each}, Sign: "non_negative", Stated: true},
		}
		t.Run(string(profile), func(t *testing.T) { inMemory(t, spec, func(w *world) { playSigns(w, each) }) })
	}
}

func playSigns(in *world, each int) {
	w := &training{world: in}
	with := func(tensor int, value float32) []float32 {
		weights := make([]float32, 3*each)
		weights[tensor*each+7] = value
		return weights
	}
	w.expectRefusal("a proposal", "a small step", w.send(1, 0, with(1, -1e-7)), client.ErrBadUpdate, `"var" was taken`)
	w.expectRefusal("a statement", "a large step", w.send(1, 0, with(2, -1)), client.ErrBadUpdate, "never negative")
	for n, value := range []float32{-1e-15, -1, 0} { // Later rounds come as low bits.
		for bank := range 3 {
			must.Do(w.send(uint64(n+1), bank, with(1, value)))
		}
		w.after++
		got := must.Get(w.bank(0).Fetch(w.Context(), w.after, wait)).Values
		signed, proposed, stated := slices.Min(got[:each]), slices.Min(got[each:2*each]), slices.Min(got[2*each:])
		if signed >= 0 || proposed < 0 != (value == -1) || stated < 0 {
			w.Errorf("round %d: the least are %g, %g and %g", w.after, signed, proposed, stated)
		}
		for bank := 1; bank < 4; bank++ {
			if !slices.Equal(must.Get(w.bank(bank).Fetch(w.Context(), w.after, wait)).Values, got) {
				w.Errorf("promise 4: bank %d has other values in round %d", bank, w.after)
			}
		}
	}
}

// Bug 412.
func TestAllReadersAgreeOnAPairOfWholeWeightsThatHasJustParted(t *testing.T) {
	spec := specOf(3, 4, 0)
	spec.Federation.Model = model.Layout{{Name: "a", Shape: []int{500}}, {Name: "b", Shape: []int{500}, TiedTo: "a"}}
	inMemory(t, spec, func(in *world) {
		w, weights := &training{world: in}, make([]float32, 1000)
		weights[0] = 1e-9
		w.expectRefusal("a tie", "a step that a fetch would undo", w.send(1, 0, weights), client.ErrBadUpdate, "tied")
		weights[0] = 1e-3
		for bank := range 3 {
			must.Do(w.send(1, bank, weights))
		}
		valuesAt := func(bank int) []float32 { return must.Get(w.bank(bank).Fetch(w.Context(), 1, wait)).Values }
		if got := valuesAt(0); !slices.Equal(got, valuesAt(3)) || got[0]-got[500] < 9e-4 {
			w.Error("promise 4: a bank that sent nothing has other values, or the pair was tied again")
		}
	})
}

func TestVariancesThatArePartedStayVariances(t *testing.T) {
	const each = 500
	layout := model.Layout{{Name: "a.var", Shape: []int{each}}}
	for _, name := range []string{"b.var", "c.var"} {
		layout = append(layout, model.Tensor{Name: name, Shape: []int{each}, TiedTo: "a.var"})
	}
	first := make(model.Slice[float32], 3*each)
	for i := range first {
		first[i] = 0.1 + float32(i%each)/7777
	}
	spec := specOfDifferences(3, 0)
	spec.Federation.Model, spec.Federation.InitialDigest = layout, must.Get(layout.InitialDigest(first))
	inMemory(t, spec, func(in *world) {
		w, weights := &training{world: in}, make([]float32, 3*each)
		weights[0], weights[2*each] = 0.3, -1e-9
		for bank := range 3 {
			must.Do(w.giveBaseTo(bank, first))
			must.Do(w.send(1, bank, weights))
		}
		got := must.Get(w.bank(0).Fetch(w.Context(), 1, wait)).Values
		if least, signed := slices.Min(got[:2*each]), slices.Min(got[2*each:]); least < 0 || signed >= 0 {
			w.Errorf("the variances have %g, and the tensor that was sent negative has %g", least, signed)
		}
	})
}

func TestARoundingDoesNotDisputeARunningVariance(t *testing.T) {
	spec := specOf(3, 3, 0)
	spec.Federation.Model = model.Layout{{Name: "norm.running_var", Shape: []int{500}}}
	inMemory(t, spec, func(in *world) {
		w, weights := &training{world: in}, make([]float32, 500)
		weights[0] = -1e-12
		for bank := range 3 {
			must.Do(w.send(1, bank, weights))
		}
		if least := slices.Min(must.Get(w.bank(0).Fetch(w.Context(), 1, wait)).Values); least < 0 {
			w.Errorf("it has %g", least)
		}
	})
}

func TestAVarianceTakesNoNegativeNoiseFromATensorThatItIsTiedTo(t *testing.T) {
	const each = 500
	layout := model.Layout{{Name: "a.var", Shape: []int{each}}, {Name: "sigma2", Shape: []int{each}, TiedTo: "a.var"}}
	first, whole, differences := slices.Repeat(model.Slice[float32]{0.25}, 2*each), specOf(3, 3, 0), specOfDifferences(3, 0)
	differences.Federation.InitialDigest = must.Get(layout.InitialDigest(first))
	for name, spec := range map[string]dealer.Spec{"whole": whole, "differences": differences} {
		spec.Federation.Model = layout
		t.Run(name, func(t *testing.T) {
			inMemory(t, spec, func(in *world) {
				w := &training{world: in}
				for bank := range 3 {
					if spec.Federation.Differences {
						must.Do(w.giveBaseTo(bank, first))
					}
					must.Do(w.send(1, bank, make([]float32, 2*each)))
				}
				got := must.Get(w.bank(0).Fetch(w.Context(), 1, wait)).Values
				if isTied := slices.Equal(got[:each], got[each:]); slices.Min(got) < 0 || !isTied {
					w.Errorf("the least value is %g, and the pair is tied: %t", slices.Min(got), isTied)
				}
			})
		})
	}
}
