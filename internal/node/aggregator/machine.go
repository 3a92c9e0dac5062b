package aggregator

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"log/slog"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/fold"
	"github.com/sealedsum/sealedsum/internal/node/host"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/relay"
	"github.com/sealedsum/sealedsum/internal/node/speed"
	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/node/witness"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// MachineConfig is what is the same for all the models of a process.
type MachineConfig struct {
	// Self has the node's name and addresses.
	Self round.Node
	// AckKey signs acks. It must be new at every start.
	AckKey ed25519.PrivateKey
	// RetiredAuthorities are those in the node's kit, by their serial numbers.
	RetiredAuthorities []string
	// Ledger has the federation's list of nodes. The protocol keeps that in the first model's ledger.
	Ledger *ledger.Ledger
	// Voters, if set, names the ledger's voters.
	Voters func() []string
	// AwaitLogs is as in copies.Service.
	AwaitLogs func(ctx context.Context, revision int64) bool
	// LogProblem, if set, says why that wait will not end, or returns "".
	LogProblem func() string
	// Leader and Unseat are as in control.Config.
	Leader func() round.NodeName
	Unseat func(round.NodeName)
	// IsNew and KitNodes are as in orders.GateConfig.
	IsNew    func() bool
	KitNodes []round.Node
	// RestoredAt is as in witness.Config.
	RestoredAt func() (round.Number, error)
	// Damage, if set, also has the damaged notes of the process's other parts.
	Damage *durable.Damage
	// SumBytes, if set, replaces fold.UsualMemoryBytes. A round whose sums do not fit is large.
	SumBytes int
	// PushBytes is as in ingest.Config.
	PushBytes int64
	// Surplus, if set, lets more pieces, sums and aggregates stay in memory.
	Surplus *host.Surplus
	// Meter is as in speed.Config.
	Meter *host.Meter
	Peers speed.Peers
	Log   *slog.Logger
}

// Machine has the parts that a process has once, however many models it runs. A node is slow,
// or its disk fails, for all of them alike, and a key holder polls it once for all of them.
type Machine struct {
	MachineConfig
	view       *view.View
	speed      *speed.Judge
	mailboxes  relay.Mailboxes
	diskHealth blobs.DiskHealth
	results    blobs.Memory
	sums       *fold.Memory
	failures   fold.Failures
	// firstWitness hands over what the node has witnessed, in all its models.
	firstWitness *witness.Service
}

// NewMachine returns a machine that runs no model yet.
func NewMachine(c MachineConfig) *Machine {
	c.Self.AckKey = c.AckKey.Public().(ed25519.PublicKey)
	if c.Damage == nil {
		c.Damage = durable.NewDamage(c.Log)
	}
	m := &Machine{MachineConfig: c, view: view.New(c.Self, c.Ledger, c.Log)}
	m.results.UseSurplus(c.Surplus)
	m.sums = fold.NewMemory(cmp.Or(c.SumBytes, fold.UsualMemoryBytes))
	m.speed = speed.New(speed.Config{Self: c.Self.Name, View: m.view, Peers: c.Peers, Meter: c.Meter, Log: c.Log})
	return m
}

// viewOf returns the view of a model's ledger. An added model's copies the list of nodes from the machine's.
func (m *Machine) viewOf(l *ledger.Ledger, log *slog.Logger) *view.View {
	if l == m.Ledger {
		return m.view
	}
	added := view.New(m.Self, l, log)
	added.FirstModel = m.view
	return added
}

// stuck says why this machine holds up the receipts, although its disk and its view work, or returns "".
func (m *Machine) stuck() string {
	if m.LogProblem == nil {
		return m.failures.Problem()
	}
	return cmp.Or(m.failures.Problem(), m.LogProblem())
}
