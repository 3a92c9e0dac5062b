package bench

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/fault"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// effectPatience is how long the end of a round waits for a fault to show.
const effectPatience = 20 * time.Second

// A lookout handles the faults of a run against a running cluster. It harms
// nothing: it announces each fault as it falls due, and watches for its effect.
type lookout struct {
	*coordinator
	ctx     context.Context
	first   round.Number
	strikes []*fault.Strike
	current *vigil
}

// A vigil is the lookout's work in one round.
type vigil struct {
	*lookout
	ctx       context.Context
	cancel    context.CancelFunc
	n         int
	stopwatch stopwatch
	before    map[round.NodeName]api.NodeStatus // the nodes that were fit at the opening
	progress  atomic.Pointer[fault.Progress]
	ending    atomic.Bool
	tasks     sync.WaitGroup

	mu sync.Mutex
	// blamed has the nodes whose trouble has been put down to a fault already.
	blamed map[round.NodeName]bool
	// awaited counts the faults that are due to silence a node, and not yet observed.
	awaited map[round.NodeName]int
	// targets has those of each fault during the download, as fault.Hold.Add takes them.
	targets map[int]*[]string
}

func (l *lookout) BeginRound(n int) error {
	v := &vigil{lookout: l, n: n, before: map[round.NodeName]api.NodeStatus{}, blamed: map[round.NodeName]bool{}, awaited: map[round.NodeName]int{}}
	v.ctx, v.cancel = context.WithCancel(l.ctx)
	v.progress.Store(&fault.Progress{})
	v.targets = map[int]*[]string{}
	for i, f := range l.w.Faults {
		if f.Rounds.Has(n) && f.At.Kind == workload.AtDownload {
			v.targets[i] = nil
		}
	}
	status, _ := l.monitor.last()
	for _, node := range status.Nodes {
		if isFit(node) {
			v.before[node.Name] = node
		}
	}
	l.current = v
	return nil
}

func (l *lookout) Opened() {
	v := l.current
	v.stopwatch = stopwatch{time.Now()}
	for i, f := range l.w.Faults {
		if f.Rounds.Has(v.n) {
			strike := &fault.Strike{Round: v.n, Fault: f.String(), Why: "its moment never came"}
			l.strikes = append(l.strikes, strike)
			v.tasks.Go(func() { v.follow(i, f, strike) })
		}
	}
}

func (l *lookout) Observe(p fault.Progress) { l.current.progress.Store(&p) }

func (l *lookout) Hold() (hold fault.Hold) {
	l.current.mu.Lock()
	defer l.current.mu.Unlock()
	for _, targets := range l.current.targets {
		hold.Add(targets)
	}
	return hold
}

func (v *vigil) holdFor(index int, targets []string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if _, ok := v.targets[index]; ok {
		v.targets[index] = &targets
	}
}

func (l *lookout) EndRound() {
	v := l.current
	v.ending.Store(true)
	timer := time.AfterFunc(effectPatience, v.cancel)
	v.tasks.Wait()
	timer.Stop()
	v.cancel()
}

// Report may be called only between rounds.
func (l *lookout) Report() (report fault.Report) {
	for _, s := range l.strikes {
		report.Strikes = append(report.Strikes, *s)
		if !s.Fired {
			report.Failures = append(report.Failures, fmt.Sprintf("round %d: the fault %q was not observed: %s", s.Round, s.Fault, s.Why))
		}
	}
	return report
}

func (v *vigil) follow(index int, f workload.Fault, strike *fault.Strike) {
	info, err := v.operator.Round(v.ctx, v.first+round.Number(v.n-1))
	if err != nil {
		return
	}
	for last := false; !v.isDue(f.At, info.Round); last = v.ending.Load() {
		if last || !clock.Sleep(v.ctx, tick) {
			return
		}
	}
	awaited := v.progress.Load().Awaited
	named := v.aim(index, f, info.Placement, awaited)
	var targets []string
	for _, node := range named {
		targets = append(targets, string(node))
	}
	strike.NoteReaders(f, targets, awaited)
	if !silences(f.Action) {
		targets = nil // the effect of these shows only once the node is used
	}
	v.holdFor(index, targets)
	defer v.holdFor(index, nil)
	if silences(f.Action) {
		v.await(named, +1)
		defer v.await(named, -1)
	}
	strike.At, strike.AfterS = time.Now(), v.stopwatch.seconds()
	strike.Why = fmt.Sprintf("it fell due for %v after %.1f s, but no node showed its effect", named, strike.AfterS)
	for _, node := range named {
		n := notice{v.n, node, f}
		v.board.post(n)
		v.logf("fault due: %v", n)
	}
	// An operator may have chosen other nodes. They count too, and are reported.
	for len(named) > 0 && clock.Sleep(v.ctx, retryPause) {
		for _, node := range v.struck(f.Action, named) {
			if len(strike.Nodes) < len(named) && !slices.Contains(strike.Nodes, string(node)) && v.blame(node, named) {
				strike.Nodes = append(strike.Nodes, string(node))
			}
		}
		if len(strike.Nodes) == len(named) {
			strike.Fired, strike.Why = true, ""
			v.logf("fault observed: %s on %v", f.Action, strike.Nodes)
			return
		}
	}
}

