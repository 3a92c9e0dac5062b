package bench

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/lab/fault"
)

const (
	// A bank has many requests under way, so two that are held do not idle its link.
	maxHeldPerBank = 2
	// maxHoldTime frees a request whose fault is never carried out. The next
	// request to the same node takes its place.
	maxHoldTime = 20 * time.Second
)

// A holdBack makes a fault during the download meet a reader. Without it, the
// node could have put all its bytes into the readers' sockets before the fault
// struck. So one request to each node stays unsent until the fault has struck
// that node or has chosen another.
type holdBack struct {
	mu     sync.Mutex
	hold   fault.Hold
	held   map[string]chan struct{} // by node; closed to let the request go
	byBank map[int]int
}

func newHoldBack(hold fault.Hold) *holdBack {
	return &holdBack{hold: hold, held: map[string]chan struct{}{}, byBank: map[int]int{}}
}

// wait returns when a bank may send a request for a shard to a node.
func (h *holdBack) wait(ctx context.Context, bank int, node string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.hold.Covers(node) || h.held[node] != nil || h.byBank[bank] >= maxHeldPerBank {
		return
	}
	released := make(chan struct{})
	h.held[node] = released
	h.byBank[bank]++
	h.mu.Unlock()
	select {
	case <-released:
	case <-ctx.Done():
	case <-time.After(maxHoldTime):
	}
	h.mu.Lock()
	h.byBank[bank]--
	if h.held[node] == released {
		delete(h.held, node)
	}
}

// update releases the requests that no fault needs any more.
func (h *holdBack) update(hold fault.Hold) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.hold = hold
	for node, released := range h.held {
		if !hold.Covers(node) {
			close(released)
			delete(h.held, node)
		}
	}
}

// nodes lists the nodes for which a request is being held.
func (h *holdBack) nodes() []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Keys(h.held))
}
