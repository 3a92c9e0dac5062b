package actor

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/fault"
)

const (
	// A bank has many requests under way, so two that are held do not idle its link.
	maxHeldPerBank = 2
	// maxHoldTime frees a request whose fault is never carried out. The next
	// request to the same node takes its place.
	maxHoldTime = 20 * time.Second
)

// A HoldBack makes a fault during the download meet a reader. Without it, the
// node could have put all its bytes into the readers' sockets before the fault
// struck. So one request to each node stays unsent until the fault has struck
// that node or has chosen another.
type HoldBack struct {
	mu     sync.Mutex
	hold   fault.Hold
	held   map[string]chan struct{} // by node; closed to let the request go
	byBank map[round.Bank]int
	// wasWanted is set in a round that has such a fault.
	wasWanted bool
}

// wait returns when a bank may send a request for a shard to a node.
func (h *HoldBack) wait(ctx context.Context, bank round.Bank, node string) {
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

func (h *HoldBack) isWanted() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.wasWanted
}

// Update says which requests to hold, and releases those that no fault needs any more.
func (h *HoldBack) Update(hold fault.Hold) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.hold, h.wasWanted = hold, h.wasWanted || hold.All
	if h.held == nil {
		h.held, h.byBank = map[string]chan struct{}{}, map[round.Bank]int{}
	}
	for node, released := range h.held {
		if !hold.Covers(node) {
			close(released)
			delete(h.held, node)
		}
	}
}

// Nodes lists the nodes for which a request is being held.
func (h *HoldBack) Nodes() []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Keys(h.held))
}
