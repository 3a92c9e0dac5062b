package fault

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/workload"
)

const (
	reviveEvery = 500 * time.Millisecond
	retryPause  = 10 * time.Millisecond
	// lastChance is how long the end of a round waits for a fault that is due but
	// has yet to find its target.
	lastChance = 10 * time.Second
)

// Injector applies a workload's faults at their moments. One goroutine calls
// BeginRound, Opened and EndRound for each round in turn; any may call Observe.
type Injector struct {
	*Rig
	workload *workload.Workload
	log      *slog.Logger

	ctx     context.Context // ends with Close
	cancel  context.CancelFunc
	tasks   sync.WaitGroup
	reviver sync.Once
	current atomic.Pointer[attack]

	reportMu sync.Mutex
	strikes  []*Strike
	errs     []error
}

// Progress is how far a round has come, each as a share of all the banks' total.
type Progress struct {
	Receipts, Bytes, Download float64
	// Awaited lists the nodes from which a reader has yet to request a shard.
	Awaited []string
}

// Hold says for which nodes a reader must hold a request back, so that a fault
// during the download finds it still lacking bytes from that node.
type Hold struct {
	// All is set while such a fault has yet to choose its targets.
	All bool `json:"all,omitempty"`
	// Nodes are those that have been chosen, and not yet struck.
	Nodes []string `json:"nodes,omitempty"`
}

// Covers reports whether a request to the node is to be held.
func (h Hold) Covers(node string) bool { return h.All || slices.Contains(h.Nodes, node) }

// Strike is what became of one fault in one round.
type Strike struct {
	Round int    `json:"round"`
	Fault string `json:"fault"`
	Fired bool   `json:"fired"`
	// Why says what kept the fault from firing.
	Why      string    `json:"why,omitempty"`
	Nodes    []string  `json:"nodes,omitempty"`
	At       time.Time `json:"at,omitzero"`
	AfterS   float64   `json:"after_s,omitempty"` // since the opening
	HealedAt time.Time `json:"healed_at,omitzero"`
	// Unread is set if a fault during the download struck only nodes from which
	// no reader wanted anything, as when the ledger's leader holds no shard.
	Unread bool `json:"unread,omitempty"`
}

// NoteReaders sets Unread, given the nodes that readers were waiting for.
func (s *Strike) NoteReaders(f workload.Fault, targets, awaited []string) {
	s.Unread = f.At.Kind == workload.AtDownload && !slices.ContainsFunc(targets, func(node string) bool { return slices.Contains(awaited, node) })
}

// Report is what an Injector did.
type Report struct {
	Strikes []Strike `json:"strikes"`
	Exits   []Exit   `json:"exits,omitempty"`
	// Failures has a line for each fault that did not fire or could not be undone.
	Failures []string `json:"failures,omitempty"`
}

// attack is the faults of one round.
type attack struct {
	number   int
	ctx      context.Context
	cancel   context.CancelFunc
	scout    *scout
	plans    []*plan
	tasks    sync.WaitGroup
	opened   chan struct{}
	openedAt time.Time
	// closing is signalled when the close can no longer be far.
	closing  signal
	progress atomic.Pointer[Progress]
}

// plan is one fault waiting for its moment.
type plan struct {
	workload.Fault
	index  int
	due    signal
	done   chan struct{}
	strike *Strike
	// targets is set once they are chosen, and emptied once they are struck.
	targets atomic.Pointer[[]string]
}

type signal struct {
	once sync.Once
	c    chan struct{}
}

func (s *signal) send() { s.once.Do(func() { close(s.c) }) }

func (s *signal) sent() bool {
	select {
	case <-s.c:
		return true
	default:
		return false
	}
}

// New returns the injector of a workload's faults.
func New(w *workload.Workload, log *slog.Logger) *Injector {
	var actions []workload.Action
	for _, f := range w.Faults {
		actions = append(actions, f.Action)
	}
	in := &Injector{Rig: NewRig(w.Seed, actions...), workload: w, log: log}
	in.ctx, in.cancel = context.WithCancel(context.Background())
	return in
}

