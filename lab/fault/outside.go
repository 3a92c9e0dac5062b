package fault

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/workload"
)

const watchEvery = 100 * time.Millisecond

// Outside is the Executor for a cluster that someone else runs. It harms nothing:
// it announces each fault as it falls due, and watches for its effect.
type Outside struct {
	Operator *remote.Cluster
	// Status returns the cluster's latest status without waiting.
	Status func() *api.Status
	// IsSilent reports whether the banks of a region have found that no node of a site answers.
	IsSilent func(between workload.Pair) bool
	Logf     func(format string, args ...any)

	mu      sync.Mutex
	notices []string
	closed  bool
	// before has the nodes that were fit when the round opened.
	before map[string]api.NodeStatus
	// blamed has the nodes whose trouble has been put down to a fault already, and
	// named counts the faults that are due to silence a node and not yet observed.
	blamed map[string]bool
	named  map[string]int
}

// IsFit reports whether a node answers and has no problem.
func IsFit(n api.NodeStatus) bool {
	return !n.Down && !n.Slow && n.Health != nil && n.Health.Problem == ""
}

// Prepare implements Executor.
func (o *Outside) Prepare([]workload.Fault) error {
	o.before, o.blamed, o.named = map[string]api.NodeStatus{}, map[string]bool{}, map[string]int{}
	for _, node := range o.Status().Nodes {
		if IsFit(node) {
			o.before[string(node.Name)] = node
		}
	}
	return nil
}

// Finish implements Executor.
func (o *Outside) Finish() error { return nil }

// State implements Executor. A fault's effect could not be seen on a node that is unfit already.
func (o *Outside) State(name string) State {
	if slices.ContainsFunc(o.Status().Holders, func(h api.HolderStatus) bool { return h.Name == name && !h.Away }) {
		return Sound
	}
	_, wasFit := o.before[name]
	if wasFit &&
		slices.ContainsFunc(o.Status().Nodes, func(n api.NodeStatus) bool { return string(n.Name) == name && IsFit(n) }) {
		return Sound
	}
	return Dead
}

// Execute implements Executor. If the operator chooses other nodes than those that
// were announced, they count too, unless the target is a site.
func (o *Outside) Execute(
	ctx context.Context, n int, f workload.Fault, targets []string,
) (struck []string, _ func() error, _ error) {
	if f.Action == workload.Cut {
		return targets, nil, o.awaitCut(ctx, n, f, targets)
	}
	announced := targets
	targets = slices.DeleteFunc(slices.Clone(targets), func(node string) bool { return o.State(node) == Dead })
	if f.Target != workload.WholeSite {
		announced = targets
	}
	if silences(f.Action) {
		o.countNamed(targets, +1)
		defer o.countNamed(targets, -1)
	}
	for _, node := range announced {
		o.announce(n, f, node)
	}
	for len(targets) > 0 && clock.Sleep(ctx, watchEvery) {
		for _, node := range o.affected(ctx, f, targets) {
			if slices.Contains(struck, node) || f.Target == workload.WholeSite && !slices.Contains(targets, node) {
				continue
			}
			if len(struck) < len(targets) && o.blame(node, targets) {
				struck = append(struck, node)
			}
		}
		if len(struck) == len(targets) {
			return struck, nil, nil
		}
	}
	return struck, nil, fmt.Errorf("it fell due for %v, but its effect was not observed", targets)
}

// announce adds the line that a shell reads: round, action, node, for_s and then the speed
// of a slow link, the share of a starved node, or the place beyond a cut.
func (o *Outside) announce(n int, f workload.Fault, node string) {
	line := fmt.Sprintf("%d %s %s never", n, f.Action, node)
	if f.For != nil {
		line = fmt.Sprintf("%d %s %s %g", n, f.Action, node, *f.For)
	}
	switch f.Action {
	case workload.SlowLink:
		line += fmt.Sprint(" ", f.LinkMBs)
	case workload.Starve:
		line += fmt.Sprint(" ", f.CPUShare)
	case workload.Cut:
		line += " " + f.Between.Beyond(o.siteOf(node))
	}
	o.Logf("fault due: %s", line)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.notices = append(o.notices, line)
}

// ServeHTTP lists the faults that have fallen due, of all nodes or of ?node=NAME.
// With ?follow it goes on to send each new line, until Close. It is read-only:
// what to do about a line is up to its reader.
func (o *Outside) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/plain")
	query := r.URL.Query()
	for shown, more := 0, true; more; more = more && clock.Sleep(r.Context(), retryPause) {
		o.mu.Lock()
		notices := o.notices
		more = !o.closed && query.Has("follow")
		o.mu.Unlock()
		for ; shown < len(notices); shown++ {
			if !query.Has("node") || strings.Fields(notices[shown])[2] == query.Get("node") {
				fmt.Fprintln(w, notices[shown])
			}
		}
		http.NewResponseController(w).Flush()
	}
}

// Close ends the answers that follow the announcements.
func (o *Outside) Close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed = true
}

