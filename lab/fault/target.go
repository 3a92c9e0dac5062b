package fault

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/workload"
)

const (
	askEvery, askTimeout = 250 * time.Millisecond, 2 * time.Second
	// A fault asks the nodes afresh before it aims, but waits only so long, and
	// then goes by their last answers. The close leaves almost no time.
	aimWithin, aimAtPhaseWithin = 100 * time.Millisecond, 2 * time.Millisecond
	// A node's rank as the target "leader". A leader's grows with its term.
	voterRank, leaderRank = 1, 2
)

// A targeter chooses the nodes that a fault strikes. It asks each node directly
// what any operator or peer could, so that a node which hangs delays nothing.
type targeter struct {
	executor Executor
	nodes    []*nodeView

	mu     sync.Mutex
	number round.Number
	// placement has the replicas of every shard, of every group of banks and of the results.
	placement []round.ReplicaSet
}

// nodeView is what is known of one node. targeter.mu guards its last three fields.
type nodeView struct {
	name, site         string
	asOperator, asPeer *api.Conn
	asking             atomic.Bool

	leadership int64
	counted    int64 // the node's own count of the bytes that it has taken, or -1
	taken      int64 // bytes, in this round
}

func newTargeter(executor Executor, kits string, nodes []Node) (*targeter, error) {
	operator, operatorErr := kit.Open(dealer.OperatorDir(kits, dealer.DefaultOperator))
	peer, peerErr := kit.Open(dealer.NodeDir(kits, nodes[0].Name))
	if err := errors.Join(operatorErr, peerErr); err != nil {
		return nil, err
	}
	t := &targeter{executor: executor}
	for _, n := range nodes {
		t.nodes = append(t.nodes, &nodeView{
			name:       n.Name,
			site:       n.Site,
			asOperator: api.Dial(n.URL, operator.Credentials.ClientTLS(n.Name), nil),
			asPeer:     api.Dial(n.URL, peer.Credentials.ClientTLS(n.Name), nil),
		})
	}
	return t, nil
}

func (t *targeter) beginRound(ctx context.Context, number round.Number, needsHealth bool) {
	t.mu.Lock()
	t.number, t.placement = number, nil
	for _, n := range t.nodes {
		n.leadership, n.counted, n.taken = 0, -1, 0
	}
	t.mu.Unlock()
	if needsHealth {
		t.askHealth(ctx, askTimeout)
	}
}

func (t *targeter) rest() {
	for _, n := range t.nodes {
		n.asOperator.CloseIdle()
		n.asPeer.CloseIdle()
	}
}

func (p *pending) needsPlacement() bool {
	return p.Target == workload.SameShard || p.Action == workload.Bitrot
}

func (p *pending) needsHealth() bool {
	return p.needsLeader() || p.Target == workload.Busiest
}

func (p *pending) needsLeader() bool {
	return p.Target == workload.Leader || p.Site == workload.LeadersSite
}

// keepFresh keeps asking for what the round's faults will need in order to aim.
func (t *targeter) keepFresh(r *roundFaults) {
	for place, more := 0, true; more; more = clock.Sleep(r.ctx, askEvery) {
		if r.waits((*pending).needsPlacement) {
			t.askRound(r.ctx, &place)
		}
		if r.waits((*pending).needsHealth) {
			t.askHealth(r.ctx, askEvery)
		}
	}
}

// askHealth asks every node that is not being asked already. Answers that come
// after wait has passed still count, for next time.
func (t *targeter) askHealth(ctx context.Context, wait time.Duration) {
	var asking sync.WaitGroup
	for _, n := range t.nodes {
		if t.executor.State(n.name) < Harmed {
			t.learn(n, nil)
		} else if !n.asking.Swap(true) {
			asking.Go(func() {
				defer n.asking.Store(false)
				ctx, cancel := context.WithTimeout(ctx, askTimeout)
				defer cancel()
				health, err := n.asPeer.Health(ctx)
				if err != nil {
					health = nil
				}
				t.learn(n, health)
			})
		}
	}
	waiting, allAnswered := context.WithCancel(ctx)
	go func() { asking.Wait(); allAnswered() }()
	clock.Sleep(waiting, wait)
}

// learn takes in a node's answer, which is nil if it gave none.
func (t *targeter) learn(n *nodeView, health *api.Health) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n.leadership = 0
	if health == nil {
		return
	}
	n.leadership = map[string]int64{"voter": voterRank, "leader": leaderRank + int64(health.LedgerTerm)}[health.LedgerRole]
	if health.IngestBytes < n.counted {
		n.counted = 0 // the node has restarted
	}
	if n.counted >= 0 {
		n.taken += health.IngestBytes - n.counted
	}
	n.counted = health.IngestBytes
}

