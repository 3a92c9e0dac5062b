package bench

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/workload"
)

const (
	statusEvery   = 500 * time.Millisecond
	statusTimeout = 10 * time.Second
	measureEvery  = 100 * time.Millisecond
)

// A monitor follows the cluster's status for the whole run.
type monitor struct {
	operator *remote.Cluster
	status   atomic.Pointer[api.Status] // the latest
	// reported has the nodes' own figures, and measured the kernel's.
	reported, measured processUsage

	mu sync.Mutex
	// health is the last that was heard of each node, however long ago.
	health map[round.NodeName]api.Health
	fsyncs map[life]int64
	term   uint64
	// throttled has every bank that a node has named, in order.
	throttled []round.Bank
}

func newMonitor(operator *remote.Cluster) *monitor {
	return &monitor{operator: operator, health: map[round.NodeName]api.Health{}, fsyncs: map[life]int64{}}
}

// look asks for the status now.
func (m *monitor) look(ctx context.Context) (*api.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := m.operator.Status(ctx)
	if err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.status.Store(status)
	for _, n := range status.Nodes {
		if h := n.Health; h != nil {
			m.health[n.Name], m.term = *h, max(m.term, h.LedgerTerm)
			m.throttled = slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.throttled, h.Throttled))))
			// A node that has just restarted may still be listed with its old incarnation.
			process := life{string(n.Name), n.Incarnation}
			m.fsyncs[process] = max(m.fsyncs[process], h.Fsyncs)
			m.reported.add(string(n.Name), n.Incarnation, h.CPUSeconds, h.PeakRSS)
		}
	}
	return status, nil
}

func (m *monitor) lastHealth() map[round.NodeName]api.Health {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.health)
}

func (m *monitor) everThrottled() []round.Bank {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.throttled
}

// usage returns the totals so far.
func (m *monitor) usage() (u Usage) {
	u.CPUS, _ = m.reported.read()
	m.mu.Lock()
	defer m.mu.Unlock()
	u.Elections = m.term
	for _, count := range m.fsyncs {
		u.Fsyncs += count
	}
	for _, h := range m.health {
		free := float64(h.FreeBytes) / workload.MB
		u.RSSMB = max(u.RSSMB, float64(h.RSSBytes)/workload.MB)
		u.LedgerMB = max(u.LedgerMB, float64(h.LedgerBytes)/workload.MB)
		u.FreeMB = min(cmp.Or(u.FreeMB, free), free)
	}
	return u
}

func (u Usage) since(before Usage) Usage {
	u.CPUS, u.Fsyncs, u.Elections = u.CPUS-before.CPUS, u.Fsyncs-before.Fsyncs, u.Elections-before.Elections
	return u
}

// until looks until the status is as wanted, and reports false if patience runs out.
func (m *monitor) until(ctx context.Context, patience time.Duration, wanted func(*api.Status) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		if status, err := m.look(ctx); err == nil && wanted(status) {
			return true
		}
		if !clock.Sleep(ctx, retryPause) {
			return false
		}
	}
}

// every calls do in the background after each pause, until stop returns.
func every(ctx context.Context, pause time.Duration, do func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var loop sync.WaitGroup
	loop.Go(func() {
		for clock.Sleep(ctx, pause) {
			do(ctx)
		}
	})
	return func() { cancel(); loop.Wait() }
}

// A processUsage adds up what the nodes' processes used, the killed ones too.
type processUsage struct {
	mu      sync.Mutex
	cpu     map[life]float64
	before  float64
	peakRSS int64
}

// A life is one process of a node.
type life struct {
	node string
	id   uint64
}

func (m *processUsage) add(node string, id uint64, cpuS float64, peakRSS int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.cpu == nil {
		m.cpu = map[life]float64{}
	}
	key := life{node, id}
	m.cpu[key], m.peakRSS = max(m.cpu[key], cpuS), max(m.peakRSS, peakRSS)
}

// zero leaves out the CPU time so far.
func (m *processUsage) zero() {
	cpuS, _ := m.read()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.before += cpuS
}

func (m *processUsage) read() (cpuS float64, peakRSS int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, s := range m.cpu {
		cpuS += s
	}
	return cpuS - m.before, m.peakRSS
}