// affected returns the nodes that show a fault's effect.
func (o *Outside) affected(ctx context.Context, f workload.Fault, targets []string) (nodes []string) {
	if f.Target == workload.Holder {
		return o.holdersAway(targets)
	}
	status, taken := o.Status(), map[round.NodeName]int64{}
	for _, now := range status.Nodes {
		if before, wasFit := o.before[string(now.Name)]; wasFit && now.Health != nil {
			taken[now.Name] = now.Health.IngestBytes - before.Health.IngestBytes
		}
	}
	sorted := slices.Sorted(maps.Values(taken))
	shows := make([]bool, len(status.Nodes))
	var probes sync.WaitGroup
	for i, now := range status.Nodes {
		before, wasFit := o.before[string(now.Name)]
		h, isTarget := now.Health, slices.Contains(targets, string(now.Name))
		probes.Go(func() {
			switch {
			case !wasFit:
			case silences(f.Action):
				// A ping finds an outage that is too short for the status to show.
				shows[i] = now.Incarnation != before.Incarnation || now.Down ||
					(f.Action == workload.Partition && isTarget && h == nil) ||
					((isTarget || h == nil) && o.failsPing(ctx, now.Name))
			case f.Action == workload.Starve:
				shows[i] = isTarget && (now.Down || now.Slow || o.stalls(ctx, now.Name, f.CPUShare))
			case f.Action == workload.DiskFull:
				shows[i] = now.Down || (h != nil && (h.Problem != "" || h.FreeBytes <= 0))
			case f.Action == workload.SlowDisk || f.Action == workload.SlowLink:
				shows[i] = isTarget && (now.Down || now.Slow || (h != nil && 2*taken[now.Name] < sorted[len(sorted)/2]) ||
					(f.Action == workload.SlowLink && o.servesSlowly(ctx, now.Name, f.LinkMBs)))
			default:
				shows[i] = isTarget && h != nil && h.Repairs > before.Health.Repairs
			}
		})
	}
	probes.Wait()
	for i, now := range status.Nodes {
		if name := string(now.Name); shows[i] && slices.Contains(targets, name) {
			nodes = slices.Insert(nodes, 0, name)
		} else if shows[i] {
			nodes = append(nodes, name)
		}
	}
	return nodes
}

func (o *Outside) failsPing(ctx context.Context, node round.NodeName) bool {
	err := o.Operator.Conn(node).Call(ctx, http.MethodGet, api.PingPath, nil, nil)
	return err != nil && ctx.Err() == nil && !refusal.Is(err, refusal.Overloaded)
}

// servesSlowly reads one shard of the latest aggregate from a node. That shows a
// slow link when no uploads are under way. The slack allows for a shaper's burst.
func (o *Outside) servesSlowly(ctx context.Context, node round.NodeName, linkMBs float64) bool {
	const slack = 2
	defer clock.Sleep(ctx, watchEvery)
	info, err := o.Operator.Round(ctx, 0)
	if err != nil {
		return false
	}
	shard := slices.IndexFunc(info.PieceReplicas, func(replicas round.ReplicaSet) bool { return replicas.Has(node) })
	start := time.Now()
	data, err := o.Operator.Conn(node).Shard(ctx, info.Round, max(shard, 0), api.Aggregate, nil)
	return err == nil && float64(len(data))/time.Since(start).Seconds() < slack*linkMBs*workload.MB
}

// stalls pings a node at odd moments. Of a starved node's answers, (1-share)/2 wait for over half of a stop.
func (o *Outside) stalls(ctx context.Context, node round.NodeName, share float64) bool {
	const pings = 40
	var took []time.Duration
	for len(took) < pings && clock.Sleep(ctx, rand.N(starvePeriod)) {
		began := time.Now()
		o.failsPing(ctx, node)
		took = append(took, time.Since(began))
	}
	if len(took) < pings {
		return false
	}
	slices.Sort(took)
	late := took[pings-max(int(pings*(1-share)/4), 2)]
	return float64(late-took[0]) > (1-share)*float64(starvePeriod)/2
}

func (o *Outside) siteOf(node string) string {
	nodes := o.Status().Nodes
	if i := slices.IndexFunc(nodes, func(n api.NodeStatus) bool { return string(n.Name) == node }); i >= 0 {
		return nodes[i].Zone
	}
	return ""
}

// awaitCut announces a cut to the nodes at its ends, and waits until neither side can reach the other.
func (o *Outside) awaitCut(ctx context.Context, n int, f workload.Fault, nodes []string) error {
	for _, node := range nodes {
		o.announce(n, f, node)
	}
	// One side's word would not do, since a busy node may hear nobody in time.
	deaf := map[string]bool{}
	for turn := 0; clock.Sleep(ctx, watchEvery); turn++ {
		node := nodes[turn%len(nodes)]
		site := o.siteOf(node)
		deaf[site] = o.cannotReach(ctx, node, f.Between.Beyond(site))
		if o.IsSilent(f.Between) || deaf[f.Between[0]] && deaf[f.Between[1]] {
			return nil
		}
	}
	return fmt.Errorf("it fell due between %v, but its effect was not observed", f.Between)
}

// cannotReach reports whether a node's status lacks all of a site, of which the operator can reach some node.
func (o *Outside) cannotReach(ctx context.Context, node, site string) bool {
	status, err := o.Operator.Conn(round.NodeName(node)).Status(ctx)
	if err != nil {
		return false
	}
	beyond := slices.DeleteFunc(status.Nodes, func(n api.NodeStatus) bool { return n.Zone != site })
	return !slices.ContainsFunc(beyond, func(n api.NodeStatus) bool { return n.Health != nil }) &&
		slices.ContainsFunc(beyond, func(n api.NodeStatus) bool { return !o.failsPing(ctx, n.Name) && ctx.Err() == nil })
}

func (o *Outside) countNamed(nodes []string, more int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, node := range nodes {
		o.named[node] += more
	}
}

// blame puts a node's trouble down to one fault, so that one outage cannot pass for two.
// A node that was announced for the fault was fit at that moment, and always counts,
// so no other fault may claim it first.
func (o *Outside) blame(node string, targets []string) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if (o.blamed[node] || o.named[node] > 0) && !slices.Contains(targets, node) {
		return false
	}
	o.blamed[node] = true
	return true
}