func (v *vigil) isDue(at workload.Trigger, number round.Number) bool {
	const rounding = 1e-9
	p := v.progress.Load()
	switch at.Kind {
	case workload.AtTime:
		return v.stopwatch.elapsed() >= at.Time.Duration()
	case workload.AtReceipts:
		return p.Receipts+rounding >= at.Fraction
	case workload.AtBytes:
		return p.Bytes+rounding >= at.Fraction
	case workload.AtDownload:
		return p.Download > 0 && p.Download+rounding >= at.Fraction
	}
	// The cluster is asked only once the close can be near.
	f := v.w.Federation
	if v.stopwatch.elapsed() < f.Deadline.Duration() && p.Receipts*float64(f.Banks) < float64(f.Quorum)-rounding {
		return false
	}
	info, err := v.operator.Round(v.ctx, number)
	return err == nil && info.Phase != round.Open && (at.Kind == workload.AtClose || info.Phase != round.Closed)
}

// aim names a fault's targets, from among the nodes that are fit.
func (v *vigil) aim(index int, f workload.Fault, placement []round.ReplicaSet, awaited []string) (nodes []round.NodeName) {
	status, health := v.monitor.last()
	random := v.w.Rand("fault", index, v.n)
	for _, i := range random.Perm(len(status.Nodes)) {
		if node := status.Nodes[i]; isFit(node) && v.before[node.Name].Health != nil {
			nodes = append(nodes, node.Name)
		}
	}
	if f.At.Kind == workload.AtDownload {
		isAwaited := func(n round.NodeName) bool { return slices.Contains(awaited, string(n)) }
		nodes = slices.Concat(
			slices.DeleteFunc(slices.Clone(nodes), func(n round.NodeName) bool { return !isAwaited(n) }),
			slices.DeleteFunc(nodes, isAwaited))
	}
	shard := placement[random.IntN(len(placement))]
	rank := func(name round.NodeName) int64 {
		switch {
		case f.Target == workload.Busiest:
			return health[name].IngestBytes - v.before[name].Health.IngestBytes
		case f.Target == workload.Leader && health[name].LedgerRole == "leader", f.Target == workload.SameShard && shard.Has(name):
			return 2
		case f.Target == workload.Leader && health[name].LedgerRole == "voter":
			return 1
		}
		return 0
	}
	slices.SortStableFunc(nodes, func(a, b round.NodeName) int { return cmp.Compare(rank(b), rank(a)) })
	if f.Target == workload.All {
		return nodes
	}
	return nodes[:min(f.Count, len(nodes))]
}

func silences(action workload.Action) bool {
	return action != workload.Bitrot && action != workload.LedgerRot && action != workload.DiskFull && action != workload.SlowDisk
}

// struck returns the nodes that show an action's effect, the named ones first.
func (v *vigil) struck(action workload.Action, named []round.NodeName) (nodes []round.NodeName) {
	status, _ := v.monitor.last()
	if silences(action) {
		// A pause of another node may end before it is marked down, and leaves no trace.
		suspects := slices.Clone(named)
		for _, now := range status.Nodes {
			if _, wasFit := v.before[now.Name]; wasFit && now.Health == nil && !slices.Contains(named, now.Name) {
				suspects = append(suspects, now.Name)
			}
		}
		nodes = v.unreachable(suspects)
	}
	var ingested []int64
	for _, now := range status.Nodes {
		if before, ok := v.before[now.Name]; ok && now.Health != nil {
			ingested = append(ingested, now.Health.IngestBytes-before.Health.IngestBytes)
		}
	}
	slices.Sort(ingested)
	for _, now := range status.Nodes {
		before, ok := v.before[now.Name]
		switch h, isNamed := now.Health, slices.Contains(named, now.Name); {
		case !ok:
			continue
		case silences(action):
			ok = now.Incarnation != before.Incarnation || now.Down || (action == workload.Partition && isNamed && h == nil)
		case action == workload.DiskFull:
			ok = now.Down || (h != nil && (h.Problem != "" || h.FreeBytes <= 0))
		case action == workload.Bitrot || action == workload.LedgerRot:
			ok = h != nil && isNamed && h.Repairs > before.Health.Repairs
		default:
			ok = isNamed && (now.Down || (h != nil && 2*(h.IngestBytes-before.Health.IngestBytes) < ingested[len(ingested)/2]))
		}
		if ok {
			nodes = append(nodes, now.Name)
		}
	}
	return nodes
}

// unreachable pings nodes, which finds an outage too short for the status to show.
func (v *vigil) unreachable(nodes []round.NodeName) (silent []round.NodeName) {
	var pings sync.WaitGroup
	var mu sync.Mutex
	for _, node := range nodes {
		pings.Go(func() {
			err := v.operator.Conn(node).Call(v.ctx, http.MethodGet, "/v1/ping", nil, nil)
			if err != nil && v.ctx.Err() == nil && !refusal.Is(err, refusal.Overloaded) {
				mu.Lock()
				defer mu.Unlock()
				silent = append(silent, node)
			}
		})
	}
	pings.Wait()
	return silent
}

func (v *vigil) await(nodes []round.NodeName, more int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, node := range nodes {
		v.awaited[node] += more
	}
}

// blame puts a node's trouble down to one fault, so that one outage cannot pass for two.
// A node that was named for the fault was fit at that moment, and always counts,
// so no other fault may claim it first.
func (v *vigil) blame(node round.NodeName, named []round.NodeName) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if (v.blamed[node] || v.awaited[node] > 0) && !slices.Contains(named, node) {
		return false
	}
	v.blamed[node] = true
	return true
}
