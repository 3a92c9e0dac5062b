package peers

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// journal/budget.md has the runs behind these numbers.
const (
	// A transfer is late at lateFactor times what its peer's rate suggests, and much later at lateFactor times that.
	lateFactor = 3
	// coldRoundTrips is what a new connection needs for its handshakes, and to reach the speed for a piece.
	coldRoundTrips = 10
	// smallBytes is the size below which a transfer gets no quicker.
	smallBytes = 256 << 10
	// rateMemory outlasts the pause between two rounds.
	rateMemory = 15 * time.Minute

	// The budget is wasteShare of the useful bytes, and spareBytes more. Both sides of it fade over budgetMemory.
	wasteShare, spareBytes, budgetMemory = 0.03, 64 << 10, time.Minute

	// So many late peers are a sign of load. Two can be slow machines.
	manyLate = 3
	// lateMemory is how long a peer counts as late, or as overtaken, after a transfer last was.
	lateMemory = 3 * time.Second
)

// Pace is what a machine has measured of its transfers with each peer. It alone decides when one is late,
// which is what starts a third copy, a second fetch or a trial.
//
// Those share one budget. Each is charged when it begins, and paid back if it proves the peer slow. While the budget
// is overspent, a peer can have only one late transfer, which must be much later. While most peers are late, none is.
// Neither holds for a peer that has fallen silent, or has just been overtaken, so neither delays a failover.
type Pace struct {
	// Sent, if set, is told the size of each copy that another node has taken.
	Sent func(bytes int)

	self    round.NodeName
	others  func() int
	suspect func(round.NodeName)

	mu             sync.Mutex
	peers          map[round.NodeName]measured
	useful, wasted float64 // bytes, as they were at fadedAt
	fadedAt        time.Time
	// quickest is the best rate of any transfer that was large enough to show one.
	quickest [ways]rate
}

// way is the direction of a transfer. A link can be full one way and idle the other, so each has its own rates.
type way int

const (
	outward way = iota
	inward
	ways
)

type rate struct {
	secondsPerByte float64
	ratedAt        time.Time
}

type measured struct {
	roundTrip                   time.Duration
	charged                     int        // its late transfers that have not been settled
	rates                       [ways]rate // moving averages
	usedAt, lateAt, overtakenAt time.Time
}

// NewPace is given a count of the cluster's other nodes, and a function to tell of a peer that seems slow.
func NewPace(self round.NodeName, others func() int, suspect func(round.NodeName)) *Pace {
	return &Pace{self: self, others: others, suspect: suspect, peers: map[round.NodeName]measured{}}
}

// Unmeasured is a Pace that knows of no earlier transfer, and tells nobody of a late one.
func Unmeasured() *Pace {
	return NewPace("", func() int { return manyLate }, func(round.NodeName) {})
}

// Distance is the part of a transfer's time that the round trips to a peer explain.
func (p *Pace) Distance(name round.NodeName) time.Duration { return coldRoundTrips * p.RoundTrip(name) }

// RoundTrip is that to a peer, or 0 if it is not known.
func (p *Pace) RoundTrip(name round.NodeName) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.peers[name].roundTrip
}

// AtBest is how long some bytes would take, the slower way, at the best rate that any link has lately shown.
// It is 0 if none has.
func (p *Pace) AtBest(bytes int) (took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range p.quickest {
		if r.isRated() {
			took = max(took, time.Duration(r.secondsPerByte*float64(bytes)*float64(time.Second)))
		}
	}
	return took
}

// Waste charges the budget for some bytes that were moved for nothing.
func (p *Pace) Waste(bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.fade()
	p.wasted += float64(bytes)
}

// IsOverspent reports whether more has lately been wasted than the budget allows.
func (p *Pace) IsOverspent() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.isOverspent()
}

func (p *Pace) isOverspent() bool {
	p.fade()
	return p.wasted > wasteShare*p.useful+spareBytes
}

// charge reports whether the budget allows so many bytes more for a late peer, and if so charges for them.
func (p *Pace) charge(name round.NodeName, bytes int, isMuchLater bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	m := p.peers[name]
	mayOverspend := isMuchLater && m.charged == 0
	if p.isOverspent() && !mayOverspend {
		return false
	}
	m.charged++
	p.peers[name], p.wasted = m, p.wasted+float64(bytes)
	return true
}

func (p *Pace) settle(name round.NodeName, refundBytes int) {
	p.edit(name, func(m *measured) {
		m.charged--
		p.fade()
		p.wasted = max(p.wasted-float64(refundBytes), 0)
	})
}

func (p *Pace) fade() {
	now := time.Now()
	left := math.Exp(-now.Sub(p.fadedAt).Seconds() / budgetMemory.Seconds())
	p.useful, p.wasted, p.fadedAt = p.useful*left, p.wasted*left, now
}

// MostAreLate reports whether this node's own link, or the load on all, is the likely cause of any delay.
func (p *Pace) MostAreLate() bool {
	enough := min(manyLate, max(p.others(), 2))
	p.mu.Lock()
	defer p.mu.Unlock()
	var late, timely int
	for name, m := range p.peers {
		switch {
		case name == p.self:
		case m.charged > 0 || time.Since(m.lateAt) < lateMemory:
			late++
		case time.Since(m.usedAt) < timing.Transfer:
			timely++
		}
	}
	return late >= enough && late > timely
}

// usual is how long some bytes should take with a peer, apart from its distance. A peer
// is held to its own rate or to that of the middle one of the others, so that it cannot get slow by degrees.
func (p *Pace) usual(name round.NodeName, w way, bytes int) (_ time.Duration, isKnown bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var rates []float64
	for other, m := range p.peers {
		if other != name && m.rates[w].isRated() {
			rates = append(rates, m.rates[w].secondsPerByte)
		}
	}
	if slices.Sort(rates); len(rates) > 0 {
		rates = []float64{rates[(len(rates)-1)/2]}
	}
	if own := p.peers[name].rates[w]; own.isRated() {
		rates = append(rates, own.secondsPerByte)
	}
	if len(rates) == 0 {
		return 0, false
	}
	return time.Duration(slices.Min(rates) * float64(max(bytes, smallBytes)) * float64(time.Second)), true
}

// rate notes a transfer that was needed, and has succeeded.
func (p *Pace) rate(name round.NodeName, w way, bytes int, took time.Duration) {
	sample := rate{secondsPerByte: took.Seconds() / float64(max(bytes, smallBytes)), ratedAt: time.Now()}
	p.edit(name, func(m *measured) {
		own, quickest := &m.rates[w], &p.quickest[w]
		if !own.isRated() {
			*own = sample
		}
		*own = rate{own.secondsPerByte + (sample.secondsPerByte-own.secondsPerByte)/4, sample.ratedAt}
		isQuickest := !quickest.isRated() || sample.secondsPerByte < quickest.secondsPerByte
		if isQuickest && bytes >= smallBytes/2 {
			*quickest = sample
		}
		p.fade()
		p.useful += float64(bytes)
	})
}

func (r rate) isRated() bool { return time.Since(r.ratedAt) < rateMemory }

func (p *Pace) edit(name round.NodeName, change func(*measured)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	m := p.peers[name]
	change(&m)
	p.peers[name] = m
}
