package host

import (
	"io/fs"
	"runtime"
	"sync"
	"time"
)

const (
	// A machine that is idle for less than leastIdlePart has no more to give.
	leastIdlePart = 0.08
	// A virtual machine that can carry no more packets may still be idle for up to muchIdlePart.
	muchIdlePart = 0.4
	// The kernel counts in hundredths of a second, so a shorter span would be too coarse.
	leisureSpan = 500 * time.Millisecond
)

// Leisure tells whether a machine's cores have time to spare. Goroutines may wait even then, since a host stalls
// them, or the network's work comes in bursts (journal/half-a-byte.md).
type Leisure struct {
	root fs.FS

	mu     sync.Mutex
	last   processorTime
	readAt time.Time
	idle   float64 // a part of the time
}

// NewLeisure reads /proc under root.
func NewLeisure(root fs.FS) *Leisure { return &Leisure{root: root} }

// HasSome is false if it cannot tell, as on a machine with more cores than the node may use.
func (l *Leisure) HasSome() bool { return l.read() > leastIdlePart }

// HasMuch is HasSome for a machine that could surely do more.
func (l *Leisure) HasMuch() bool { return l.read() > muchIdlePart }

func (l *Leisure) read() float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.readAt) >= leisureSpan {
		now := readMachineTime(l.root, runtime.GOMAXPROCS(0))
		if l.idle = 0; now.total > l.last.total {
			l.idle = 1 - now.busySince(l.last)
		}
		l.last, l.readAt = now, time.Now()
	}
	return l.idle
}
