package client

import (
	"fmt"
	"math"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Precision says how exact an aggregate is.
type Precision struct {
	// ErrorBound is the most that any value differs from the weighted average of the float32 updates.
	ErrorBound float64 `json:"error_bound"`
	// Noise is the standard deviation of that difference, for the least favourable
	// weights that a round may have. Its mean is zero.
	Noise float64 `json:"noise"`
}

// Precision is that of the coarsest key in the kit, or that of the model's newest shape.
// It is zero for a summed model, which is exact.
func (b *Bank) Precision() Precision { return b.PrecisionIn(uint64(newest)) }

// PrecisionIn is Precision for the shape of one round.
func (b *Bank) PrecisionIn(number uint64) (p Precision) {
	if b.Summed() {
		return p
	}
	if shape := b.shapes.in(round.Number(number)); shape != nil {
		return Precision{shape.Plan.ResultError(), shape.Plan.Noise()}
	}
	for _, key := range b.keys() {
		plan := key.Plan()
		p = Precision{max(p.ErrorBound, plan.ResultError()), max(p.Noise, plan.Noise())}
	}
	return p
}

// nearNoise is how many times the noise a typical step must be for no warning.
const nearNoise = 10

// Warning returns advice if the step from previous to values is so small that the
// encryption's noise would drown much of it, and otherwise "". previous is the
// model that training started from, or nil if values are differences already.
// Values that did not change, such as a frozen layer's, are not counted.
func (p Precision) Warning(previous, values []float32) string {
	var before Source
	if previous != nil {
		before = model.Slice[float32](append(slices.Clip(previous), make([]float32, max(len(values)-len(previous), 0))...))
	}
	warning, _ := p.WarningFrom(before, model.Slice[float32](values), len(values)) // Memory can always be read.
	return warning
}

// WarningFrom is Warning for sources of some length. It reads only as far as it must.
func (p Precision) WarningFrom(previous, values Source, length int) (string, error) {
	var squares, changed float64
	// Once the squares add up to this, the rest of the values cannot change the answer.
	enough := nearNoise * p.Noise * nearNoise * p.Noise * float64(length)
	block := min(length, model.BlockValues/4)
	before, now := make([]float32, block), make([]float32, block)
	for first := 0; first < length; first += block {
		count := min(block, length-first)
		err := values.ReadValues(now[:count], first)
		if err == nil && previous != nil {
			err = previous.ReadValues(before[:count], first)
		}
		for i, v := range now[:count] {
			if step := float64(v) - float64(before[i]); step != 0 {
				squares, changed = squares+step*step, changed+1
			}
		}
		if err != nil || !(squares < enough) {
			return "", err
		}
	}
	if changed == 0 || math.Sqrt(squares/changed) >= nearNoise*p.Noise {
		return "", nil
	}
	return fmt.Sprintf(
		"this update moves a typical value by %.1e, and encryption adds noise of up to %.1e to each average; "+
			"train for longer between rounds, or ask for a finer tolerance, or with differences a smaller step bound",
		math.Sqrt(squares/changed), p.Noise), nil
}
