package client_test

import (
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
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
