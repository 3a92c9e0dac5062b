package fault

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/workload"
)

const (
	retryPause = 10 * time.Millisecond
	// lastChance is how long the end of a round waits for a fault that is due, but
	// has yet to find its target or to show its effect.
	lastChance = 20 * time.Second
	// The phase of a round is asked for hundreds of times a second, but only once
	// its close is near.
	phaseWatchers           = 2
	watchIdly, watchClosely = 200 * time.Millisecond, 2 * time.Millisecond
)

// An Executor carries faults out. A Rig does so itself, on a local cluster.
// Outside leaves it to whoever operates the cluster.
type Executor interface {
	// Prepare is called before a round with faults opens, and Finish when it is over.
	Prepare(faults []workload.Fault) error
	Finish() error
	State(node string) State
	// Execute returns once the fault has struck in round n. heal may be nil.
	Execute(ctx context.Context, n int, f workload.Fault, targets []string) (struck []string, heal func() error, err error)
}

// State is how badly faults have harmed a node just now.
type State int

// A Harmed node still answers, but is cut off or starved, or has a faulty disk.
const (
	Dead State = iota
	Paused
	Harmed
	Sound
)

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

// Injector sets off a workload's faults at their moments. One goroutine calls
// BeginRound, Opened and EndRound for each round in turn; any may call the rest.
type Injector struct {
	workload *workload.Workload
	executor Executor
	targeter *targeter
	logf     func(format string, args ...any)

	ctx     context.Context // ends with Close
	cancel  context.CancelFunc
	healing sync.WaitGroup
	current atomic.Pointer[roundFaults]

	mu      sync.Mutex
	strikes []*Strike
	errs    []error
}

// roundFaults is the faults of one round.
type roundFaults struct {
	n        int // within the run
	number   round.Number
	ctx      context.Context
	cancel   context.CancelFunc
	faults   []*pending
	tasks    sync.WaitGroup
	openedAt time.Time
	progress atomic.Pointer[Progress]
	// nearClose ends when the close can no longer be far.
	nearClose    context.Context
	setNearClose context.CancelFunc
}

// pending is one fault that waits for its moment.
type pending struct {
	workload.Fault
	index  int
	due    context.Context // ends when the moment has come
	setDue context.CancelFunc
	done   chan struct{}
	strike *Strike
	// targets is set once they are chosen, and emptied once they are struck.
	targets atomic.Pointer[[]string]
}

// A Node is one that faults may strike. Its URL is one that no fault cuts, if there is such.
type Node struct{ Name, URL, Site string }

// New returns the injector of a workload's faults. kits is the folder of the cluster's deal.
func New(
	w *workload.Workload, executor Executor, kits string, nodes []Node, logf func(string, ...any),
) (_ *Injector, err error) {
	in := &Injector{workload: w, executor: executor, logf: logf}
	if len(w.Faults) > 0 {
		in.targeter, err = newTargeter(executor, kits, nodes)
		if err != nil {
			return nil, err
		}
	}
	in.ctx, in.cancel = context.WithCancel(context.Background())
	return in, nil
}

// BeginRound prepares the faults of the run's round n, which the cluster knows as
// number. Call it just before the opening.
func (in *Injector) BeginRound(n int, number round.Number) error {
	r := &roundFaults{n: n, number: number}
	var faults []workload.Fault
	for i, f := range in.workload.Faults {
		if f.Rounds.Has(n) {
			strike := &Strike{Round: n, Fault: f.String(), Action: f.Action, ForGood: f.For == nil, Why: "its moment never came"}
			p := &pending{Fault: f, index: i, done: make(chan struct{}), strike: strike}
			p.due, p.setDue = context.WithCancel(context.Background())
			r.faults, faults = append(r.faults, p), append(faults, f)
			in.note(func() { in.strikes = append(in.strikes, strike) })
		}
	}
	if len(faults) == 0 {
		return nil
	}
	if err := in.executor.Prepare(faults); err != nil {
		return fmt.Errorf("preparing the faults: %w", err)
	}
	r.ctx, r.cancel = context.WithCancel(in.ctx)
	r.nearClose, r.setNearClose = context.WithCancel(r.ctx)
	r.progress.Store(&Progress{})
	in.targeter.beginRound(r.ctx, number, r.waits((*pending).needsHealth))
	in.current.Store(r)
	return nil
}

// waits reports whether a fault that matches has yet to fall due.
func (r *roundFaults) waits(match func(*pending) bool) bool {
	return slices.ContainsFunc(r.faults, func(p *pending) bool { return p.due.Err() == nil && match(p) })
}

func (p *pending) atPhase() bool {
	return p.At.Kind == workload.AtClose || p.At.Kind == workload.AtPublish
}

// Opened starts the round's clock.
func (in *Injector) Opened() {
	r := in.current.Load()
	if r == nil {
		return
	}
	r.openedAt = time.Now()
	in.Observe(Progress{})
	for _, p := range r.faults {
		r.tasks.Go(func() { in.follow(r, p) })
	}
	r.tasks.Go(func() { in.targeter.keepFresh(r) })
	for i := range phaseWatchers {
		r.tasks.Go(func() { in.watchPhase(r, i*len(in.targeter.nodes)/phaseWatchers) })
	}
}

