package fault

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/workload"
)

const (
	scoutEvery   = 250 * time.Millisecond
	scoutTimeout = 2 * time.Second
	// A fault asks the nodes afresh before it aims, but waits only so long, and
	// then goes by their last answers. The close leaves almost no time.
	aimWithin, aimAtPhaseWithin = 100 * time.Millisecond, 2 * time.Millisecond

	phaseWatchers           = 2
	watchIdly, watchClosely = 200 * time.Millisecond, 2 * time.Millisecond
)

// scout knows where to aim in one round. It asks the nodes what any operator or
// peer could, at their own listeners, so that no cut is in its way.
type scout struct {
	number round.Number
	posts  []*post

	mu        sync.Mutex
	placement []round.ReplicaSet
}

// post is what the scout knows of one node. scout.mu guards the plain fields.
type post struct {
	*node
	asOperator, asPeer *api.Conn

	health api.Health
	pid    int   // of the process that gave health
	taken  int64 // bytes, in this round
}

func newScout(r *Rig, n round.Number) (*scout, error) {
	operator, err := kit.Open(r.cluster.OperatorKit())
	if err != nil {
		return nil, err
	}
	nodes := r.cluster.Nodes()
	peer, err := kit.Open(nodes[0].Dir)
	if err != nil {
		return nil, err
	}
	s := &scout{number: n}
	for _, config := range nodes {
		node, err := r.node(config.Name)
		if err != nil {
			return nil, err
		}
		url := "https://" + node.Listen
		s.posts = append(s.posts, &post{
			node:       node,
			asOperator: api.Dial(url, operator.Credentials.ClientTLS(node.Name), nil),
			asPeer:     api.Dial(url, peer.Credentials.ClientTLS(node.Name), nil),
		})
	}
	return s, nil
}

func (s *scout) close() {
	for _, p := range s.posts {
		p.asOperator.CloseIdle()
		p.asPeer.CloseIdle()
	}
}

// askHealth asks every node that can answer. Answers that come after wait has
// passed still count, for next time.
func (s *scout) askHealth(ctx context.Context, wait time.Duration) {
	var asking sync.WaitGroup
	for _, p := range s.posts {
		if !p.answers() {
			continue
		}
		asking.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, scoutTimeout)
			defer cancel()
			pid := p.Pid()
			if health, err := p.asPeer.Health(ctx); err == nil {
				s.learn(p, pid, *health)
			}
		})
	}
	done := make(chan struct{})
	go func() { asking.Wait(); close(done) }()
	select {
	case <-done:
	case <-time.After(wait):
	}
}

func (s *scout) learn(p *post, pid int, health api.Health) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case p.pid == 0: // the first answer is what the count starts from
	case p.pid != pid: // a new process counts from zero
		p.taken += health.IngestBytes
	case health.IngestBytes < p.health.IngestBytes: // overtaken by a later answer
		return
	default:
		p.taken += health.IngestBytes - p.health.IngestBytes
	}
	p.health, p.pid = health, pid
}

