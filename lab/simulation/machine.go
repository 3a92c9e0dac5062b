package simulation

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/admission"
	"github.com/sealedsum/sealedsum/internal/node/aggregator"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

var errDead = errors.New("the process is dead")

// machine is a node's hardware, which outlives its processes.
type machine struct {
	record  round.Node
	name    string
	drive   *drive
	process *process // nil while it is down
	lost    bool     // for good
	// handicap names the fault that it keeps after the others have healed.
	handicap string
	// isBroughtBack is set when the operator ends that.
	isBroughtBack bool
	// mayDoubt is set once a note of its has rotted, or could not be read.
	mayDoubt bool
	// skew is how far ahead its wall clock is.
	skew time.Duration
	// lowestSkew is its least skew since the newest round opened. clockIsWrong is set
	// once it has recalled the time of an opening under a greater one, as it does after a
	// restart, and so may think that round older than it is.
	lowestSkew   time.Duration
	clockIsWrong bool
	// leaving is set when an operator starts to drain it, and removed when the
	// ledger has let it go.
	leaving, removed bool
	// drainedAt is the revision of the ledger that began its drain.
	drainedAt int64
	// leavingAt and removedAt are when those were set.
	leavingAt, removedAt time.Time
	// addedAt is when it was added, and forgotAt when a fault last took the depositions that it had collected.
	addedAt, forgotAt time.Time
}

// process is one run of a node, from its start to its death. It may compute
// after its death, but none of that reaches a disk or the network.
type process struct {
	// rereadAt is when it asked the replicas of a result to read that. It is forgotten if one of them does not.
	rereadAt map[round.Hash]time.Time
	// heardAt is when each other node last answered it.
	heardAt map[round.NodeName]time.Time

	*machine
	w           *world
	ctx         context.Context
	stop        context.CancelFunc
	node        *aggregator.Node
	admission   *admission.Controller
	pausedUntil time.Time
	trap        *trap
}

// trap springs at a later leg of one kind of operation.
type trap struct {
	kind   string
	legs   int
	spring func()
}

// The kinds of operation.
const (
	opPut    = "disk put"
	opGet    = "disk get"
	opList   = "disk list"
	opRemove = "disk remove"
	opTxn    = "ledger txn"
	opRead   = "ledger read"
	opWatch  = "ledger watch"
	opCall   = "call"
	opHealth = "health call"
	opAnswer = "holder's answer"
)

func (w *world) addMachine() {
	record := w.nodeRecord(len(w.machines))
	m := &machine{record: record, name: string(record.Name), drive: newDrive(), addedAt: time.Now()}
	if w.Skewed {
		jumpClock(w, m, w.dice(m.name, "clock"), 0)
		m.lowestSkew = m.skew
	}
	w.machines = append(w.machines, m)
	w.after(w.dice(m.name).upTo(w.Latency), func() { w.boot(m) })
}

func (w *world) machine(name round.NodeName) *machine {
	for _, m := range w.machines {
		if m.record.Name == name {
			return m
		}
	}
	panic("no machine is called " + name)
}

func (w *world) newProcess(m *machine) *process {
	p := &process{machine: m, w: w, heardAt: map[round.NodeName]time.Time{}}
	p.ctx, p.stop = context.WithCancel(w.ctx)
	return p
}

// boot wires a node together as package daemon does.
func (w *world) boot(m *machine) {
	if m.lost {
		return
	}
	w.note("start", m.name, "")
	m.useClock()
	m.drive.checked = map[round.Hash]bool{}
	m.drive.syncAll() // as opening the store does
	p := w.newProcess(m)
	log, others := p.logger(), aggregator.Peers(peers{p})
	if w.Pings {
		others = listeningPeers{peers{p}}
	}
	view := ledger.New(kv{p}, w.federation.Policy(w.genesis()), m.record.Name, log)
	p.node = aggregator.NewMachine(aggregator.MachineConfig{
		Self: m.record, AckKey: ed25519.NewKeyFromSeed(w.dice(m.name).bytes(ed25519.SeedSize)),
		Ledger: view, Peers: others, SumBytes: w.SumBytes, PushBytes: w.PushBytes, AwaitLogs: p.logsWait(), Log: log,
	}).NewNode(aggregator.Config{
		Ledger: view, Disk: linkingDisk{disk{p}}, Peers: others, Signer: w.federation.Node(m.record.Name),
		Workers: w.Workers, CacheBytes: w.CacheBytes, Log: log,
	})
	p.admission = w.newAdmission(m, log)
	m.process = p
	w.tasks.Go(func() { p.node.Run(p.ctx) })
	w.spawn(func() {
		var err error
		w.unlocked(func() { err = view.Run(p.ctx) })
		if err != nil && !p.dead() {
			w.violate("%s gave up on a sound ledger: %v", m.name, err)
		}
	})
}

// useClock shows the machine's wall clock to this goroutine and its offspring.
func (m *machine) useClock() { patched.skew((*int64)(&m.skew)) }

// kill ends a machine's process at once.
func (m *machine) kill() {
	m.process.stop()
	m.process = nil
}

// scrap takes a machine away for good.
func (m *machine) scrap() {
	if m.process != nil {
		m.kill()
	}
	for _, it := range m.drive.durable.without(nil) {
		m.drive.struckAt[it.hash] = time.Now()
	}
	m.lost, m.drive.visible, m.drive.durable = true, files{}, files{}
}

func (p *process) dead() bool { return p.ctx.Err() != nil }

// leg is one stretch of waiting in an operation. It is where a process is
// paused or killed: each operation has a leg before its effect and one after.
func (p *process) leg(ctx context.Context, kind string, d dice, length time.Duration) error {
	if !p.dead() {
		p.w.sleep(ctx, length)
	}
	if t := p.trap; t != nil && t.kind == kind && !p.dead() && p.w.stormy {
		t.legs--
		if t.legs == 0 {
			t.spring()
		}
	}
	for !p.dead() && time.Now().Before(p.pausedUntil) {
		p.w.sleep(p.ctx, time.Until(p.pausedUntil)+d.upTo(p.w.Latency))
	}
	if p.dead() {
		return errDead
	}
	return ctx.Err()
}

// enter takes the world's lock for a call from the code under test.
func (p *process) enter() (leave func()) {
	p.w.mu.Lock()
	return p.w.mu.Unlock
}

func (p *process) logger() *slog.Logger {
	if p.w.log == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(nodeLog{p}, &slog.HandlerOptions{ReplaceAttr: withoutTime}))
}

// nodeLog puts a node's own log among the events.
type nodeLog struct{ *process }

func (l nodeLog) Write(line []byte) (int, error) {
	if !l.dead() {
		l.w.print(l.name, string(line[:len(line)-1]))
	}
	return len(line), nil
}

func withoutTime(_ []string, a slog.Attr) slog.Attr {
	if a.Key == slog.TimeKey {
		return slog.Attr{}
	}
	return a
}
