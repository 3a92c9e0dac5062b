package grow

// python/tests/frameworks/test_trees_match_xgboost.py compares whole models with XGBoost's.

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestHistogramsHaveEachRowOnceWithAnyNumberOfThreads(t *testing.T) {
	const rows = 3*leastRowsPerThread + 1
	random := rand.New(rand.NewPCG(1, 2))
	bins, gradients, want := make([]uint16, 2*rows), make([]Gradient, rows), make([]Sum, 5+1)
	for i := range gradients {
		bins[2*i], bins[2*i+1] = uint16(random.IntN(3)), uint16(random.IntN(5))
		gradients[i] = Gradient{random.Int32() - 1<<30, random.Int32()}
		if own := (Sum{int64(gradients[i].G), int64(gradients[i].H), 1}); bins[2*i] == 1 {
			want[bins[2*i+1]].add(own)
			want[5].add(own)
		}
	}
	for _, threads := range []int{1, 2, 8} {
		d := (&Table{Slots: []int32{3, 5}, Bins: bins, Threads: threads}).Begin(gradients)
		// The last node's children are not given, so it counts as a leaf.
		d.Descend([]Node{{Left: 1}, {}, {Left: 3}}, []byte{0, 1, 0})
		if got := d.Histograms(3, []int32{2}, []int32{1}); !slices.Equal(got, want) {
			t.Errorf("%d threads give %v, and not %v", threads, got, want)
		}
	}
}

func TestTheBestSplitKeepsTheRules(t *testing.T) {
	// Three bins, the missing values, and the node's total.
	histogram := []Total{{-4, 2, 50}, {6, 2, 50}, {-1, 2, 50}, {-3, 2, 50}, {-2, 8, 200}}
	for name, c := range map[string]struct {
		rules  Rules
		column Column
		want   []byte
	}{
		"missing values join their like": {want: []byte{0, 1, 1, 0}},
		"a falling slope":                {column: Column{Slope: -1}, want: []byte{0, 1, 1, 0}},
		"a rising slope":                 {column: Column{Slope: 1}, want: []byte{0, 0, 1, 1}},
		"no child is heavy enough":       {rules: Rules{MinChildWeight: 5}},
		"no child has enough rows":       {rules: Rules{LeastRows: 101}},
		"noise could give the rows":      {rules: Rules{LeastRows: 90, Noise: Total{Rows: 3}}},
		"the rows are above the noise":   {rules: Rules{LeastRows: 90, Noise: Total{Rows: 2}}, want: []byte{0, 1, 1, 0}},
		"no gain is large enough":        {rules: Rules{Gamma: 19}},
		"noise could give the gain":      {rules: Rules{Noise: Total{G: 2.6}}},
		"the gain is above the noise":    {rules: Rules{Noise: Total{G: 0.8}}, want: []byte{0, 1, 1, 0}},
		"one category against the rest": {
			rules: Rules{MaxCatToOneHot: 4}, column: Column{IsCategory: 1}, want: []byte{0, 1, 0, 0},
		},
	} {
		c.column.Slots, c.column.HasMissing, c.rules.MostStep = 4, 1, math.Inf(1)
		search := Search{Rules: c.rules, Columns: []Column{c.column}}
		split, turns := search.Best(histogram, Leaf{math.Inf(-1), math.Inf(1), 1}, []byte{1})
		if !slices.Equal(turns, c.want) || c.want != nil && split.Left.plus(split.Right) != histogram[4] {
			t.Errorf("%s: got %+v with the turns %v, want %v", name, split, turns, c.want)
		}
	}
}
