package aggregator

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// There is no coordinator: every node works out the next step, and they
	// take turns at trying it. The first that is alive does it.
	turnLength = 40 * time.Millisecond
	maxTurns   = 25
	// reportDelay is how long finished shards wait for the node's others, so
	// that one report usually covers them all.
	reportDelay = 150 * time.Millisecond
	// Each node is watched by this many others.
	watchers   = 3
	probeEvery = time.Second
)

// steer opens, closes, publishes, replaces and retires.
func (n *Node) steer(ctx context.Context) {
	next := func(s *round.State) (*round.Change, error) { return s.Next(n.agreedClock(s)) }
	for ctx.Err() == nil {
		state, changed := n.Ledger.State()
		change, miscount := next(state)
		n.noteMiscount(miscount)
		if change == nil {
			await(ctx, changed, n.stepDue, time.Minute)
			continue
		}
		n.awaitHead(ctx, state, n.turn(state))
		if now, _ := n.Ledger.State(); now.HeadRevision != state.HeadRevision {
			continue
		}
		if change, err := n.Update(ctx, next); err == nil && change != nil {
			for _, r := range change.Rounds {
				n.Log.Info("round", "number", r.Number, "phase", r.Phase)
			}
		}
		n.awaitHead(ctx, state, retryPause)
	}
}

func (n *Node) noteMiscount(err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err != nil && n.miscount == nil {
		n.Log.Error("refusing to publish", "error", err)
	}
	n.miscount = err
}

func (n *Node) turn(s *round.State) time.Duration {
	ahead := 0
	for _, node := range s.Nodes {
		if node.Name < n.name && !node.Down {
			ahead++
		}
	}
	return time.Duration(min(ahead, maxTurns)) * turnLength
}

// report tells the ledger which results and manifests are durable here.
func (n *Node) report(ctx context.Context) {
	var waitingSince time.Time
	for ctx.Err() == nil {
		state, changed := n.Ledger.State()
		pause, waiting := time.Minute, false
		for _, r := range slices.Backward(state.SortedRounds()) {
			if r.Phase != round.Closed && r.Phase != round.Published {
				continue
			}
			report, complete := n.reportOf(r)
			if state.Report(report) == nil {
				continue
			}
			if waitingSince.IsZero() {
				waitingSince = time.Now()
			}
			if left := reportDelay - time.Since(waitingSince); !complete && left > 0 {
				pause, waiting = left, true
				continue
			}
			if _, err := n.Update(ctx, func(s *round.State) (*round.Change, error) { return s.Report(report), nil }); err != nil {
				pause = retryPause
			}
		}
		if !waiting {
			waitingSince = time.Time{}
		}
		await(ctx, changed, n.reportDue, pause)
	}
}

func (n *Node) reportOf(r *round.Round) (report round.Report, complete bool) {
	report = round.Report{Round: r.Number, Node: n.name, Incarnation: n.incarnation.Load(), Results: map[int]round.Result{}}
	mine := r.ShardsOf(n.name)
	for _, index := range mine {
		s := n.shard(shardID{r.Number, index})
		s.mu.Lock()
		if s.result != nil {
			report.Results[index] = *s.result
		}
		s.mu.Unlock()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	report.HasManifest = n.archived[r.Number]
	return report, len(report.Results) == len(mine)
}

// watchNeighbours marks a neighbour down once it has been unfit for long
// enough, and marks this node up again once it is fit. A wrong mark costs some
// copying, and nothing else.
func (n *Node) watchNeighbours(ctx context.Context) {
	unfitSince := map[round.NodeName]time.Time{}
	for last := time.Now(); ctx.Err() == nil; clock.Sleep(ctx, probeEvery) {
		n.probeDisk()
		state, _ := n.Ledger.State()
		if me, _ := state.Node(n.name); me.Down && n.problem() == "" {
			n.mark(ctx, me, false)
		}
		neighbours := n.neighbours(state)
		fit := n.probe(ctx, neighbours)
		// A node that was itself paused or cut off knows nothing about the others.
		// Nor is it one to judge while its own disk hangs, as all may that share storage.
		trusted := time.Since(last) < maxStaleness && n.Ledger.Staleness() < maxStaleness && n.Disk.Silence() < maxSilence/2
		last = time.Now()
		still := map[round.NodeName]time.Time{}
		for i, peer := range neighbours {
			if fit[i] || !trusted {
				continue
			}
			since, known := unfitSince[peer.Name]
			if !known {
				since = last
			}
			if still[peer.Name] = since; time.Since(since) >= state.Settings.ReplaceAfter {
				n.mark(ctx, peer, true)
			}
		}
		unfitSince = still
	}
}

func (n *Node) probe(ctx context.Context, peers []round.Node) []bool {
	ctx, cancel := context.WithTimeout(ctx, 2*probeEvery)
	defer cancel()
	fit := make([]bool, len(peers))
	var wg sync.WaitGroup
	for i, peer := range peers {
		wg.Go(func() {
			health, err := n.Peers.Health(ctx, peer)
			fit[i] = err == nil && health.Problem == ""
		})
	}
	wg.Wait()
	return fit
}

func (n *Node) mark(ctx context.Context, node round.Node, down bool) {
	change, _ := n.Update(ctx, func(s *round.State) (*round.Change, error) { return s.MarkDown(node.Name, node.Incarnation, down), nil })
	if change != nil {
		n.Log.Warn("marked a node", "node", node.Name, "down", down)
	}
}

// neighbours returns the next nodes on a ring ordered by hash, so that nodes
// which fail together are rarely each other's only watchers.
func (n *Node) neighbours(s *round.State) []round.Node {
	ring := slices.DeleteFunc(slices.Clone(s.Nodes), func(node round.Node) bool { return node.Down && node.Name != n.name })
	position := map[round.NodeName]round.Hash{}
	for _, node := range ring {
		position[node.Name] = round.HashOf([]byte(node.Name))
	}
	slices.SortFunc(ring, func(a, b round.Node) int {
		x, y := position[a.Name], position[b.Name]
		return slices.Compare(x[:], y[:])
	})
	me := slices.IndexFunc(ring, func(node round.Node) bool { return node.Name == n.name })
	if me < 0 {
		return nil
	}
	return slices.Concat(ring[me+1:], ring[:me])[:min(watchers, len(ring)-1)]
}

// probeDisk repeats the size of the write that last failed, to learn when the
// disk is mended. Nothing else would try: a node that is down gets no pieces.
func (n *Node) probeDisk() {
	n.mu.Lock()
	failed, size := n.diskError != nil, n.diskProbe
	n.mu.Unlock()
	if failed && n.Disk.Free() >= int64(size) && n.put("probe", make([]byte, min(size, maxProbeBytes))) == nil {
		_ = n.Disk.Remove("probe") // if it stays, the next probe replaces it
	}
}

const maxProbeBytes = 4 << 20