// BeginRound prepares the faults of round n. Call it just before the opening.
func (in *Injector) BeginRound(n int) error {
	a := &attack{number: n, opened: make(chan struct{}), closing: signal{c: make(chan struct{})}}
	for i, f := range in.workload.Faults {
		if f.Rounds.Has(n) {
			strike := &Strike{Round: n, Fault: f.String(), Why: "its moment never came"}
			a.plans = append(a.plans, &plan{Fault: f, index: i, due: signal{c: make(chan struct{})}, done: make(chan struct{}), strike: strike})
		}
	}
	if len(a.plans) == 0 {
		return nil
	}
	in.reviver.Do(func() { in.tasks.Go(in.keepReviving) })
	var err error
	if a.scout, err = newScout(in.Rig, round.Number(n)); err != nil {
		return err
	}
	if a.has(func(p *plan) bool { return p.Action == workload.Rollback }) {
		if err := in.Snapshot(); err != nil {
			return fmt.Errorf("saving the disks for a rollback: %w", err)
		}
	}
	a.ctx, a.cancel = context.WithCancel(in.ctx)
	a.progress.Store(&Progress{})
	if a.has((*plan).needsHealth) {
		a.scout.askHealth(a.ctx, scoutTimeout)
	}
	in.reportMu.Lock()
	defer in.reportMu.Unlock()
	for _, p := range a.plans {
		in.strikes = append(in.strikes, p.strike)
		a.tasks.Go(func() { in.follow(a, p) })
	}
	in.current.Store(a)
	return nil
}

func (a *attack) has(match func(*plan) bool) bool { return slices.ContainsFunc(a.plans, match) }

// waits reports whether a fault that matches has yet to fall due.
func (a *attack) waits(match func(*plan) bool) bool {
	return a.has(func(p *plan) bool { return !p.due.sent() && match(p) })
}

func (p *plan) atPhase() bool {
	return p.At.Kind == workload.AtClose || p.At.Kind == workload.AtPublish
}

// Opened starts the round's clock.
func (in *Injector) Opened() {
	a := in.current.Load()
	if a == nil {
		return
	}
	a.openedAt = time.Now()
	close(a.opened)
	in.Observe(Progress{})
	a.tasks.Go(func() { a.keepScouting() })
	for i := range phaseWatchers {
		a.tasks.Go(func() { a.watchPhase(i, in.workload.Federation.Deadline.Duration()) })
	}
}

// Observe sets off the faults that are due. It is cheap and never waits.
func (in *Injector) Observe(now Progress) {
	a := in.current.Load()
	if a == nil {
		return
	}
	a.progress.Store(&now)
	if f := in.workload.Federation; now.Receipts*float64(f.Banks) >= float64(f.Quorum/2) {
		a.closing.send()
	}
	const rounding = 1e-9
	for _, p := range a.plans {
		reached := -1.0
		switch p.At.Kind {
		case workload.AtReceipts:
			reached = now.Receipts
		case workload.AtBytes:
			reached = now.Bytes
		case workload.AtDownload:
			reached = now.Download
		}
		// At 0%, a download's fault waits for the first byte.
		if reached+rounding >= p.At.Fraction && (p.At.Kind != workload.AtDownload || reached > 0) {
			p.due.send()
		}
	}
}

// Hold says which requests the round's faults need held back just now.
func (in *Injector) Hold() (hold Hold) {
	if a := in.current.Load(); a != nil {
		for _, p := range a.plans {
			if p.At.Kind == workload.AtDownload {
				hold.Add(p.targets.Load())
			}
		}
	}
	return hold
}

// Add extends the hold for one fault, whose targets are nil until they are chosen.
func (h *Hold) Add(targets *[]string) {
	if targets == nil {
		h.All = true
	} else {
		h.Nodes = append(h.Nodes, *targets...)
	}
}

