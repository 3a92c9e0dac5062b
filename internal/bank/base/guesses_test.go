package base

import (
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestWeightsDisputeTheGuessesThatTheyContradict(t *testing.T) {
	l := model.Layout{{Name: "0"}, {Name: "a"}, {Name: "b", TiedTo: "a"}, {Name: "c", TiedTo: "a"}, {Name: "var"}}
	for want, weights := range map[string][]float32{
		"": {-1, 1, 1, 1, 0}, "var": {0, 1, 1, 1, -1e-9}, "a": {0, 2, 1, 1, 0}, "b": {0, 1, 2, 1, 0}, "a b c": {0, 1, 2, 3, 0},
	} {
		g := NewGuesses(l)
		g.Note(weights[2:], 2)
		g.Note(weights[:2], 0)
		if got := strings.Join(slices.Concat(g.Disputed()...), " "); got != want {
			t.Errorf("%v dispute %q, not %q", weights, got, want)
		}
		result := model.Slice[float32](slices.Clone(weights))
		must.Do(l.Retie(result, nil, 10, 1, nil, g.Disputed()...))
		must.Do(l.RaiseVariances(result, 10, true, slices.Concat(g.Disputed()...)...))
		if !slices.Equal(result, weights) {
			t.Errorf("%v were taken for %v with noise", weights, result)
		}
	}
}
