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
	// Supplies are the machine's. The controllers of its models draw on them fairly.
	Supplies *Supplies
	Signer   Signer
	Log      *slog.Logger
}

// Round is what admission needs to know of a round.
type Round struct {
	Number   round.Number
	Deadline time.Duration
	// UpdateBytes is the size of one bank's whole upload.
	UpdateBytes int64
	// UploadBytes and DownloadBytes are how much of one update, and of the
	// aggregate, this node is a replica for.
	UploadBytes, DownloadBytes int
}

// Controller is one node's admission for one model.
type Controller struct {
	Config
	gate          gate
	turns, probes *queue
	pools         [uses]*queue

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
	handovers     int // its leases with Request.IsHandover
}

// upload is what the node remembers of a bank's upload to one round.
type upload struct {
	round  round.Number
	ticket Ticket // the best that this node has issued or verified
	probes int
	pieces map[round.Hash]bool // that the bank has sent here
}

// Supplies are the memory, the scratch space and the turns that a machine has for all its models.
type Supplies struct {
	bufferBytes   int
	turns, probes supply
	pools         [uses]supply
	scratch       *queue // bytes of slow pieces on the disk; nobody waits for those, so one queue serves all
	spares        spareBuffers
}

// NewSupplies gives pieces in flight so many bytes of memory. Downloads and large
// messages may take three eighths as much again.
func NewSupplies(bufferBytes int) *Supplies {
	return &Supplies{
		bufferBytes: bufferBytes,
		turns:       supply{size: turns},
		probes:      supply{size: probesAtOnce},
		scratch:     newQueue(scratchFactor * bufferBytes),
		pools: [uses]supply{
			BankPiece: {size: bufferBytes * 2 / 3},
			PeerPiece: {size: bufferBytes / 3},
			Download:  {size: bufferBytes / 4},
			Message:   {size: bufferBytes / 8},
		},
	}
}

// New returns the admission of a model that has just started. It has a gate, tickets and meters of its own.
func New(c Config) *Controller {
	s := c.Supplies
	a := &Controller{Config: c, accounts: map[Caller]*account{}}
	a.gate.line, a.turns, a.probes = newQueue(1), s.turns.addQueue(), s.probes.addQueue()
	for use := range a.pools {
		a.pools[use] = s.pools[use].addQueue()
	}
	return a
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