// follow waits for a fault's moment, and strikes.
func (in *Injector) follow(a *attack, p *plan) {
	defer close(p.done)
	select {
	case <-a.opened:
	case <-a.ctx.Done():
		return
	}
	if p.At.Kind == workload.AtTime {
		timer := time.AfterFunc(p.At.Time.Duration()-time.Since(a.openedAt), p.due.send)
		defer timer.Stop()
	}
	select {
	case <-p.due.c:
	case <-a.ctx.Done():
		return
	}
	awaited := a.progress.Load().Awaited
	nodes, err := a.scout.aim(a.ctx, p, in.workload.Rand("fault", p.index, a.number), awaited)
	p.targets.Store(&nodes)
	at, heal := time.Now(), func() error { return nil }
	if err == nil {
		heal, err = in.strike(a.ctx, p.Action, nodes)
	}
	p.targets.Store(new([]string))
	in.note(func() {
		p.strike.NoteReaders(p.Fault, nodes, awaited)
		p.strike.Nodes, p.strike.Fired, p.strike.Why = nodes, err == nil, ""
		p.strike.At, p.strike.AfterS = at, at.Sub(a.openedAt).Seconds()
		if err != nil {
			p.strike.Why = err.Error()
		}
	})
	if err == nil {
		in.log.Info("fault", "round", a.number, "what", p.String(), "nodes", nodes)
	}
	if p.For != nil {
		in.tasks.Go(func() {
			if clock.Sleep(in.ctx, p.For.Duration()-time.Since(at)) {
				in.fail(heal())
				in.note(func() { p.strike.HealedAt = time.Now() })
			}
		})
	}
}

// strike applies an action. Bit rot waits until each node has something to rot.
func (in *Injector) strike(ctx context.Context, action workload.Action, nodes []string) (heal func() error, err error) {
	if action != workload.Bitrot && action != workload.LedgerRot {
		return in.Apply(action, nodes...)
	}
	return func() error { return nil }, in.each(nodes, func(n *node) error {
		for {
			if _, err := in.apply(action, n); !errors.Is(err, ErrNothingStored) || !clock.Sleep(ctx, retryPause) {
				return err
			}
		}
	})
}

// EndRound gives up the faults whose moment has not come. Those that have struck
// are undone in their own time, which may be in a later round.
func (in *Injector) EndRound() {
	a := in.current.Swap(nil)
	if a == nil {
		return
	}
	a.closing.send()
	ctx, cancel := context.WithTimeout(in.ctx, lastChance)
	defer cancel()
	for _, p := range a.plans {
		if p.due.sent() || p.atPhase() {
			select {
			case <-p.done:
			case <-ctx.Done():
			}
		}
	}
	a.cancel()
	a.tasks.Wait()
	a.scout.close()
	in.fail(in.DropSnapshots())
}

func (in *Injector) keepReviving() {
	for clock.Sleep(in.ctx, reviveEvery) {
		in.fail(in.Revive())
	}
}

func (in *Injector) note(change func()) {
	in.reportMu.Lock()
	defer in.reportMu.Unlock()
	change()
}

func (in *Injector) fail(err error) {
	if err != nil {
		in.note(func() { in.errs = append(in.errs, err) })
	}
}

// Report returns what has happened so far.
func (in *Injector) Report() Report {
	report := Report{Strikes: []Strike{}, Exits: in.Exits()}
	in.note(func() {
		for _, s := range in.strikes {
			report.Strikes = append(report.Strikes, *s)
			if !s.Fired {
				report.Failures = append(report.Failures, fmt.Sprintf("round %d: the fault %q did not fire: %s", s.Round, s.Fault, s.Why))
			}
		}
		for _, err := range in.errs {
			report.Failures = append(report.Failures, "undoing a fault: "+err.Error())
		}
	})
	return report
}

// Close stops the injector and removes its shims. The cluster is left as it is,
// fit only to be stopped.
func (in *Injector) Close() {
	in.cancel()
	in.EndRound()
	in.tasks.Wait()
	in.Rig.Close()
}
