package admission

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// With a mean wait above shortAbove, the processor is short. Idle nodes stay far below it (journal/door.md).
	shortAbove = 2 * time.Millisecond
	// A mean is taken over at least processorEvery, and at least leastWaits.
	processorEvery, leastWaits = 250 * time.Millisecond, 8
	// A short processor has calm moments too, so it counts as short for a while.
	shortFor = 2 * time.Second
	// The processor is full once so many looks in a row, at least lookEvery apart, have found goroutines waiting.
	fullLooks, lookEvery = 3, 20 * time.Millisecond
	// It is busy for busyFor once more than half of about busyLooks have.
	busyLooks, busyFor = 8, time.Second
)

// Processor tells how long this process's goroutines have lately waited to run. That grows whether
// the node itself or another program has taken the processor. The zero value is ready to use.
type Processor struct {
	mu              sync.Mutex
	readAt, shortAt time.Time
	// These are the runtime's totals when a mean was last taken.
	waits   uint64
	seconds float64

	lookedAt, busyAt time.Time
	queues           int     // how many looks in a row have found one
	queued           float64 // the part of the latest looks that have
}

// IsFull reports whether goroutines have been waiting all the time of late. A host that stalls the machine now and then
// makes the processor short, but not full.
func (p *Processor) IsFull() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.look()
	return p.queues >= fullLooks
}

// IsBusy reports whether goroutines have waited for most of the time, and long. It may still have idle moments.
func (p *Processor) IsBusy() bool {
	isShort := p.IsShort()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.look()
	return isShort && time.Since(p.busyAt) < busyFor
}

func (p *Processor) look() {
	since := time.Since(p.lookedAt)
	if since < lookEvery {
		return
	}
	sample := []metrics.Sample{
		{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"},
	}
	metrics.Read(sample)
	isQueued := sample[0].Value.Uint64() > 0
	p.lookedAt, p.queues = time.Now(), p.queues+1
	if since > processorEvery || !isQueued {
		p.queues = 0
	}
	if since > shortFor {
		p.queued = 0
	}
	// Among many cores, some goroutine is nearly always on its way to an idle one.
	areAtWork := 2*sample[1].Value.Uint64() >= uint64(runtime.GOMAXPROCS(0))
	if p.queued -= p.queued / busyLooks; isQueued && areAtWork {
		p.queued += 1.0 / busyLooks
	}
	if p.queued > 0.5 {
		p.busyAt = p.lookedAt
	}
}

// IsShort reports whether they have waited long.
func (p *Processor) IsShort() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.readAt) >= processorEvery {
		p.read()
	}
	return time.Since(p.shortAt) < shortFor
}

func (p *Processor) read() {
	sample := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(sample)
	histogram := sample[0].Value.Float64Histogram()
	waits, total := uint64(0), 0.0
	for i, count := range histogram.Counts {
		waits, total = waits+count, total+float64(count)*max(histogram.Buckets[i], 0)
	}
	p.readAt = time.Now()
	if waits-p.waits < leastWaits {
		return
	}
	if seconds((total-p.seconds)/float64(waits-p.waits)) > shortAbove {
		p.shortAt = p.readAt
	}
	p.waits, p.seconds = waits, total
}
