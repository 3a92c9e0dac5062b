package peers

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// journal/budget.md has the runs behind these numbers.
const (
	// A transfer is late at lateFactor times what its peer's rate suggests.
	lateFactor = 3
	// coldRoundTrips is what a new connection needs for its handshakes, and to reach the speed for a piece.
	coldRoundTrips = 10
	// smallBytes is the size below which a transfer gets no quicker.
	smallBytes = 256 << 10
	// rateMemory outlasts the pause between two rounds.
	rateMemory = 15 * time.Minute

	// The budget is wasteShare of the useful bytes, and spareBytes more. Both sides of it fade over budgetMemory.
	wasteShare, spareBytes, budgetMemory = 0.03, 2 << 20, time.Minute
	// maxOverspend bounds how much later a transfer becomes late, so that a peer that has all but stopped still is.
	maxOverspend = 8

	// So many late peers are a sign of load. Two can be slow machines.
	manyLate = 3
	// lateMemory is how long a peer counts as late after a transfer was last found to be.
	lateMemory = 3 * time.Second
	// lookAgain is how soon a transfer that is not quick is looked at again.
	lookAgain = timing.Retry / 2
)

// Pace is what a machine has measured of its transfers with each peer. It alone decides when one is late,
// which is what starts a third copy, a second fetch or a trial.
//
// Those share one budget. Only what proves needless is charged to it, so finding a slow node costs nothing.
// While it is overspent, transfers are given longer in proportion, and while most peers are late, as long
// as they need. A peer that has fallen silent is late whatever the budget.
type Pace struct {
	self    round.NodeName
	others  func() int
	suspect func(round.NodeName)

	mu             sync.Mutex
	peers          map[round.NodeName]measured
	useful, wasted float64 // bytes, as they were at fadedAt
	fadedAt        time.Time
}

type measured struct {
	roundTrip time.Duration
	// secondsPerByte is a moving average, as it was at ratedAt.
	secondsPerByte          float64
	ratedAt, usedAt, lateAt time.Time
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
func (p *Pace) Distance(name round.NodeName) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return coldRoundTrips * p.peers[name].roundTrip
}

// Waste charges the budget for some bytes that were moved for nothing.
func (p *Pace) Waste(bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.fade()
	p.wasted += float64(bytes)
}

// Overspend is how many times the budget has been spent. It is at least 1.
func (p *Pace) Overspend() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.fade()
	return min(max(p.wasted/(wasteShare*p.useful+spareBytes), 1), maxOverspend)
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
	var used, late int
	for _, m := range p.peers {
		if time.Since(m.usedAt) < timing.Transfer {
			used++
		}
		if time.Since(m.lateAt) < lateMemory {
			late++
		}
	}
	return late >= enough && 2*late > used
}

// usual is how long some bytes should take with a peer, apart from its distance. A peer
// is held to its own rate or to that of the middle one of the others, so that it cannot get slow by degrees.
func (p *Pace) usual(name round.NodeName, bytes int) (_ time.Duration, isKnown bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var rates []float64
	for other, m := range p.peers {
		if other != name && m.isRated() {
			rates = append(rates, m.secondsPerByte)
		}
	}
	if slices.Sort(rates); len(rates) > 0 {
		rates = []float64{rates[(len(rates)-1)/2]}
	}
	if own := p.peers[name]; own.isRated() {
		rates = append(rates, own.secondsPerByte)
	}
	if len(rates) == 0 {
		return 0, false
	}
	return time.Duration(slices.Min(rates) * float64(max(bytes, smallBytes)) * float64(time.Second)), true
}

func (m measured) isRated() bool { return time.Since(m.ratedAt) < rateMemory }

// edit ignores this node's own disk, which is held to the peers' rates and says nothing of them.
func (p *Pace) edit(name round.NodeName, change func(*measured)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if name != p.self {
		m := p.peers[name]
		change(&m)
		p.peers[name] = m
	}
}

// Transfer is one copy or fetch. Its methods must not be called concurrently.
type Transfer struct {
	Peer round.NodeName

	pace     *Pace
	bytes    int
	least    time.Duration
	began    time.Time
	observer transport.Observer
}

// Begin times a transfer of about so many bytes, which is not late before least. It returns the context for the call.
func (p *Pace) Begin(
	ctx context.Context, peer round.NodeName, bytes int, least time.Duration,
) (context.Context, *Transfer) {
	t := &Transfer{Peer: peer, pace: p, bytes: bytes, least: least, began: time.Now()}
	p.edit(peer, func(m *measured) { m.usedAt = t.began })
	return t.observer.Observe(ctx), t
}

// TimeLeft returns how soon to ask again, or 0 if the transfer is late and another node should be tried as well.
func (t *Transfer) TimeLeft() time.Duration {
	p, waited := t.pace, time.Since(t.began)
	if waited < t.least {
		return t.least - waited
	}
	t.noteRoundTrip()
	usual, isKnown := p.usual(t.Peer, t.bytes)
	allowed := lateFactor * usual
	if !isKnown {
		allowed = t.least
	}
	waited -= p.Distance(t.Peer)
	isSilent := t.observer.IsSilent()
	if waited >= max(t.least, allowed) && !isSilent {
		p.edit(t.Peer, func(m *measured) { m.lateAt = time.Now() })
	}
	if waited >= max(t.least, time.Duration(p.Overspend()*float64(allowed))) && !p.MostAreLate() {
		if isKnown { // Otherwise all the links may be narrow, and a trial would block them for seconds.
			p.suspect(t.Peer)
		}
		return 0
	}
	if isSilent {
		return 0
	}
	return lookAgain
}

func (t *Transfer) noteRoundTrip() {
	if roundTrip := t.observer.RoundTrip(); roundTrip > 0 {
		t.pace.edit(t.Peer, func(m *measured) { m.roundTrip = roundTrip })
	}
}

// Succeeded notes that the transfer has ended well, and was not overtaken.
func (t *Transfer) Succeeded() {
	t.noteRoundTrip()
	p, secondsPerByte := t.pace, time.Since(t.began).Seconds()/float64(max(t.bytes, smallBytes))
	p.edit(t.Peer, func(m *measured) {
		if !m.isRated() {
			m.secondsPerByte = secondsPerByte
		}
		m.secondsPerByte, m.ratedAt = m.secondsPerByte+(secondsPerByte-m.secondsPerByte)/4, time.Now()
		p.fade()
		p.useful += float64(t.bytes)
	})
}

// Overtaken notes that a transfer which was begun later has ended first.
func (t *Transfer) Overtaken() { t.pace.suspect(t.Peer) }

// Needless notes that the transfer was begun beside a late one, which then ended first.
func (t *Transfer) Needless() { t.pace.Waste(t.bytes) }
