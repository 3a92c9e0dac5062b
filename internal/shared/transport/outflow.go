package transport

import (
	"container/list"
	"context"
	"net/http"
	"sync"
	"time"
)

// Each connection may send a whole window at once. When a thousand do, they overfill the node's link: much of what
// it sends is lost, and the unlucky wait for TCP's timeouts. The ledger's messages wait too, on the link and for the
// processor. So a large answer begins only while those under way have no more in flight, or about to be, than the
// link has been seen to carry, twice over (journal/download-rush.md).
const (
	// leastOutflow is in bytes a second, like every demand. Half of it left the link idle at times.
	leastOutflow = 1200e6
	// No one answer counts for more than mostDemand, so a few readers cannot hold up the rest.
	mostDemand   = leastOutflow / 16
	measureEvery = 500 * time.Millisecond
	// Smaller answers never wait, and nearer readers count as this far away.
	leastCountedBytes, leastCountedRoundTrip = 64 << 10, 5 * time.Millisecond
	// Bytes may also stand in a queue at the reader's end. So they count for at most so many times their real rate.
	mostOverRate = 16
	// An answer is looked at twice in a round trip. If those are short, the pauses grow with its age, up to slowLook.
	slowLook = 25 * time.Millisecond
	// It stops counting after so many round trips without progress, and no sooner than TCP repeats a lost packet.
	mostStalledTrips, leastStall = 8, 250 * time.Millisecond
)

// flight is what the kernel knows of a connection's sending.
type flight struct {
	roundTrip, recentRoundTrip time.Duration // the first is the shortest
	// window is what it may have in flight. All are bytes.
	window, unacked, acked int64
	hasUnsent              bool
}

func (f flight) demandOf(bytes int64) int64 {
	return min(bytes*int64(time.Second)/int64(max(f.distance(), f.recentRoundTrip/mostOverRate)), mostDemand)
}

func (f flight) distance() time.Duration { return max(f.roundTrip, leastCountedRoundTrip) }

func (f flight) isEmpty() bool { return f.unacked == 0 && !f.hasUnsent }

// outflow lets answers begin in the order in which they came, the urgent ones first. The zero value is ready to use.
type outflow struct {
	mu      sync.Mutex
	demand  int64
	waiting list.List // of *answer
	// acked counts from measuredAt, and rates has the two spans before that.
	measuredAt time.Time
	acked      int64
	rates      [2]int64
}

type answer struct {
	demand   int64
	isUrgent bool
	mayBegin chan struct{}
}

// AwaitLink returns when an answer of some size may be sent, or its request has ended.
// The caller runs written when it has no more to write.
func AwaitLink(r *http.Request, bytes int, isUrgent bool) (written func()) {
	c, isServed := r.Context().Value(callKey{}).(*servedCall)
	if !isServed || c.socket == nil || bytes < leastCountedBytes {
		return func() {}
	}
	return c.outflow.await(r.Context(), int64(bytes), isUrgent, func() flight { return flightOf(c.socket.Conn) })
}

// await looks at a connection with look, which gives the zero value once that has closed.
func (o *outflow) await(ctx context.Context, bytes int64, isUrgent bool, look func() flight) (written func()) {
	first := look()
	if first == (flight{}) {
		return func() {}
	}
	a := &answer{first.demandOf(min(bytes, first.window)), isUrgent, make(chan struct{})}
	o.mu.Lock()
	place := o.waiting.PushBack(a)
	if isUrgent {
		usual := o.waiting.Front()
		for usual != place && usual.Value.(*answer).isUrgent {
			usual = usual.Next()
		}
		o.waiting.MoveBefore(place, usual)
	}
	o.letBegin()
	o.mu.Unlock()
	select {
	case <-a.mayBegin:
		isWritten := make(chan struct{})
		go o.follow(a, first, look, isWritten)
		return func() { close(isWritten) }
	case <-ctx.Done():
		o.withdraw(a, place)
		return func() {}
	}
}

func (o *outflow) withdraw(a *answer, place *list.Element) {
	o.mu.Lock()
	defer o.mu.Unlock()
	select {
	case <-a.mayBegin:
		o.demand -= a.demand
	default:
		o.waiting.Remove(place)
	}
	o.letBegin()
}

// follow counts an answer by what it really has in flight, so that a slow reader takes up little. While the kernel
// would take more of it, it waits for the processor, and counts by what it is about to have.
func (o *outflow) follow(a *answer, last flight, look func() flight, written <-chan struct{}) {
	defer o.update(a, 0, 0)
	expected, began, halfTrip := a.demand, time.Now(), min(last.distance()/2, measureEvery)
	looks := time.NewTimer(halfTrip)
	for movedAt := began; time.Since(movedAt) < max(2*mostStalledTrips*halfTrip, leastStall); {
		select {
		case <-written:
			written = nil
		case <-looks.C:
			looks.Reset(max(halfTrip, min(time.Since(began)/2, slowLook)))
		}
		now := look()
		if now == (flight{}) {
			return
		}
		if now.acked > last.acked {
			movedAt = time.Now()
		}
		demand := now.demandOf(now.unacked)
		if written != nil && !now.hasUnsent {
			demand = max(demand, expected)
		}
		o.update(a, demand, now.acked-last.acked)
		if written == nil && now.isEmpty() {
			return
		}
		last = now
	}
}

func (o *outflow) update(a *answer, demand, acked int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.demand, o.acked, a.demand = o.demand+demand-a.demand, o.acked+acked, demand
	o.letBegin()
}

// letBegin must be called with o.mu held.
func (o *outflow) letBegin() {
	if span := time.Since(o.measuredAt); span >= measureEvery {
		o.rates = [2]int64{int64(float64(o.acked) / span.Seconds()), o.rates[0]}
		o.measuredAt, o.acked = time.Now(), 0
	}
	for o.waiting.Len() > 0 && o.demand < max(leastOutflow, 2*o.rates[0], 2*o.rates[1]) {
		a := o.waiting.Remove(o.waiting.Front()).(*answer)
		o.demand += a.demand
		close(a.mayBegin)
	}
}
