package admission

import (
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
)

// A busy node asks the banks to send each piece to both its replicas, so that it need not copy them. That takes away
// much of the load that made it ask. So it goes on until the load is far lower (journal/sending-twice.md).
const (
	// These are parts of the processor's time.
	helpAbove, noHelpBelow = 0.8, 0.5
	// helpFor is how long the node goes on asking after the last sign of load.
	helpFor = 10 * time.Second
	// A smaller update than leastHelpedBytes would save less than the bank's handshakes with more nodes cost.
	leastHelpedBytes = 3 << 20
	// A pause between rounds says nothing of the load. So one of these lengths, without any piece, does not count.
	leastPause, longestPause = 2 * time.Second, 15 * time.Minute
)

type help struct {
	mu              sync.Mutex
	lookedAt, until time.Time
}

// WantsTwice reports whether the node needs help, and updates are large enough to give it.
func (a *Controller) WantsTwice(r Round) bool {
	return r.UpdateBytes >= leastHelpedBytes && a.NeedsHelp()
}

// NeedsHelp is asked for each piece. It reports whether the node has lately been short of processor time,
// or of its links to other nodes.
func (a *Controller) NeedsHelp() bool {
	h, now := &a.help, time.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	if since := now.Sub(h.lookedAt); since >= doorPoll {
		if h.lookedAt = now; leastPause <= since && since <= longestPause {
			h.until = h.until.Add(since - leastPause)
		}
		if _, isFull := a.inflow.mayBeFull(); isFull { // More bytes from the banks would only make that worse.
			h.until = now
		} else if a.isLoaded(now.Before(h.until)) {
			h.until = now.Add(helpFor)
		}
	}
	return now.Before(h.until)
}

func (a *Controller) isLoaded(hasHelp bool) bool {
	if l := a.Supplies.Load(); l != nil && (l.Processor >= helpAbove || hasHelp && l.Processor >= noHelpBelow) {
		return true
	}
	return a.IsBusy() && (hasHelp || a.Supplies.ProcessorIsShort() || a.shortage() == api.Link)
}
