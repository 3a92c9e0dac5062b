package transport

import (
	"sync"
	"time"
)

// latencyMemory is how long one node's slow answer says something about the others.
const latencyMemory = 15 * time.Second

// latencies is what one caller's Conns have learnt together about how long a working
// node takes to answer. A bank calls each of a hundred nodes only a few times, so no
// Conn could learn that alone. A bank that mistook overloaded nodes for dead ones
// would send its pieces again, and add to the overload.
type latencies struct {
	mu      sync.Mutex
	samples map[string]sample // the last of each node
	// quickestConnect is the network's own delay, because the node's kernel answers a
	// TCP handshake however busy the node is.
	quickestConnect time.Duration
	// pings has each node's last two, the later one first.
	pings map[string][2]sample
}

func (l *latencies) noteConnect(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.quickestConnect == 0 || took < l.quickestConnect {
		l.quickestConnect = took
	}
}

func (l *latencies) roundTrip() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.quickestConnect
}

type sample struct {
	took time.Duration
	at   time.Time
}

// note records a handshake or a ping that succeeded.
func (l *latencies) note(node string, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.samples == nil {
		l.samples = map[string]sample{}
	}
	l.samples[node] = sample{took, time.Now()}
}

// notePing is note for a ping, which a later handshake does not wipe out: a full link may let that pass first.
func (l *latencies) notePing(node string, took time.Duration) {
	l.note(node, took)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pings == nil {
		l.pings = map[string][2]sample{}
	}
	l.pings[node] = [2]sample{{took, time.Now()}, l.pings[node][0]}
}

// expected is how long a node may take to answer a ping: as long as its last word took, or both its last
// pings, or as two nodes lately have. One slow node says nothing about the rest, nor one pause about a link.
func (l *latencies) expected(node string) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	var slowest, second time.Duration
	for _, s := range l.samples {
		if time.Since(s.at) < latencyMemory {
			slowest, second = max(slowest, s.took), max(second, min(slowest, s.took))
		}
	}
	expected := max(second, l.samples[node].took)
	if pings := l.pings[node]; time.Since(pings[0].at) < latencyMemory {
		expected = max(expected, min(pings[0].took, pings[1].took))
	}
	return expected
}

// forgetBefore drops a node's samples that began before some time.
func (l *latencies) forgetBefore(node string, t time.Time) {
	isOlder := func(s sample) bool { return s.at.Add(-s.took).Before(t) }
	l.mu.Lock()
	defer l.mu.Unlock()
	if isOlder(l.samples[node]) {
		delete(l.samples, node)
	}
	if isOlder(l.pings[node][0]) {
		delete(l.pings, node)
	}
}
