// Package admission decides which requests a node works on, in which order, and
// with how much memory. It has four parts:
//
//   - The door (door.go) holds new uploads back while the node's gauges (gauge.go) show that it is busy
//     with earlier ones. Admit (admit.go) waits there, and gives each a signed ticket (ticket.go).
//     While the processor is busy, it also bounds the uploads that have yet to get their entries (window.go).
//     Pieces that only wait for one slow node do not count (laggards.go). It also stays shut while the
//     bytes that arrive (inflow.go) show that the link from the banks is full (ingress.go).
//   - Probes (probe.go) measure the links of the banks that wait there, so that a
//     bank which needs most of the round starts at once.
//   - Leases (lease.go) bound memory, and turns (turns.go) the pieces that are being stored. Both
//     serve the earliest ticket first. A piece that arrives slowly moves to the disk instead (spill.go).
//   - Meters (meter.go) slow down a bank that calls far more than a round needs.
//
// Nothing here believes what a bank says about itself. The package touches no
// socket and no disk, and holds no mutex while it waits, so the simulation runs it.
package admission

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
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
	// AskInflow, if set, calls Inflow on another node.
	AskInflow func(context.Context, round.Node) (*api.Inflow, error)
}

// Controller is one node's admission for one model.
type Controller struct {
	Config
	door   door
	inflow inflow
	probes *queue
	pools  [uses]*queue
	// pieces times banks' pieces, without their way here, and copies those of other nodes.
	pieces, copies, reads gauge
	laggards              laggards
	help                  help
	queuedBytes           atomic.Int64 // of the pieces that wait for turns
	bufferedBytes         atomic.Int64 // of its leases, and of the pieces that have been retained since

	mu       sync.Mutex
	accounts map[Caller]*account // only owners of a certificate get one, which bounds the map
	turns    map[round.NodeName]*queue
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
	arriving      *queue // of its pieces, while memory is short
	handovers     int    // its leases with Request.IsHandover
}

// upload is what the node remembers of a bank's upload to one round.
type upload struct {
	round      round.Number
	ticket     Ticket // the best that this node has issued or verified
	letInAt    Place  // when it last passed the door
	timesLetIn int
	hasBegun   bool // a piece of it has been stored here
	probes     int
	pieces     map[round.Hash]bool // that the bank has sent here
}

// Supplies are the memory, the scratch space and the turns that a machine has for all its models.
type Supplies struct {
	// These may be replaced before the first use. By default the processor is never short, busy or full, and the
	// round trip to the farthest other node is 0.
	ProcessorIsShort, ProcessorIsBusy, ProcessorIsFull func() bool
	RoundTrip                                          func() time.Duration
	// Load is what the machine has measured of its work over the last seconds, or nil.
	Load func() *api.Load

	bufferBytes int
	turns       sync.Map // a *turnSupply for each other node, by its name
	probes      supply
	pools       [uses]supply
	scratch     *queue // bytes of slow pieces on the disk; nobody waits for those, so one queue serves all
	spares      spareBuffers
}

// NewSupplies gives pieces in flight so many bytes of memory. Downloads and large
// messages may take three eighths as much again.
func NewSupplies(bufferBytes int) *Supplies {
	return &Supplies{
		bufferBytes:      bufferBytes,
		ProcessorIsShort: func() bool { return false },
		ProcessorIsBusy:  func() bool { return false },
		ProcessorIsFull:  func() bool { return false },
		RoundTrip:        func() time.Duration { return 0 },
		Load:             func() *api.Load { return nil },
		probes:           supply{size: probesAtOnce},
		scratch:          newQueue(scratchFactor * bufferBytes),
		pools: [uses]supply{
			BankPiece: {size: bufferBytes * 2 / 3},
			PeerPiece: {size: bufferBytes / 3},
			Download:  {size: bufferBytes / 2},
			Message:   {size: bufferBytes / 8},
		},
	}
}

// New returns the admission of a model that has just started. It has a door, tickets and meters of its own.
func New(c Config) *Controller {
	s := c.Supplies
	a := &Controller{Config: c, accounts: map[Caller]*account{}, turns: map[round.NodeName]*queue{}}
	a.laggards.paces = map[round.NodeName]pace{}
	a.inflow.senders, a.inflow.arriving = map[round.Bank]sender{}, map[time.Time]int{}
	a.door.measure, a.door.places, a.door.lines = a.measure, firstPlaces, lines{}
	a.probes = s.probes.addQueue()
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