// Observe sets off the faults that are due. It is cheap and never waits.
func (in *Injector) Observe(now Progress) {
	r := in.current.Load()
	if r == nil {
		return
	}
	r.progress.Store(&now)
	if banks := float64(in.workload.Federation.Banks); (1-now.Receipts)*banks <= max(banks/20, 4) {
		r.setNearClose()
	}
	const rounding = 1e-9
	shares := map[workload.TriggerKind]float64{
		workload.AtReceipts: now.Receipts, workload.AtBytes: now.Bytes, workload.AtDownload: now.Download,
	}
	for _, p := range r.faults {
		// At 0%, a download's fault waits for the first byte.
		share, ok := shares[p.At.Kind]
		if ok && share+rounding >= p.At.Fraction && (p.At.Kind != workload.AtDownload || share > 0) {
			p.setDue()
		}
	}
}

// watchPhase sets off the faults at the close and at publication. It starts by
// asking the node at the given place.
func (in *Injector) watchPhase(r *roundFaults, place int) {
	defer time.AfterFunc(in.workload.Federation.Deadline.Duration()-2*watchIdly, r.setNearClose).Stop()
	for r.waits((*pending).atPhase) && clock.Sleep(r.ctx, watchClosely) {
		phase := in.targeter.askRound(r.ctx, &place)
		published := phase == round.Published || phase == round.Retired
		for _, p := range r.faults {
			if (published && p.atPhase()) || (phase == round.Closed && p.At.Kind == workload.AtClose) {
				p.setDue()
			}
		}
		clock.Sleep(r.nearClose, watchIdly)
	}
}

// Hold says which requests the round's faults need held back just now.
func (in *Injector) Hold() (hold Hold) {
	if r := in.current.Load(); r != nil {
		for _, p := range r.faults {
			if targets := p.targets.Load(); p.At.Kind == workload.AtDownload && targets == nil {
				hold.All = true
			} else if p.At.Kind == workload.AtDownload {
				hold.Nodes = append(hold.Nodes, *targets...)
			}
		}
	}
	return hold
}

// follow waits for a fault's moment, strikes, and arranges the healing.
func (in *Injector) follow(r *roundFaults, p *pending) {
	defer close(p.done)
	if p.At.Kind == workload.AtTime {
		timer := time.AfterFunc(p.At.Time.Duration()-time.Since(r.openedAt), p.setDue)
		defer timer.Stop()
	}
	select {
	case <-p.due.Done():
	case <-r.ctx.Done():
		return
	}
	awaited := r.progress.Load().Awaited
	nodes, err := in.aim(r, p, awaited)
	// From outside, a fault that leaves the node answering shows only once the node is used.
	if _, outside := in.executor.(*Outside); outside && !silences(p.Action) {
		p.targets.Store(new([]string))
	} else {
		p.targets.Store(new(slices.Clone(nodes)))
	}
	at, heal := time.Now(), (func() error)(nil)
	if err == nil {
		nodes, heal, err = in.executor.Execute(r.ctx, r.n, p.Fault, nodes)
	}
	p.targets.Store(new([]string))
	in.note(func() {
		s := p.strike
		s.Nodes, s.Fired, s.Why, s.At, s.AfterS = nodes, err == nil, "", at, at.Sub(r.openedAt).Seconds()
		if err != nil {
			s.Why = err.Error()
			return
		}
		s.Done = time.Now()
		s.Unread = p.At.Kind == workload.AtDownload &&
			!slices.ContainsFunc(nodes, func(node string) bool { return slices.Contains(awaited, node) })
		in.logf("round %d: %s struck %v", r.n, p.Fault, nodes)
	})
	if p.For != nil && heal != nil {
		in.healing.Go(func() {
			if clock.Sleep(in.ctx, p.For.Duration()-time.Since(at)) {
				in.Fail(heal())
				in.note(func() { p.strike.HealedAt = time.Now() })
			}
		})
	}
}

// EndRound gives up the faults whose moment has not come. Those that have struck
// are healed in their own time, which may be in a later round.
func (in *Injector) EndRound() {
	r := in.current.Swap(nil)
	if r == nil {
		return
	}
	r.setNearClose()
	defer time.AfterFunc(lastChance, r.cancel).Stop()
	for _, p := range r.faults {
		if !r.openedAt.IsZero() && (p.due.Err() != nil || p.atPhase()) {
			<-p.done
		}
	}
	r.cancel()
	r.tasks.Wait()
	in.targeter.rest()
	in.Fail(in.executor.Finish())
}

func (in *Injector) note(change func()) {
	in.mu.Lock()
	defer in.mu.Unlock()
	change()
}

// Fail adds a failure to undo a fault, unless err is nil.
func (in *Injector) Fail(err error) {
	if err != nil {
		in.note(func() { in.errs = append(in.errs, err) })
	}
}

// Close stops the injector. Faults that it has not healed stay.
func (in *Injector) Close() {
	in.cancel()
	in.EndRound()
	in.healing.Wait()
}
