package base

import (
	"math/rand/v2"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

// BenchmarkStep is all that a fetch does to the base: it reads, moves, seals, hashes and commits it.
func BenchmarkStep(b *testing.B) {
	const each, cells = 4000, 4000
	st, h := Store(b.TempDir()), snapshot.Header{Parameters: each * cells, CellValues: each}
	steps := make([]float32, each)
	for i := range steps {
		steps[i] = rand.Float32() - 0.5
	}
	d := must.Get(st.Begin(b.Context(), h, Secret{1}))
	must.Do(d.Fill(model.Zeros{}, nil))
	s := must.Get(d.Commit())
	d.Close()
	for b.Loop() {
		h.Round++
		d := must.Get(st.Begin(b.Context(), h, Secret{1}))
		stepper := NewStepper(s, d, model.Flat(each*cells), plan.Plan{})
		for cell := range cells {
			must.Do(stepper.Step(cell, func([]float32) ([]float32, error) { return steps, nil }))
		}
		s.Close()
		s = must.Get(d.Commit())
		d.Close()
		st.Prune()
	}
	s.Close()
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/(each*cells), "ns/value")
}
