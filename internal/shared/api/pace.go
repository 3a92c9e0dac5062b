package api

import (
	"sync"
	"time"
)

// paceMemory is how long a slow answer counts.
const paceMemory = 15 * time.Second

// Pace is what one caller's Conns have learnt together about how long a living
// node takes to answer. A bank calls each of a hundred nodes only a few times,
// so no Conn could learn that alone, and a bank that takes overload for death
// adds to the overload. The zero value is ready to use.
type Pace struct {
	mu      sync.Mutex
	samples map[string]sample // the last of each node, by URL
}

type sample struct {
	took time.Duration
	at   time.Time
}

// note records a handshake or a ping that succeeded.
func (p *Pace) note(url string, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.samples == nil {
		p.samples = map[string]sample{}
	}
	p.samples[url] = sample{took, time.Now()}
}

// expected is how long a node may take to answer a ping: as long as it last
// did, or as two nodes lately have. One slow node says nothing about the rest.
func (p *Pace) expected(url string) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	var slowest, second time.Duration
	for _, s := range p.samples {
		if time.Since(s.at) < paceMemory {
			slowest, second = max(slowest, s.took), max(second, min(slowest, s.took))
		}
	}
	return max(second, p.samples[url].took)
}