// askRound asks the soundest node at or after *place for the round's phase and
// placement. After a failure, it moves *place on.
func (t *targeter) askRound(ctx context.Context, place *int) round.Phase {
	first := *place % len(t.nodes)
	nodes := slices.Concat(t.nodes[first:], t.nodes[:first])
	best := slices.MaxFunc(nodes, func(a, b *nodeView) int {
		return cmp.Compare(t.executor.State(a.name), t.executor.State(b.name))
	})
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	info, err := best.asOperator.Round(ctx, t.number)
	if err != nil {
		*place += slices.Index(nodes, best) + 1
		clock.Sleep(ctx, retryPause)
		return ""
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.placement = append(slices.Concat(info.Groups...), info.PieceReplicas...)
	return info.Phase
}

// aim returns the nodes that a fault strikes. It waits if the cluster has no
// leader or no placement to show yet.
func (t *targeter) aim(ctx context.Context, p *pending, random *rand.Rand, awaited []string) ([]string, error) {
	order, shard, wait := random.Perm(len(t.nodes)), random.Int(), aimWithin
	if p.atPhase() {
		wait = aimAtPhaseWithin
	}
	for place := 0; ; wait = aimWithin {
		if p.needsHealth() {
			t.askHealth(ctx, wait)
		}
		names, err := t.choose(p, order, shard, awaited)
		if err == nil || !clock.Sleep(ctx, retryPause) {
			return names, err
		}
		if p.needsPlacement() {
			t.askRound(ctx, &place)
		}
	}
}

// choose ranks the nodes for a target, and takes the first. A tie goes to a node
// that is alive, then to one that a reader is waiting for, and then by order.
func (t *targeter) choose(p *pending, order []int, shard int, awaited []string) (names []string, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.needsPlacement() && len(t.placement) == 0 {
		return nil, errors.New("no node gave the round's placement")
	}
	if p.Action == workload.Cut {
		return t.inSites(p, p.Between...), nil
	}
	one := map[bool]int64{true: 1}
	ranks := map[string][]int64{}
	for _, i := range order {
		n, state := t.nodes[i], t.executor.State(t.nodes[i].name)
		var rank int64
		switch {
		case p.needsLeader():
			rank = one[state >= Harmed] * n.leadership
		case t.isImmune(p, n):
			rank = -1
		case p.Target == workload.Busiest:
			rank = one[state != Dead] * n.taken
		case p.Target == workload.SameShard:
			rank = one[t.placement[shard%len(t.placement)].Has(round.NodeName(n.name))]
		}
		names, ranks[n.name] = append(names, n.name), []int64{rank, one[state != Dead], one[slices.Contains(awaited, n.name)]}
	}
	slices.SortStableFunc(names, func(a, b string) int { return slices.Compare(ranks[b], ranks[a]) })
	if p.needsLeader() && ranks[names[0]][0] < leaderRank {
		return nil, errors.New("the ledger had no leader")
	}
	if p.Site == workload.LeadersSite {
		leader := slices.IndexFunc(t.nodes, func(n *nodeView) bool { return n.name == names[0] })
		return t.inSites(p, t.nodes[leader].site), nil
	}
	if p.Target == workload.WholeSite {
		return t.inSites(p, p.Site), nil
	}
	if p.Target == workload.All {
		return names, nil
	}
	count := min(p.Count, len(names))
	// Nothing could survive that. Rot in all copies but one is fair, and is not waited out.
	if rig, ok := t.executor.(*Rig); ok && p.Action == workload.LedgerRot && !rig.hasSoundLedger(names[count:]) {
		return nil, errors.New("it would have taken the last sound copy of the ledger")
	}
	return names[:count], nil
}

// isImmune reports whether a fault could do nothing to a node. Rot needs
// ciphertext, and a small round leaves some nodes without any.
func (t *targeter) isImmune(p *pending, n *nodeView) bool {
	holds := func(replicas round.ReplicaSet) bool { return replicas.Has(round.NodeName(n.name)) }
	return p.Action == workload.Bitrot && !slices.ContainsFunc(t.placement, holds)
}

func (t *targeter) inSites(p *pending, sites ...string) (names []string) {
	for _, n := range t.nodes {
		if slices.Contains(sites, n.site) && !t.isImmune(p, n) {
			names = append(names, n.name)
		}
	}
	return names
}
