package api

import (
	"net/http"
	"strconv"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// The headers of a pulse.
const (
	headerNextMs   = "Sealedsum-Next-Ms"
	headerConnect  = "Sealedsum-Connect"
	headerOverdue  = "Sealedsum-Overdue"
	headerAvoid    = "Sealedsum-Avoid"
	headerPosition = "Sealedsum-Position"
	headerWaitMs   = "Sealedsum-Wait-Ms"
)

// Pulse is what a node says now and then, as an interim answer "102 Processing", while
// it holds a request for a manifest or for a ticket. It costs far less than a new request would.
type Pulse struct {
	// Next is when the next pulse or the answer will follow.
	Next time.Duration
	// Connect says that the round is about to publish, and that the nodes have room for
	// the connections of a bank that wants to open them early.
	Connect bool
	// Overdue says that the round should have published by now, so a node may have stopped.
	Overdue bool
	// Avoid names the nodes that are slow or down.
	Avoid []round.NodeName
	// Position is a bank's in the node's queue of uploads, from 1, and Wait how much longer it may
	// expect to stand there. Each is 0 if it is not known.
	Position int
	Wait     time.Duration
}

// Send writes the pulse, and leaves none of its headers for the final answer.
func (p Pulse) Send(w http.ResponseWriter) {
	h := w.Header()
	h.Set(headerNextMs, strconv.FormatInt(p.Next.Milliseconds(), 10))
	if p.Connect {
		h.Set(headerConnect, "1")
	}
	if p.Overdue {
		h.Set(headerOverdue, "1")
	}
	for _, name := range p.Avoid {
		h.Add(headerAvoid, string(name))
	}
	if p.Position > 0 {
		h.Set(headerPosition, strconv.Itoa(p.Position))
		h.Set(headerWaitMs, strconv.FormatInt(p.Wait.Milliseconds(), 10))
	}
	w.WriteHeader(http.StatusProcessing)
	for _, name := range []string{headerNextMs, headerConnect, headerOverdue, headerAvoid, headerPosition, headerWaitMs} {
		h.Del(name)
	}
}

func parsePulse(h http.Header) Pulse {
	nextMs, _ := strconv.ParseUint(h.Get(headerNextMs), 10, 32) // 0 only makes the node late sooner
	p := Pulse{Next: min(time.Duration(nextMs)*time.Millisecond, MaxWait)}
	p.Connect, p.Overdue = h.Get(headerConnect) == "1", h.Get(headerOverdue) == "1"
	position, _ := strconv.ParseUint(h.Get(headerPosition), 10, 31)
	waitMs, _ := strconv.ParseUint(h.Get(headerWaitMs), 10, 32)
	p.Position, p.Wait = int(position), time.Duration(waitMs)*time.Millisecond
	for _, name := range h.Values(headerAvoid) {
		p.Avoid = append(p.Avoid, round.NodeName(name))
	}
	return p
}
