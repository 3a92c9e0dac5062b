package base

import (
	"fmt"
	"math"
	"sync"

	"github.com/sealedsum/sealedsum/internal/bank/narrow"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

// Moves works out how far training has moved each weight.
type Moves struct {
	// LargestMoved may be lowered to that of a plan, before any moves are noted.
	LargestMoved float32
	// ClipsTo, unless it is 0, is the size to which a larger move is cut down, if that is finite.
	ClipsTo float32

	start  model.Source[float32]
	layout model.Layout
	spans  []span
	types  []string

	mu sync.Mutex
	// longest is the largest move so far, and heaviest the largest weight that has moved.
	longest, heaviest extreme
	// negative names a variance that has moved below zero.
	negative string
	// These are of a sample of the moves that are not zero.
	squares, sampled float64
	clipped          int
}

// extreme has a magnitude as bits, which put NaN above infinity.
type extreme struct {
	bits     uint32
	position int
}

func (e extreme) value() float32 { return math.Float32frombits(e.bits) }

func (e extreme) or(other extreme) extreme {
	if other.bits > e.bits || other.bits == e.bits && other.position < e.position {
		return other
	}
	return e
}

// NewMoves is for weights that were trained from start. typeOf names the safetensors type in which a tensor was held.
func NewMoves(start model.Source[float32], l model.Layout, typeOf func(tensor string) string) *Moves {
	m := &Moves{LargestMoved: plan.LargestMoved, start: start, layout: l, spans: spansOf(l)}
	for _, s := range m.spans {
		m.types = append(m.types, typeOf(s.name))
	}
	return m
}

// Of fills dst with the moves of some weights. Each is from the base as it was rounded into its tensor's type.
// Otherwise that rounding would count as training, and would undo every step that is too small for the type.
func (m *Moves) Of(dst, trained []float32, first int) error {
	if err := m.start.ReadValues(dst, first); err != nil {
		return err
	}
	m.From(dst, trained, first)
	return nil
}

// From is Of for a dst that has the base's values already.
func (m *Moves) From(dst, trained []float32, first int) {
	overlapping(m.spans, first, len(dst), func(i, from, to int) { model.RoundTo(dst[from:to], m.types[i]) })
	narrow.Moves(dst, trained)
	if m.ClipsTo == 0 {
		return
	}
	for i, move := range dst {
		if !math.IsInf(float64(move), 0) {
			dst[i] = max(-m.ClipsTo, min(move, m.ClipsTo))
		}
	}
}

// Clipped counts the noted moves that have the size of ClipsTo.
func (m *Moves) Clipped() int { return m.clipped }

// mayMatter is a quick test of whether Check could have to name any of these values.
func (m *Moves) mayMatter(moves, trained []float32, first int) bool {
	_, move := narrow.Magnitudes(moves)
	_, weight := narrow.Magnitudes(trained)
	m.mu.Lock()
	defer m.mu.Unlock()
	mayBeLongest := m.longest.or(extreme{math.Float32bits(move), first}) != m.longest
	return move != 0 && (mayBeLongest || !(weight < m.LargestMoved))
}

func extremesOf(moves, trained []float32, first int) (longest, heaviest extreme) {
	for i, move := range moves {
		size := math.Float32bits(move) & math.MaxInt32
		if size > longest.bits {
			longest = extreme{size, first + i}
		}
		if weight := math.Float32bits(trained[i]) & math.MaxInt32; weight > heaviest.bits && size != 0 {
			heaviest = extreme{weight, first + i}
		}
	}
	return longest, heaviest
}

// Note remembers what Check needs of some moves. Calls may be concurrent.
func (m *Moves) Note(moves, trained []float32, first int) {
	var longest, heaviest extreme
	trained = trained[:len(moves)]
	if m.mayMatter(moves, trained, first) {
		longest, heaviest = extremesOf(moves, trained, first)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.longest, m.heaviest = m.longest.or(longest), m.heaviest.or(heaviest)
	for i := 0; m.ClipsTo > 0 && i < len(moves); i++ {
		if max(moves[i], -moves[i]) == m.ClipsTo {
			m.clipped++
		}
	}
	for i := 0; i < len(moves); i += len(moves)>>10 | 1 {
		if move := float64(moves[i]); move != 0 {
			m.squares, m.sampled = m.squares+move*move, m.sampled+1
		}
	}
	overlapping(m.spans, first, len(moves), func(s, from, to int) {
		for i := from; i < to && m.spans[s].isVariance; i++ {
			if trained[i] < 0 && moves[i] != 0 {
				m.negative = m.spans[s].name
			}
		}
	})
}

// Typical estimates the root mean square of the noted moves that are not zero.
func (m *Moves) Typical() float32 { return float32(math.Sqrt(m.squares / max(m.sampled, 1))) }

// Check refuses the moves that were noted, if a round could not average them within its tolerance.
func (m *Moves) Check(bound float64) error {
	move := m.longest.value()
	t, at := m.layout.Locate(m.longest.position)
	switch {
	case !(move <= math.MaxFloat32):
		return fmt.Errorf("tensor %q has moved by %v at %v: check whether training diverged", t.Name, move, at)
	case move > float32(bound):
		return fmt.Errorf("tensor %q has moved by %v at %v, beyond the step bound of %v. A step bound of %v would have "+
			"done: ask for that, or train less in a round. Check too that the round named as the base is the right one",
			t.Name, move, at, bound, plan.StepBoundFor(move))
	case m.negative != "":
		return fmt.Errorf("tensor %q is named like a variance, and has a negative value: rename it, or keep it at the bank",
			m.negative)
	case m.heaviest.value() >= m.LargestMoved:
		t, at = m.layout.Locate(m.heaviest.position)
		advice := "keep the tensor at the bank, or do not train it"
		if m.heaviest.value() < plan.LargestMoved {
			advice = "ask for a coarser tolerance, " + advice
		}
		return fmt.Errorf("tensor %q has moved to a size of %v at %v, and from %v on float32 is too coarse for a step: %s",
			t.Name, m.heaviest.value(), at, m.LargestMoved, advice)
	}
	return nil
}
