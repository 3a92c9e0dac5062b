package admission

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// flowEvery is how often a node asks the others what has arrived, while pieces are slow.
	flowEvery = 500 * time.Millisecond
	// A flow spans so many such counts, since a slow connection delivers its bytes in lumps.
	countsInFlow = 3
	// slowShowWithin is how long a place is then kept for an upload that no flow has shown. Handshakes are slow too.
	slowShowWithin = 5 * time.Second
	// quickMemory is for how long one quick piece shows that the link into the cluster has room.
	quickMemory = 750 * time.Millisecond
)

// inflow counts the bytes of banks' pieces as they arrive.
type inflow struct {
	mu               sync.Mutex
	round            round.Number
	senders          map[round.Bank]sender
	arriving         map[time.Time]int // how many runs began at each moment
	quickAt, heardAt time.Time

	link    ingress
	triedAt Place // as in linkLimit
	// watched is the round for which flows are being measured, or nil.
	watched   *Round
	current   func() Round // describes it anew
	visitedAt time.Time
}

type sender struct {
	bytes   int64
	heardAt time.Time
}

// Arrive is for a bank's run that the node begins to read. Tell note of each part that has come.
func (a *Controller) Arrive(bank round.Bank, r Round) (note func(bytes int), end func()) {
	f, began, total := &a.inflow, time.Now(), 0
	f.mu.Lock()
	defer f.mu.Unlock()
	if r.Number > f.round {
		f.round, f.link = r.Number, ingress{}
		clear(f.senders)
	}
	f.arriving[began]++
	note = func(bytes int) {
		f.mu.Lock()
		defer f.mu.Unlock()
		total, f.heardAt = total+bytes, time.Now()
		// A bank that keeps sending the same pieces cannot keep the doors shut by that.
		f.senders[bank] = sender{min(f.senders[bank].bytes+int64(bytes), 2*r.UpdateBytes), f.heardAt}
	}
	return note, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.arriving[began]--
		if f.arriving[began] == 0 {
			delete(f.arriving, began)
		}
		took := time.Since(began)
		isInTime := float64(total)*r.Deadline.Seconds() >= stragglerFraction*float64(r.UpdateBytes)*took.Seconds()
		if total > 0 && (took < pieceQueue || isInTime) {
			f.quickAt = time.Now()
		}
	}
}

// Inflow tells how many bytes have come from each bank that has sent some lately.
func (a *Controller) Inflow() *api.Inflow {
	f := &a.inflow
	f.mu.Lock()
	defer f.mu.Unlock()
	told := &api.Inflow{Round: f.round, Bytes: map[round.Bank]int64{}}
	for bank, s := range f.senders {
		if time.Since(s.heardAt) < idleAfter {
			told.Bytes[bank] = s.bytes
		}
	}
	return told
}

// isSlow reports whether pieces are arriving, and none quickly. f.mu must be held.
func (f *inflow) isSlow() bool {
	if time.Since(f.quickAt) < quickMemory {
		return false
	}
	for began := range f.arriving {
		if time.Since(began) >= pieceQueue {
			return true
		}
	}
	return false
}

// mayBeFull is false if a quick piece has just shown that the link has room.
func (f *inflow) mayBeFull() (mayBeFull, isFull bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.watched != nil && time.Since(f.quickAt) >= quickMemory, f.link.isFull()
}

func (f *inflow) isInUse() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.arriving) > 0 || f.link.isFull()
}

// MustGiveWay reports whether a bank should wait before its next piece, because too many uploads share a full link.
func (a *Controller) MustGiveWay(bank round.Bank) bool {
	f := &a.inflow
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.watched != nil && f.link.isOneTooMany(bank, *f.watched)
}

// linkLimit is what a link from the banks that is full, or may be, allows one door.
type linkLimit struct {
	places int
	// shown has the uploads whose load has been measured.
	shown map[round.Bank]float64
	// triedAt is when the link was found full. That says nothing of the banks that have come since.
	triedAt Place
	// scoutAfter is for how long the door may stay shut to those.
	scoutAfter time.Duration
}

