package base

// This file is the arithmetic by which a base moves. It must give the same bits on every processor.

import (
	"sort"

	"github.com/sealedsum/sealedsum/internal/bank/narrow"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

// Stepper writes the state after a round, from the one before it and the round's average moves.
type Stepper struct {
	from   *State
	to     *Draft
	plan   plan.Plan
	layout model.Layout
	spans  []span
}

// span is a tensor's place in the flat vector.
type span struct {
	first, end           int
	name                 string
	isBuffer, isVariance bool
}

func spansOf(l model.Layout) (spans []span) {
	for first, t := range l.Placed() {
		spans = append(spans, span{first, first + t.Parameters(), t.Name, t.IsBuffer(), t.IsVariance()})
	}
	return spans
}

// overlapping calls visit with each span that overlaps a range, and with the bounds of the overlap within that range.
func overlapping(spans []span, first, count int, visit func(i, from, to int)) {
	i := sort.Search(len(spans), func(i int) bool { return spans[i].end > first })
	for ; i < len(spans) && spans[i].first < first+count; i++ {
		visit(i, max(spans[i].first-first, 0), min(spans[i].end-first, count))
	}
}

// NewStepper needs both states to be under the key whose plan is p.
func NewStepper(from *State, to *Draft, l model.Layout, p plan.Plan) *Stepper {
	to.isStep = true
	go durable.StartSync(from.file) // Prune will wait for that.
	return &Stepper{from, to, p, l, spansOf(l)}
}

// Step moves one cell. It gives stepsFor the cell's weights before the round. Calls may be concurrent.
func (s *Stepper) Step(cell int, stepsFor func(before []float32) ([]float32, error)) error {
	buf := s.to.buffers.Get().(*buffer)
	defer s.to.buffers.Put(buf)
	values, speeds := buf.values[:s.to.valuesIn(cell)], buf.momentum[:s.to.valuesIn(cell)]
	if err := s.from.readCell(values, weights, cell, buf); err != nil {
		return err
	}
	if s.to.HasMomentum {
		if err := s.from.readCell(speeds, momentum, cell, buf); err != nil {
			return err
		}
	}
	steps, err := stepsFor(values)
	if err != nil {
		return err
	}
	overlapping(s.spans, cell*int(s.to.CellValues), len(values), func(i, from, to int) {
		if s.plan.OuterRate > 0 && !s.spans[i].isBuffer {
			narrow.Nesterov(steps[from:to], speeds[from:to], s.plan.OuterRate, s.plan.OuterMomentum)
		}
		if s.spans[i].isVariance {
			stopAtZero(steps[from:to], values[from:to])
		}
		narrow.AddSteps(values[from:to], steps[from:to])
	})
	if s.to.HasMomentum {
		if err := s.to.writeCell(speeds, momentum, cell, buf); err != nil {
			return err
		}
	}
	return s.to.writeCell(values, weights, cell, buf)
}

func stopAtZero(steps, variances []float32) {
	for i, variance := range variances {
		if variance >= 0 {
			steps[i] = max(steps[i], -variance)
		}
	}
}

// Finish comes after every cell's step. It makes tied tensors equal again, since each has had noise of its own.
// It raises no signed tensor, and a disputed one stays tied only to the others of its group.
func (s *Stepper) Finish(signed []string, disputed ...[]string) error {
	p := s.plan
	err := s.layout.RaiseVariances(s.to, p.ErrorBound, p.HalfError, signed...)
	if err != nil || !p.HalfError {
		return err
	}
	gain := 1.0
	if p.OuterRate > 0 {
		gain = float64(p.OuterRate) * (1 + float64(p.OuterMomentum))
	}
	var speeds model.Vector[float32]
	if s.to.HasMomentum {
		speeds = draftMomentum{s.to}
	}
	var variances []int
	if p.TiedVariances {
		variances = s.layout.Variances(signed...)
	}
	return s.layout.Retie(s.to, speeds, p.ErrorBound, gain, variances, disputed...)
}
