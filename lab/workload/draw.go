package workload

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Rand returns the random numbers that the seed fixes for one purpose. Each
// purpose and index has its own stream, so a change to one table of a file
// does not disturb what the others draw.
func (w *Workload) Rand(purpose string, index ...int) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%d %s %v", w.Seed, purpose, index))))
}

// byRank lists the banks from the heaviest to the lightest.
func (w *Workload) byRank() []int { return w.Rand("ranks").Perm(w.Federation.Banks) }

// BankWeights returns each bank's cap, which is also its weight unless weights vary.
func (w *Workload) BankWeights() []uint64 {
	weights := make([]uint64, w.Federation.Banks)
	for i, bank := range w.byRank() {
		switch {
		case i == 0 || w.Weights.Kind == Equal:
			weights[bank] = w.Weights.Max
		case w.Weights.Kind == Zipf:
			weights[bank] = max(1, uint64(float64(w.Weights.Max)/math.Pow(float64(i+1), w.Weights.Skew)))
		default:
			weights[bank] = 1
		}
	}
	return weights
}

// LeastWeight returns the least weight of a bank with the given cap.
func (w *Workload) LeastWeight(limit uint64) uint64 {
	if w.Weights.Vary <= 1 {
		return limit // A float64 could not hold every cap exactly.
	}
	return min(limit, uint64(math.Ceil(float64(limit)/w.Weights.Vary)))
}

// LeastWeights returns each bank's least weight.
func (w *Workload) LeastWeights() []uint64 {
	weights := w.BankWeights()
	for bank, limit := range weights {
		weights[bank] = w.LeastWeight(limit)
	}
	return weights
}

// WeightsIn returns the weight that each bank declares in round n, drawn evenly
// from its least weight to its cap.
func (w *Workload) WeightsIn(n int) []uint64 {
	weights, r := w.BankWeights(), w.Rand("weights", n)
	for bank, limit := range weights {
		least := w.LeastWeight(limit)
		weights[bank] = least + r.Uint64N(limit-least+1)
	}
	return weights
}

// inOrderOf lists the banks as the table with the given index picks them.
func (w *Workload) inOrderOf(pick Pick, table string, index int) []int {
	if pick == Random {
		return w.Rand(table, index).Perm(w.Federation.Banks)
	}
	order := w.byRank()
	if pick == Lightest {
		slices.Reverse(order)
	}
	return order
}

// bankCohorts returns each bank's cohort, or nil. Cohorts pick in file order from
// the banks that earlier cohorts left.
func (w *Workload) bankCohorts() []*Cohort {
	cohorts := make([]*Cohort, w.Federation.Banks)
	for i := range w.Cohorts {
		g := &w.Cohorts[i]
		order := slices.DeleteFunc(w.inOrderOf(g.Pick, "group", i), func(bank int) bool { return cohorts[bank] != nil })
		for _, bank := range order[:g.Count] {
			cohorts[bank] = g
		}
	}
	return cohorts
}

// A Part is what one bank does in one round.
type Part struct {
	Behaviour   Behaviour
	Start       time.Duration // since the round opened
	Up, Down    float64       // bytes a second; 0 is unlimited
	DeclareLink bool
	Delay       time.Duration
	Fraction    float64
	Times       float64
}

// Parts returns every bank's part in round n.
func (w *Workload) Parts(n int) []Part {
	parts := make([]Part, w.Federation.Banks)
	starts := w.starts(n)
	link := w.Arrival.LinkMBs * MB
	for bank, g := range w.bankCohorts() {
		p := &parts[bank]
		*p = Part{Behaviour: Ordinary, Start: starts[bank], Up: link, Down: link, DeclareLink: w.Arrival.DeclareLink}
		if g == nil || !g.Rounds.Has(n) {
			continue
		}
		p.Behaviour, p.Delay, p.Fraction, p.Times = g.Behaviour, g.Delay.Duration(), *g.Fraction, *g.Times
		if g.LinkMBs != nil {
			p.Up = *g.LinkMBs * MB
		}
		switch g.Behaviour {
		case Slow:
			p.Start = 0
		case Late:
			p.Start = w.Federation.Deadline.Duration() + p.Delay
		}
	}
	return parts
}

// starts draws the banks' start times. With Front and Back, exactly four banks
// in five fall in the crowded fifth of the window and the others outside it.
func (w *Workload) starts(n int) []time.Duration {
	r := w.Rand("arrivals", n)
	starts := make([]time.Duration, w.Federation.Banks)
	crowd := int(math.Round(0.8 * float64(len(starts))))
	for i, bank := range r.Perm(len(starts)) {
		at := r.Float64()
		switch {
		case w.Arrival.Kind == Uniform:
		case i < crowd:
			at *= 0.2
		default:
			at = 0.2 + 0.8*at
		}
		if w.Arrival.Kind == Back {
			at = 1 - at
		}
		starts[bank] = (Seconds(at) * w.Arrival.Window).Duration()
	}
	return starts
}
