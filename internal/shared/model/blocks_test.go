package model

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestBlocksAndRowsCoverEveryRange(t *testing.T) {
	const count = 1500
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		var l Layout
		isStart, at := map[int]bool{}, 0
		for i := range 6 {
			rows, row := 2+random.IntN(12), 2+random.IntN(1<<random.IntN(12))
			l = append(l, Tensor{Name: fmt.Sprint(i), Shape: []int{1, rows, row}})
			for range rows {
				isStart[at], at = true, at+row
			}
		}
		r, most := NewRows(l), 0
		for first := range at {
			next, blocks := 0, 0
			for b := range r.Blocks(first, count) {
				for from, to := range b.Rows {
					if from != next || to <= from || from > 0 && !isStart[first+from] {
						t.Fatalf("%v from %d: a row from %d to %d follows %d", l, first, from, to, next)
					}
					next = to
				}
				blocks++
			}
			if next != min(count, at-first) {
				t.Fatalf("%v from %d: the rows end at %d", l, first, next)
			}
			most = max(most, blocks)
		}
		if got := r.MostBlocks(count); got != most {
			t.Fatalf("%v: at most %d blocks, want %d", l, got, most)
		}
	}
}
