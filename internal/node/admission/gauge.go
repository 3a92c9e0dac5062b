package admission

import (
	"slices"
	"sync"
	"time"
)

const (
	// pieceQueue is the time that a piece may spend waiting for other work. Some queue keeps a disk or
	// a link busy, and any more is only half done at the close. Reads may wait for longer,
	// since those that wait together cost little more than one (journal/door.md).
	pieceQueue, readQueue = 250 * time.Millisecond, 750 * time.Millisecond
	// longestQuickest is for a node that has been overloaded from its start, and has seen no work without a queue.
	longestQuickest = 750 * time.Millisecond
	// A connection that is new, or has lost a packet, needs several round trips more than the quickest did.
	roundTripsAllowed = 6
	// unmeasured stands for the time of work that the node has yet to do once.
	unmeasured = 250 * time.Millisecond
	// quickestMemory is how long the quickest time counts, at least. It counts for twice that at most.
	quickestMemory = 30 * time.Second
	// idleAfter is longer than the gaps at a node whose banks are held up at other nodes.
	idleAfter = 5 * time.Second
)

// gauge times one kind of work. It compares the work under way with the quickest of late, which had no
// queue before it. So it needs to know nothing of the hardware, the distances or the size of a piece.
type gauge struct {
	mu       sync.Mutex
	underWay []time.Time // when each began, the oldest first
	usual    time.Duration
	notedAt  time.Time
	// quickest has the shortest time since turnedAt, and that of the spell before.
	quickest [2]time.Duration
	turnedAt time.Time
}

// begin counts some work as under way. Work that has failed says nothing of how long it takes.
func (g *gauge) begin() (end func(succeeded bool)) { return g.beginBehind(0) }

// beginBehind is for work that finds a queue of some length in time. It counts as that old at once, or
// the door would go on letting banks in until the queue had aged.
func (g *gauge) beginBehind(queue time.Duration) (end func(succeeded bool)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	began := time.Now()
	since := began.Add(-queue)
	at, _ := slices.BinarySearchFunc(g.underWay, since, time.Time.Compare)
	g.underWay = slices.Insert(g.underWay, at, since)
	return func(succeeded bool) {
		g.mu.Lock()
		defer g.mu.Unlock()
		i, _ := slices.BinarySearchFunc(g.underWay, since, time.Time.Compare)
		g.underWay = slices.Delete(g.underWay, i, i+1)
		if succeeded {
			g.note(max(time.Since(began), 1))
		}
	}
}

func (g *gauge) note(took time.Duration) {
	if g.usual == 0 {
		g.usual, g.quickest = took, [2]time.Duration{took, took}
	}
	if time.Since(g.turnedAt) > quickestMemory {
		g.quickest, g.turnedAt = [2]time.Duration{took, g.quickest[0]}, time.Now()
	}
	g.notedAt = time.Now()
	g.usual, g.quickest[0] = g.usual+(took-g.usual)/4, min(g.quickest[0], took)
}

// isIdle reports whether no work is under way, and none has been done for a while.
func (g *gauge) isIdle() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.underWay) == 0 && time.Since(g.notedAt) > idleAfter
}

// reading is a gauge at one moment.
type reading struct {
	// age is the median of the work under way, or 0 if there is none.
	age             time.Duration
	usual, quickest time.Duration
	// allowed is the age beyond which work is overdue.
	allowed time.Duration
}

// read is told how long the work may wait for other work, and the round trip to the nodes that take part in it.
func (g *gauge) read(queue, roundTrip time.Duration) reading {
	g.mu.Lock()
	defer g.mu.Unlock()
	r := reading{usual: g.usual, quickest: min(g.quickest[0], g.quickest[1])}
	if g.usual == 0 {
		r.usual, r.quickest = unmeasured, unmeasured
	}
	r.allowed = queue + min(r.quickest, longestQuickest) + roundTripsAllowed*roundTrip
	if n := len(g.underWay); n > 0 {
		r.age = time.Since(g.underWay[n/2])
	} else if time.Since(g.notedAt) > 2*r.usual {
		r.usual = r.quickest // Whatever made it slower is over.
	}
	return r
}

func (r reading) hasSlack() bool { return r.usual <= r.allowed && 2*r.age <= r.allowed }

// strain is 0 for an idle node, and above 1 if most of the work under way is overdue.
func (r reading) strain() float64 { return float64(r.age) / float64(r.allowed) }
