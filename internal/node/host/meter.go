package host

import (
	"context"
	"io/fs"
	"runtime"
	"runtime/metrics"
	"slices"
	"strconv"
	"strings"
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
	// The threads' time may be so many samples old, since a collection holds up a starved node.
	staleSamples = 5
	// With less than leastBytes in leanSamples, a node's time goes to other things than the pieces.
	leastBytes, leanSamples = 8 << 20, 3
	// No more than mostWrites count as under way, since a checkpoint begins dozens at once.
	mostWrites = 8
	// A shorter copy than leastCopyBytes may pass a limit on the link's rate in one burst.
	leastCopyBytes = 256 << 10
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
	at    time.Time
	bytes int64
	// writing adds up the times of the writes.
	writing time.Duration
	// quickest is the rate of the quickest copy since the sample before, in bytes a second, or 0.
	quickest float64
	// threads is for all those that may run Go code at once, and machine is for its cores, if they are all this node's.
	threads, machine processorTime
}

// processorTime is by the clock, in any unit.
type processorTime struct{ idle, total float64 }

func (t processorTime) busySince(earlier processorTime) float64 {
	if t.total <= earlier.total {
		return 0
	}
	return 1 - (t.idle-earlier.idle)/(t.total-earlier.total)
}

// Writing is told of a write to the disk, and of how many bytes of pieces that has.
func (m *Meter) Writing(bytes int) (end func()) {
	m.note(1, 0)
	return func() { m.note(-1, bytes) }
}

func (m *Meter) note(writes, bytes int) sample {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	m.totals.writing += now.Sub(m.totals.at) * time.Duration(min(m.writes, mostWrites))
	m.totals.at, m.totals.bytes, m.writes = now, m.totals.bytes+int64(bytes), m.writes+writes
	return m.totals
}

// Sent is told of pieces that went to another node. To send one costs about half as much as to receive and store it.
// A nil Meter ignores it.
func (m *Meter) Sent(bytes int) {
	if m != nil {
		m.note(0, bytes/2)
	}
}

// Arrived is told how long a copy took on its way from another node, apart from the distance. The quickest
// shows what this node's link can carry, whatever has held up the others. A nil Meter ignores it.
func (m *Meter) Arrived(bytes int64, took time.Duration) {
	if m == nil || bytes < leastCopyBytes {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.totals.quickest = max(m.totals.quickest, float64(bytes)/max(took, time.Microsecond).Seconds())
}

// Run takes samples until ctx ends.
func (m *Meter) Run(ctx context.Context, root fs.FS, activity *clock.Activity) {
	for activity.Sleep(ctx, sampleEvery, timing.Idle) {
		m.sample(func(stale processorTime) (_, _ processorTime) {
			if machine := readMachineTime(root, runtime.GOMAXPROCS(0)); machine.total > 0 {
				return collectedThreadsTime(), machine // which is fresh, and so spares the node a collection
			}
			return readThreadsTime(stale), processorTime{}
		})
	}
}

func (m *Meter) sample(read func(stale processorTime) (threads, machine processorTime)) {
	m.mu.Lock()
	samples := m.samples
	m.mu.Unlock()
	now := m.note(0, 0)
	samples = samples[max(len(samples)-spanSamples, 0):]
	n := len(samples)
	if back := min(n, leanSamples); n > 0 && now.bytes-samples[n-back].bytes < int64(leastBytes*back/leanSamples) {
		samples = nil
	} else if n > 0 {
		now.threads, now.machine = read(samples[max(n-staleSamples, min(n-1, 1))].threads)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.samples, m.totals.quickest = append(samples, now), 0
}

// WatchMachine returns a function that tells how much of the machine's time has not been idle since. That is 0 on a
// machine with more cores than this process may use.
func WatchMachine(root fs.FS) (busy func() float64) {
	first := readMachineTime(root, runtime.GOMAXPROCS(0))
	return func() float64 { return readMachineTime(root, runtime.GOMAXPROCS(0)).busySince(first) }
}

// readMachineTime also counts what the node causes outside its process, such as the carrying of its packets. It returns
// the zero value on a machine with more cores than the node may use, since others' work then says nothing about it.
func readMachineTime(root fs.FS, cores int) (t processorTime) {
	const idle, waitingForDisk, stolen = 4, 5, 8
	text, _ := fs.ReadFile(root, "proc/stat") // Other systems have none.
	if strings.Count(string(text), "\ncpu") != cores {
		return t
	}
	allCores, _, _ := strings.Cut(string(text), "\n")
	for i, field := range strings.Fields(allCores) {
		ticks, _ := strconv.ParseFloat(field, 64) // The first is the line's name.
		if i <= stolen {
			t.total += ticks
		}
		if i == idle || i == waitingForDisk {
			t.idle += ticks
		}
	}
	return t
}

// readThreadsTime runs the collector if the time is still a stale one, since only that brings it up to date.
func readThreadsTime(stale processorTime) processorTime {
	if stale.total == 0 || collectedThreadsTime() == stale {
		runtime.GC()
	}
	return collectedThreadsTime()
}

// collectedThreadsTime is as it was at the last collection.
func collectedThreadsTime() processorTime {
	s := []metrics.Sample{{Name: "/cpu/classes/idle:cpu-seconds"}, {Name: "/cpu/classes/total:cpu-seconds"}}
	metrics.Read(s)
	return processorTime{s[0].Value.Float64(), s[1].Value.Float64()}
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
	if first.threads.total == 0 { // The first of a spell was taken before the work began.
		first = m.samples[1]
	}
	span := last.at.Sub(first.at).Seconds()
	writes := (last.writing - first.writing).Seconds() / span
	load := &api.Load{
		Seconds:        span,
		BytesPerSecond: float64(last.bytes-first.bytes) / span,
		Processor:      max(last.threads.busySince(first.threads), last.machine.busySince(first.machine)),
		Disk:           writes / (1 + writes), // A queue that is so long on average is in use for that part of the time.
	}
	if quickest := m.quickest(); quickest > 0 {
		load.Link = min(load.BytesPerSecond/quickest, 1)
	}
	return load
}

// quickest leaves out the best quarter of the samples' rates. A copy may have waited in the kernel, and seem quick.
func (m *Meter) quickest() float64 {
	rates := []float64{0}
	for _, s := range m.samples[1:] {
		if s.quickest > 0 {
			rates = append(rates, s.quickest)
		}
	}
	slices.Sort(rates)
	return rates[len(rates)*3/4]
}