// askRound asks the node at or after *turn that is best placed to know. After a
// failure, it is the next node's turn.
func (s *scout) askRound(ctx context.Context, turn *int) round.Phase {
	first := *turn % len(s.posts)
	posts := slices.Concat(s.posts[first:], s.posts[:first])
	i := slices.IndexFunc(posts, (*post).unharmed)
	if i < 0 {
		i = max(0, slices.IndexFunc(posts, (*post).answers))
	}
	ctx, cancel := context.WithTimeout(ctx, scoutTimeout)
	defer cancel()
	info, err := posts[i].asOperator.Round(ctx, s.number)
	if err != nil {
		*turn += i + 1
		clock.Sleep(ctx, retryPause)
		return ""
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.placement = info.Placement
	return info.Phase
}

func (p *plan) needsPlacement() bool {
	return p.Target == workload.SameShard || p.Action == workload.Bitrot
}

func (p *plan) needsHealth() bool { return p.Target == workload.Leader || p.Target == workload.Busiest }

// keepScouting keeps the scout's knowledge fresh while a fault may need it.
func (a *attack) keepScouting() {
	for turn := 0; ; {
		if a.waits((*plan).needsPlacement) {
			a.scout.askRound(a.ctx, &turn)
		}
		if a.waits((*plan).needsHealth) {
			a.scout.askHealth(a.ctx, scoutEvery)
		}
		if !clock.Sleep(a.ctx, scoutEvery) {
			return
		}
	}
}

// watchPhase sets off the faults at the close and at publication. It asks
// hundreds of times a second, but only once the close is near.
func (a *attack) watchPhase(watcher int, deadline time.Duration) {
	defer time.AfterFunc(deadline-2*watchIdly, a.closing.send).Stop()
	for turn := watcher * len(a.scout.posts) / phaseWatchers; a.waits((*plan).atPhase); {
		phase := a.scout.askRound(a.ctx, &turn)
		published := phase == round.Published || phase == round.Retired
		for _, p := range a.plans {
			if (published && p.atPhase()) || (phase == round.Closed && p.At.Kind == workload.AtClose) {
				p.due.send()
			}
		}
		select {
		case <-a.closing.c:
		case <-time.After(watchIdly):
		}
		if !clock.Sleep(a.ctx, watchClosely) {
			return
		}
	}
}

// aim returns the nodes that a fault strikes, and waits if the cluster has no
// leader or no placement to show yet.
func (s *scout) aim(ctx context.Context, p *plan, random *rand.Rand, awaited []string) ([]string, error) {
	order, shard := random.Perm(len(s.posts)), random.Int()
	if p.At.Kind == workload.AtDownload {
		// Of nodes that suit the target equally, take one that a reader is waiting for.
		isAwaited := func(i int) bool { return slices.Contains(awaited, s.posts[i].Name) }
		order = slices.Concat(
			slices.DeleteFunc(slices.Clone(order), func(i int) bool { return !isAwaited(i) }),
			slices.DeleteFunc(order, isAwaited))
	}
	wait := aimWithin
	if p.atPhase() {
		wait = aimAtPhaseWithin
	}
	for turn := 0; ; wait = aimWithin {
		if p.needsHealth() {
			s.askHealth(ctx, wait)
		}
		names, err := s.choose(p, order, shard)
		if err == nil || !clock.Sleep(ctx, retryPause) {
			return names, err
		}
		if p.needsPlacement() {
			s.askRound(ctx, &turn)
		}
	}
}

// choose ranks the nodes for a target, and takes the first. A tie goes to a node
// that is alive, and then by order.
func (s *scout) choose(f *plan, order []int, shard int) ([]string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.needsPlacement() && len(s.placement) == 0 {
		return nil, errors.New("no node gave the round's placement")
	}
	type candidate struct {
		name        string
		rank, alive int64
	}
	var candidates []candidate
	for _, i := range order {
		p := s.posts[i]
		c, name := candidate{name: p.Name}, round.NodeName(p.Name)
		if p.kills.Load() == 0 {
			c.alive = 1
		}
		switch f.Target {
		case workload.Busiest:
			c.rank = c.alive * p.taken
		case workload.Leader:
			c.rank = p.standing()
		case workload.SameShard:
			if s.placement[shard%len(s.placement)].Has(name) {
				c.rank = 1
			}
		}
		// Rot needs ciphertext, and a small round leaves some nodes without any.
		if f.Action == workload.Bitrot && f.Target != workload.Leader && !slices.ContainsFunc(s.placement, func(rs round.ReplicaSet) bool { return rs.Has(name) }) {
			c.rank = -1
		}
		candidates = append(candidates, c)
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Or(cmp.Compare(b.rank, a.rank), cmp.Compare(b.alive, a.alive)) })
	if f.Target == workload.Leader && candidates[0].rank < leaderStanding {
		return nil, errors.New("the ledger had no leader")
	}
	var names []string
	for i, c := range candidates {
		if i < f.Count || f.Target == workload.All {
			names = append(names, c.name)
		}
	}
	return names, nil
}

const voterStanding, leaderStanding = 1, 2

// standing puts the newest leader first, and then the other voters.
func (p *post) standing() int64 {
	switch {
	case !p.answers() || p.pid != p.Pid():
		return 0
	case p.health.LedgerRole == "leader":
		return leaderStanding + int64(p.health.LedgerTerm)
	case p.health.LedgerRole == "voter":
		return voterStanding
	}
	return 0
}
