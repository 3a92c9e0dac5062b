package remote

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A tour visits one replica of each of some shards, a few at a time.
const (
	// usualWindow is also how many nodes a tour keeps to at a time.
	minWindow, usualWindow = 2, 12
	// Both are longer than a visit to a saturated node: if that shrank the window,
	// the earliest uploads would leave their buffers to later ones.
	quickVisit, slowVisit = 3 * time.Second, 6 * time.Second
	veryQuickVisit        = time.Second
)

// window is how many visits may be under way.
type window struct{ size, max int }

// adjust grows the window after a quick visit and shrinks it after a slow one. On
// a slow link more requests would not be faster, and each holds a node's buffer.
func (w *window) adjust(took time.Duration) {
	switch {
	case took < veryQuickVisit, took < quickVisit && w.size < usualWindow:
		w.size = min(w.size+1, w.max)
	case took > slowVisit && w.size > minWindow:
		w.size--
	}
}

type stop struct {
	shard int
	node  round.NodeName
}

// route picks a replica for each shard and orders the stops. Every bank starts
// somewhere else, which spreads the load.
func (c *Cluster) route(info *api.RoundInfo, shards []int) []stop {
	placement := info.Placement
	// Where each node would get only a request or two, keep to a third of the
	// nodes, for a third as many handshakes.
	if len(placement) < round.Replicas*len(info.Nodes) {
		placement = inLanes(placement)
	}
	start := rand.IntN(len(shards))
	var nodes []round.NodeName
	byNode := map[round.NodeName][]stop{}
	for _, shard := range slices.Concat(shards[start:], shards[:start]) {
		node := placement[shard][c.lane]
		if byNode[node] == nil {
			nodes = append(nodes, node)
		}
		byNode[node] = append(byNode[node], stop{shard, node})
	}
	// Take a few nodes at a time, in turns.
	var stops []stop
	for group := range slices.Chunk(nodes, usualWindow) {
		for i, before := 0, -1; len(stops) > before; i++ {
			before = len(stops)
			for _, node := range group {
				if i < len(byNode[node]) {
					stops = append(stops, byNode[node][i])
				}
			}
		}
	}
	return stops
}

// inLanes reorders each shard's replicas so that a node keeps one position in
// all its shards, as far as that can be done. A bank that keeps to one position
// then meets few nodes, and every replica still serves a third of the banks.
func inLanes(placement []round.ReplicaSet) []round.ReplicaSet {
	lanes := map[round.NodeName]int{}
	ordered := make([]round.ReplicaSet, len(placement))
	for shard, replicas := range placement {
		set := &ordered[shard]
		var rest []round.NodeName
		for _, name := range replicas {
			if lane, ok := lanes[name]; ok && set[lane] == "" {
				set[lane] = name
			} else {
				rest = append(rest, name)
			}
		}
		for _, name := range rest {
			lane := slices.Index(set[:], "")
			set[lane] = name
			if _, ok := lanes[name]; !ok {
				lanes[name] = lane
			}
		}
	}
	return ordered
}

// tour is one pass over some shards of a round.
type tour struct {
	*Cluster
	info atomic.Pointer[api.RoundInfo]
	// refresh asks for the placement again, after a shard's replicas all failed.
	refresh    func(context.Context) (*api.RoundInfo, error)
	refreshing sync.Mutex
}

// run calls visit for every shard, and stops at the first error.
func (t *tour) run(ctx context.Context, shards []int, w window, visit func(context.Context, stop) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		planned, visited round.NodeName
		took             time.Duration
		err              error
	}
	stops := t.route(t.info.Load(), shards)
	left, busy := map[round.NodeName]int{}, map[round.NodeName]int{}
	for _, s := range stops {
		left[s.node]++
	}
	var failure error
	done := make(chan outcome)
	for running := 0; running > 0 || len(stops) > 0; running-- {
		for ; running < w.size && len(stops) > 0; running, stops = running+1, stops[1:] {
			s, planned := stops[0], stops[0].node
			if share := w.size / min(len(left), usualWindow); busy[planned] > max(share, 1) {
				s.node = leastBusy(t.info.Load().Placement[s.shard], planned, busy)
			}
			busy[s.node]++
			go func() {
				start := time.Now()
				err := visit(ctx, s)
				done <- outcome{planned, s.node, time.Since(start), err}
			}()
		}
		o := <-done
		if o.err != nil && failure == nil {
			failure, stops = o.err, nil
			cancel()
		}
		w.adjust(o.took)
		busy[o.visited]--
		if left[o.planned]--; left[o.visited] == 0 && t.Conn(o.visited) != nil {
			t.Conn(o.visited).Rest()
		}
	}
	return failure
}

// leastBusy returns the replica with the fewest visits under way. Without it a
// tour's whole window gathers at the slowest node.
func leastBusy(replicas round.ReplicaSet, best round.NodeName, busy map[round.NodeName]int) round.NodeName {
	for _, name := range replicas {
		if busy[name] < busy[best] {
			best = name
		}
	}
	return best
}

// onReplica makes a call on one replica of a shard after another, until one
// gives an answer that another would give too.
func (t *tour) onReplica(ctx context.Context, s stop, call func(*api.Conn) error) error {
	wait := t.backoff()
	for {
		info := t.info.Load()
		replicas := info.Placement[s.shard]
		first := max(slices.Index(replicas[:], s.node), 0)
		failure := error(refusal.New(refusal.Unavailable, "no replica of shard %d is known", s.shard))
		for name := range t.preferred(slices.Concat(replicas[first:], replicas[:first])) {
			var again bool
			if again, failure = t.try(name, wait, call); !again {
				return failure
			}
		}
		if err := wait.after(ctx, failure); err != nil {
			return err
		}
		if err := t.update(ctx, info); err != nil {
			return err
		}
	}
}

// update replaces stale by a fresh placement, unless another visit just did.
func (t *tour) update(ctx context.Context, stale *api.RoundInfo) error {
	t.refreshing.Lock()
	defer t.refreshing.Unlock()
	if t.info.Load() != stale {
		return nil
	}
	info, err := t.refresh(ctx)
	if err != nil {
		return err
	}
	if len(info.Placement) != len(stale.Placement) {
		return refusal.New(refusal.VerificationFailed, "round %d changed its number of shards; tell the operator", stale.Round)
	}
	t.info.Store(info)
	return nil
}

func allShards(n int) []int {
	shards := make([]int, n)
	for i := range shards {
		shards[i] = i
	}
	return shards
}