// limit returns nil if the link sets none.
func (f *inflow) limit() *linkLimit {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.watched == nil {
		return nil
	}
	room, isLimited := f.link.room(*f.watched, f.isSlow())
	if !isLimited {
		return nil
	}
	return &linkLimit{
		places: (room + len(f.watched.Doors) - 1) / len(f.watched.Doors), shown: f.link.latest().steady,
		triedAt: f.triedAt, scoutAfter: f.watched.Deadline / stragglerFraction,
	}
}

// watchIngress has flows measured for as long as banks keep coming to the door.
func (a *Controller) watchIngress(r Round, current func() Round) {
	f := &a.inflow
	f.mu.Lock()
	defer f.mu.Unlock()
	if a.AskInflow == nil || len(r.Doors) == 0 {
		return
	}
	if f.watched == nil {
		time.AfterFunc(flowEvery, func() { a.measureFlow(&counts{}) })
	}
	f.watched, f.current, f.visitedAt = &r, current, time.Now()
}

func (a *Controller) measureFlow(before *counts) {
	waiting, _ := a.door.count()
	f := &a.inflow
	f.mu.Lock()
	if r := f.current(); len(r.Doors) > 0 {
		f.watched = &r
	}
	isWatched := waiting > 0 || time.Since(f.visitedAt) < idleAfter ||
		time.Since(f.heardAt) < idleAfter && (f.link.isFull() || time.Since(f.visitedAt) < f.watched.Deadline/4)
	r, isWorthIt := *f.watched, isWatched && (f.isSlow() || f.link.capacity > 0)
	if !isWorthIt {
		f.link.flows, before = nil, &counts{}
	}
	if !isWatched {
		f.watched = nil
	}
	f.mu.Unlock()
	if isWorthIt {
		answers := peers.Survey(context.Background(), r.Doors, flowEvery, a.askInflow)
		if latest, ok := before.advance(r, answers, time.Now()); ok {
			f.mu.Lock()
			if f.link.capacity == 0 {
				f.triedAt = placeNow()
			}
			f.link.note(latest, r, f.isSlow())
			f.mu.Unlock()
		}
	}
	if isWatched {
		time.AfterFunc(flowEvery, func() { a.measureFlow(before) })
	}
}

func (a *Controller) askInflow(ctx context.Context, of round.Node) (*api.Inflow, error) {
	if of.Name == a.Self {
		return a.Inflow(), nil
	}
	return a.AskInflow(ctx, of)
}

// counts is what a group's nodes have said that they received from each bank.
type counts struct {
	round  round.Number
	byNode map[round.NodeName]map[round.Bank]int64
	recent []tally // the latest last
}

type tally struct {
	at    time.Time
	bytes map[round.Bank]int64
}

// advance takes in the answers of r.Doors, and returns the latest flow, unless they are the first.
func (c *counts) advance(r Round, answers []*api.Inflow, now time.Time) (_ flow, ok bool) {
	if c.round != r.Number {
		*c = counts{round: r.Number, byNode: map[round.NodeName]map[round.Bank]int64{}}
	}
	latest := tally{now, map[round.Bank]int64{}}
	for i, answer := range answers {
		name := r.Doors[i].Name
		if c.byNode[name] == nil {
			c.byNode[name] = map[round.Bank]int64{}
		}
		if answer != nil && answer.Round == r.Number {
			maps.Copy(c.byNode[name], answer.Bytes)
		}
		for bank, bytes := range c.byNode[name] {
			latest.bytes[bank] += bytes
		}
	}
	c.recent = append(c.recent[max(len(c.recent)-countsInFlow, 0):], latest)
	first, f := c.recent[0], flow{steady: map[round.Bank]float64{}, isWhole: len(c.recent) > countsInFlow}
	for bank, bytes := range latest.bytes {
		if bytes <= first.bytes[bank] {
			continue
		}
		rate := float64(bytes-first.bytes[bank]) / now.Sub(first.at).Seconds()
		f.total += rate
		if bytes < r.UpdateBytes-r.UpdateBytes/10 {
			f.banks++
			if first.bytes[bank] > 0 {
				f.steady[bank] = rate
			}
			if bytes > r.UpdateBytes/2 {
				f.halfDone = append(f.halfDone, bank)
			}
		}
	}
	return f, len(c.recent) > 1
}
