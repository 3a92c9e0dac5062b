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
	leader        string // is the first of the tensors that began equal to it, if any did
	mayBeVariance bool

	hasNegative atomic.Bool
	digest      atomic.Uint64 // is a sum, so it does not depend on how the values were cut up, or on their order
}

// NewGuesses returns those of a layout.
func NewGuesses(l model.Layout) *Guesses {
	g := &Guesses{spansOf(l), map[string]*guess{}, maphash.MakeSeed()}
	for _, t := range l.Shared() {
		g.tensors[t.Name] = &guess{mayBeVariance: t.HasSignFlags()}
	}
	for _, t := range l.Shared() {
		if own, leader := g.tensors[t.Name], g.tensors[t.TiedTo]; t.TiedTo != "" && leader != nil {
			own.leader, leader.leader = t.TiedTo, t.TiedTo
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
		if t.leader != "" {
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
// Of those that began equal, that is all but the largest group that still is. Equal tensors are named together.
func (g *Guesses) Disputed() (groups [][]string) {
	sizes, largest := map[tie]int{}, map[string]tie{}
	for _, s := range g.spans {
		own := g.tensors[s.name].tie()
		if own.leader != "" {
			sizes[own]++
		}
		if sizes[own] > max(sizes[largest[own.leader]], 1) {
			largest[own.leader] = own
		}
	}
	places := map[tie]int{}
	for _, s := range g.spans {
		t := g.tensors[s.name]
		if !t.hasNegative.Load() && t.tie() == largest[t.leader] {
			continue
		}
		if _, isKnown := places[t.tie()]; !isKnown || t.leader == "" {
			places[t.tie()], groups = len(groups), append(groups, nil)
		}
		groups[places[t.tie()]] = append(groups[places[t.tie()]], s.name)
	}
	return groups
}

// HasVariance reports whether the weights bear out that one of some tensors is a variance.
func (g *Guesses) HasVariance(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		return g.tensors[name].mayBeVariance && !g.tensors[name].hasNegative.Load()
	})
}

// tie is the same for tensors that began equal, and still are.
type tie struct {
	leader string
	digest uint64
}

func (t *guess) tie() tie { return tie{t.leader, t.digest.Load()} }
