package base

import (
	"hash/maphash"
	"math"
	"slices"
	"sync/atomic"

	"github.com/sealedsum/sealedsum/internal/shared/model"
)

// Guesses holds a bank's weights against what a layout only guesses: that a tensor is a variance, since it is named
// like one, or that it is tied to another, since the two began equal.
type Guesses struct {
	spans   []span
	tensors map[string]*guess
	seed    maphash.Seed
}

type guess struct {
	tiedTo                 string
	mayBeVariance, isInTie bool

	hasNegative atomic.Bool
	digest      atomic.Uint64 // is a sum, so it does not depend on how the values were cut up, or on their order
}

// NewGuesses returns those of a layout.
func NewGuesses(l model.Layout) *Guesses {
	g := &Guesses{spansOf(l), map[string]*guess{}, maphash.MakeSeed()}
	for _, t := range l.Shared() {
		g.tensors[t.Name] = &guess{mayBeVariance: t.IsNamedLikeAVariance()}
	}
	for _, t := range l.Shared() {
		if own, leader := g.tensors[t.Name], g.tensors[t.TiedTo]; t.TiedTo != "" && leader != nil {
			own.tiedTo, own.isInTie, leader.isInTie = t.TiedTo, true, true
		}
	}
	return g
}

// Note must be given each weight once. Calls may be concurrent.
func (g *Guesses) Note(weights []float32, first int) {
	overlapping(g.spans, first, len(weights), func(i, from, to int) {
		t, values := g.tensors[g.spans[i].name], weights[from:to]
		if t.mayBeVariance && slices.Min(values) < 0 {
			t.hasNegative.Store(true)
		}
		if t.isInTie {
			t.digest.Add(g.digestOf(values, first+from-g.spans[i].first))
		}
	})
}

func (g *Guesses) digestOf(values []float32, place int) (sum uint64) {
	for i, v := range values {
		sum += maphash.Comparable(g.seed, uint64(place+i)<<32|uint64(math.Float32bits(v)))
	}
	return sum
}

// Disputed names the tensors of which the weights have shown the guess to be wrong.
func (g *Guesses) Disputed() (names []string) {
	for _, s := range g.spans {
		t := g.tensors[s.name]
		if t.hasNegative.Load() || t.tiedTo != "" && t.digest.Load() != g.tensors[t.tiedTo].digest.Load() {
			names = append(names, s.name)
		}
	}
	return names
}
