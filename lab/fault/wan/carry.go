package wan

import (
	"container/heap"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// carryFrom carries what a host sends, until its device is closed.
func (n *Network) carryFrom(from *Host) {
	for {
		f, err := readFrame(from.device)
		if err != nil {
			return
		}
		now := time.Now()
		to, due, lost := n.route(from, f, now)
		if to == nil {
			f.free()
			continue
		}
		lane := to.lanes[from.number%lanesPerHost]
		for _, part := range f.without(lost) {
			if due.After(now) {
				lane.add(part, due)
			} else {
				part.writeTo(lane.device)
			}
		}
	}
}

// route says when a frame reaches which host, and which of its packets never do. The host is nil if none does.
func (n *Network) route(from *Host, f frame, now time.Time) (to *Host, due time.Time, lost []int) {
	number, isDirect := f.destination()
	n.mu.Lock()
	defer n.mu.Unlock()
	if number < 1 || number > len(n.hosts) {
		return nil, now, nil
	}
	to = n.hosts[number-1]
	if isDirect {
		return to, now, nil
	}
	if slices.ContainsFunc(n.cuts, func(cut *Cut) bool { return (*cut)(from, to) }) {
		return nil, now, nil
	}
	w := n.way(Way{from.Place, to.Place})
	links := make([]*link, 0, 3)
	for _, l := range from.limits {
		links = append(links, &l.out)
	}
	links = append(links, &w.link)
	for _, l := range to.limits {
		links = append(links, &l.in)
	}
	packets, bytes := f.onTheWire()
	due = now
	for _, l := range links {
		var fits bool
		due, fits = l.carry(due, bytes)
		if !fits {
			return nil, now, nil
		}
	}
	for i := 0; w.loss > 0 && i < packets; i++ {
		if n.random.Float64() < w.loss {
			lost = append(lost, i)
		}
	}
	w.Count = Count{w.Bytes + int64(bytes), w.Packets + int64(packets), w.Lost + int64(len(lost))}
	return to, due.Add(w.delay), lost
}

// way adds an unimpaired one if there is none. The caller holds n.mu.
func (n *Network) way(name Way) *way {
	if n.ways[name] == nil {
		n.ways[name] = new(way)
	}
	return n.ways[name]
}

// A link sends one thing after another, and drops what finds its queue full.
type link struct {
	bytesPerSecond float64 // 0 is unlimited
	queue          time.Duration
	freeAt         time.Time
}

// carry returns when bytes that come at the given time have passed.
func (l *link) carry(at time.Time, bytes int) (passed time.Time, fits bool) {
	if l.bytesPerSecond == 0 {
		return at, true
	}
	wait := max(l.freeAt.Sub(at), 0)
	if wait > l.queue {
		return at, false
	}
	l.freeAt = at.Add(wait + time.Duration(float64(bytes)/l.bytesPerSecond*float64(time.Second)))
	return l.freeAt, true
}

// arrivals has the frames that are on their way to one host, in one lane.
type arrivals struct {
	device          io.WriteCloser
	sooner, closed  chan struct{}
	late, delivered atomic.Int64

	mu    sync.Mutex
	queue arrivalHeap
	added int64
}

type arrival struct {
	frame
	due   time.Time
	order int64
}

func newArrivals(device io.WriteCloser) *arrivals {
	return &arrivals{device: device, sooner: make(chan struct{}, 1), closed: make(chan struct{})}
}

func (a *arrivals) add(f frame, due time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.added++
	heap.Push(&a.queue, arrival{f, due, a.added})
	if a.queue[0].order == a.added {
		select {
		case a.sooner <- struct{}{}:
		default:
		}
	}
}

// next removes the first frame if it is due, and otherwise says how long to wait.
func (a *arrivals) next() (first arrival, wait time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.queue) == 0 {
		return first, time.Hour
	}
	wait = time.Until(a.queue[0].due)
	if wait > 0 {
		return first, wait
	}
	return heap.Pop(&a.queue).(arrival), wait
}

// deliver writes each frame when it is due, until the host is closed.
func (a *arrivals) deliver() {
	for timer := time.NewTimer(0); ; {
		first, wait := a.next()
		if wait <= 0 {
			a.late.Add(int64(-wait))
			a.delivered.Add(1)
			first.writeTo(a.device)
			continue
		}
		timer.Reset(wait)
		select {
		case <-timer.C:
		case <-a.sooner:
		case <-a.closed:
			return
		}
	}
}

type arrivalHeap []arrival

func (h arrivalHeap) Len() int      { return len(h) }
func (h arrivalHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *arrivalHeap) Push(a any)   { *h = append(*h, a.(arrival)) }

func (h arrivalHeap) Less(i, j int) bool {
	if h[i].due.Equal(h[j].due) {
		return h[i].order < h[j].order
	}
	return h[i].due.Before(h[j].due)
}

func (h *arrivalHeap) Pop() any {
	last := len(*h) - 1
	a := (*h)[last]
	*h = slices.Delete(*h, last, last+1)
	return a
}
