// Package admission decides which requests a node works on, in which order, and
// with how much memory. It has four parts:
//
//   - The gate (gate.go) holds new uploads back while the cluster is busy with
//     earlier ones, and gives each a signed ticket (ticket.go).
//   - Probes (probe.go) measure the links of the banks that wait there, so that a
//     bank which needs most of the round starts at once.
//   - Leases (lease.go) bound memory, and serve the earliest ticket first. A piece that
//     arrives slowly moves to the disk instead (spill.go).
//   - Meters (meter.go) slow down a bank that calls far more than a round needs.
//
// Nothing here believes what a bank says about itself. The package touches no
// socket and no disk, and holds no mutex while it waits, so the simulation runs it.
package admission

import (
	"log/slog"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Config is all that a Controller needs.
type Config struct {
	Self round.NodeName
	// BufferBytes bounds the memory of pieces in flight. Downloads and large
	// messages may take three eighths as much again.
	BufferBytes int
	Signer      Signer
	Log         *slog.Logger
}

// Round is what admission needs to know of a round.
type Round struct {
	Number   round.Number
	Deadline time.Duration
	// UpdateBytes is the size of one bank's whole upload.
	UpdateBytes int64
	// UploadShare and DownloadShare are how much of one update, and of the
	// aggregate, this node is a replica for.
	UploadShare, DownloadShare int
}

// Controller is one node's admission for one model.
type Controller struct {
	Config
	gate          gate
	turns, probes *queue
	scratch       *queue // bytes of slow pieces on the disk
	pools         [uses]*queue
	spares        *spareBuffers

	mu       sync.Mutex
	accounts map[Caller]*account // only owners of a certificate get one, which bounds the map
	measured census
}

// Caller is whoever makes a request.
type Caller struct {
	Kind CallerKind
	Name string
}

// CallerKind says which limits apply to a caller.
type CallerKind int

// Banks have quotas and are metered. Operators have only quotas, and other nodes have neither.
const (
	Bank CallerKind = iota
	Operator
	Node
	Holder
)

func bankCaller(bank round.Bank) Caller { return Caller{Bank, string(bank)} }

// account is all that the node remembers of one caller.
type account struct {
	leases [uses]int
	// downloadBytes is the memory that its downloads hold or wait for.
	downloadBytes int
	meter         meter
	upload        upload
}

// upload is what the node remembers of a bank's upload to one round.
type upload struct {
	round  round.Number
	ticket Ticket // the best that this node has issued or verified
	probes int
	pieces map[round.Hash]bool // that the bank has sent here
}

// New returns the admission of a node that has just started.
func New(c Config) *Controller {
	a := &Controller{Config: c, spares: new(spareBuffers), accounts: map[Caller]*account{}}
	a.gate.line, a.turns, a.probes = newQueue(1), newQueue(turns), newQueue(probesAtOnce)
	a.scratch = newQueue(scratchFactor * c.BufferBytes)
	sizes := [uses]int{
		BankPiece: c.BufferBytes * 2 / 3,
		PeerPiece: c.BufferBytes / 3,
		Download:  c.BufferBytes / 4,
		Message:   c.BufferBytes / 8,
	}
	for use, size := range sizes {
		a.pools[use] = newQueue(size)
	}
	return a
}

// ForModel returns the admission of another model on the same node. It has a gate,
// tickets and meters of its own, and shares the node's turns and memory fairly.
func (a *Controller) ForModel(signer Signer, log *slog.Logger) *Controller {
	other := &Controller{Config: a.Config, spares: a.spares, scratch: a.scratch, accounts: map[Caller]*account{}}
	other.Signer, other.Log = signer, log
	other.gate.line, other.turns, other.probes = newQueue(1), a.turns.addQueue(), a.probes.addQueue()
	for use, p := range a.pools {
		other.pools[use] = p.addQueue()
	}
	return other
}

// account must be called with a.mu held.
func (a *Controller) account(caller Caller) *account {
	if a.accounts[caller] == nil {
		a.accounts[caller] = &account{}
	}
	return a.accounts[caller]
}

// upload must be called with a.mu held. Only the newest round is remembered, so
// what is noted about an older one is lost.
func (a *Controller) upload(bank round.Bank, n round.Number) *upload {
	u := &a.account(bankCaller(bank)).upload
	if n == u.round && u.pieces != nil {
		return u
	}
	fresh := upload{round: n, pieces: map[round.Hash]bool{}}
	if n < u.round {
		return &fresh
	}
	*u = fresh
	return u
}

func errBusy() error {
	return refusal.New(refusal.Overloaded, "this node is busy with earlier uploads; try again shortly")
}
