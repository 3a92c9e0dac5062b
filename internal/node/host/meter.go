package host

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// LoadSpan is the time that a load is measured over, once the work has lasted that long.
	LoadSpan = spanSamples * sampleEvery

	sampleEvery, leastSamples, spanSamples = time.Second, 4, 10
	// With less than leastBytes in leanSamples, a node's time goes to other things than the pieces.
	leastBytes, leanSamples = 8 << 20, 3
	// A disk counts as wholly busy while it has so many writes under way. One that keeps up has fewer.
	diskLanes = 6
)

// Meter measures what a node gets done, and how much of its machine that takes. It needs to know nothing of the
// hardware: a slower processor, a host or a limit that withholds it, other programs and the ledger's work all
// show as time in which the process's threads were not idle. Its zero value is ready for use.
type Meter struct {
	mu      sync.Mutex
	totals  sample
	writes  int
	samples []sample // of the present spell of work, the oldest first
}

// sample has totals since the process began.
type sample struct {
	at       time.Time
	bytes    int64
	diskBusy time.Duration
	processorTime
}

// processorTime is in seconds by the clock, for all the threads that may run Go code at once.
type processorTime struct{ idle, total float64 }

// Writing is told of a write to the disk, and of how many bytes of pieces that has.
func (m *Meter) Writing(bytes int) (end func()) {
	m.note(1, 0)
	return func() { m.note(-1, bytes) }
}

func (m *Meter) note(writes, bytes int) sample {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	if m.writes > 0 {
		m.totals.diskBusy += now.Sub(m.totals.at) * time.Duration(min(m.writes, diskLanes)) / diskLanes
	}
	m.totals.at, m.totals.bytes, m.writes = now, m.totals.bytes+int64(bytes), m.writes+writes
	return m.totals
}

// Run takes samples until ctx ends.
func (m *Meter) Run(ctx context.Context, activity *clock.Activity) {
	for activity.Sleep(ctx, sampleEvery, timing.Idle) {
		m.sample(readProcessorTime)
	}
}

func (m *Meter) sample(read func(stale processorTime) processorTime) {
	m.mu.Lock()
	samples := m.samples
	m.mu.Unlock()
	now := m.note(0, 0)
	samples = samples[max(len(samples)-spanSamples, 0):]
	n := len(samples)
	if back := min(n, leanSamples); n > 0 && now.bytes-samples[n-back].bytes < int64(leastBytes*back/leanSamples) {
		samples = nil
	} else if n > 0 {
		now.processorTime = read(samples[max(n-2, 0)].processorTime)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.samples = append(samples, now)
}

// readProcessorTime runs the collector if the time is still a stale one, since only that brings it up to date.
// A node that works collects about once a second anyway.
func readProcessorTime(stale processorTime) processorTime {
	read := func() processorTime {
		s := []metrics.Sample{{Name: "/cpu/classes/idle:cpu-seconds"}, {Name: "/cpu/classes/total:cpu-seconds"}}
		metrics.Read(s)
		return processorTime{s[0].Value.Float64(), s[1].Value.Float64()}
	}
	if stale.total == 0 || read() == stale {
		runtime.GC()
	}
	return read()
}

// Load returns nil unless the node has had work for some seconds. So does a nil Meter.
func (m *Meter) Load() *api.Load {
	if m == nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.samples) <= leastSamples {
		return nil
	}
	first, last := m.samples[0], m.samples[len(m.samples)-1]
	if first.total == 0 { // The first of a spell was taken before the work began.
		first = m.samples[1]
	}
	span := last.at.Sub(first.at).Seconds()
	return &api.Load{
		BytesPerSecond: float64(last.bytes-first.bytes) / span,
		Processor:      1 - (last.idle-first.idle)/max(last.total-first.total, 1e-9),
		Disk:           (last.diskBusy - first.diskBusy).Seconds() / span,
	}
}
