package fold

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// patience is how long a standby waits for the other two replicas to agree on a sum.
// To take over, it must fetch and add the pieces since the last agreed sum. Doing that
// without need would add load just when the nodes may be busy.
type patience struct {
	// beforeProbe is how long it waits before it asks whether they are alive,
	// and probe is how long they may take to answer.
	beforeProbe, probe time.Duration
	// afterFirst is how far one may lag behind the other, and total bounds the whole wait.
	afterFirst, total time.Duration
}

var (
	whileOpen = patience{
		beforeProbe: time.Second, probe: timing.ProbeTimeout, afterFirst: 3 * time.Second, total: 10 * time.Second,
	}
	// After the close every bank is waiting for the result, so the standby takes over sooner.
	// With these, it takes over from a paused replica after 0.65 s (journal/round-trips.md).
	afterClose = patience{
		beforeProbe: 125 * time.Millisecond,
		probe:       500 * time.Millisecond,
		afterFirst:  time.Second,
		total:       4 * time.Second,
	}
)

// standby is what the third replica of a shard remembers in order to know when to take over.
type standby struct {
	// isForLag means that it took over because the others were slow, and not because one had failed.
	takenOver, isForLag bool
	// waitingSince is when it first saw a due sum without agreement, and
	// firstReportAt when it then saw one node report it.
	waitingSince, firstReportAt time.Time
}

// shouldFold reports whether this replica should add up pieces now, and when to ask again.
// The first two always do. The third does if it has been given them, or while one of the others fails to.
func (r *replica) shouldFold(
	ctx context.Context, state *rules.State, theRound *round.Round, due int,
) (bool, time.Duration) {
	replicas := theRound.ReplicasOf(r.id)
	first, s := replicas.Active(), &r.standby
	if slices.Contains(first, r.self) || r.hasEveryPiece(state, theRound) {
		return true, timing.Idle
	}
	if agreed := state.AgreedSums(r.id, due); due == 0 || len(agreed) > 0 {
		s.waitingSince, s.firstReportAt = time.Time{}, time.Time{}
		if due > 0 && s.mayStandDown(r.self, state.SignersOf(r.id, agreed[0]), first) {
			s.takenOver = false
		}
		return s.takenOver, timing.Idle
	}
	wait, isLarge := whileOpen, r.Files.IsLarge(theRound)
	if theRound.Phase != round.Open && !isLarge {
		wait = afterClose
	}
	pass := r.passTime(theRound, due-r.Files.Partial(r.id).Receipts, isLarge)
	wait.afterFirst, wait.total = wait.afterFirst+pass, wait.total+pass
	if s.waitingSince.IsZero() {
		s.waitingSince = time.Now()
	}
	if s.firstReportAt.IsZero() && state.IsReported(r.id, due) {
		s.firstReportAt = time.Now()
	}
	waited := time.Since(s.waitingSince)
	waitedTooLong, mayProbe := waited >= wait.total, waited >= wait.beforeProbe
	oneIsFarBehind := !s.firstReportAt.IsZero() && time.Since(s.firstReportAt) >= wait.afterFirst
	isCutOff := func(name round.NodeName) bool { node, _ := state.Node(name); return node.Quiet }
	s.takenOver = s.takenOver || slices.ContainsFunc(first, isCutOff)
	if !s.takenOver {
		s.isForLag = waitedTooLong || oneIsFarBehind
		s.takenOver = s.isForLag || mayProbe && !r.prober.allAnswer(ctx, state, first, wait.probe)
	}
	return s.takenOver, 125 * time.Millisecond
}

// hasEveryPiece reports whether a standby can add up what its sum lacks, which is quicker than to copy the others'.
// A large round's sums would not fit in its memory.
func (r *replica) hasEveryPiece(state *rules.State, theRound *round.Round) bool {
	receipts, _ := state.ReceiptsOf(r.id.GroupID)
	held := r.Files.Partial(r.id).Receipts
	return held < len(receipts) && !r.Files.IsLarge(theRound) && r.Files.PiecesEnd(state, r.id, held) >= len(receipts)
}

// mayStandDown is given the signers of the due sum, the earliest first. A replica that was behind and signs
// after the standby may only have copied the sum, and would be behind again at the next.
func (s *standby) mayStandDown(self round.NodeName, signers, first []round.NodeName) bool {
	if own := slices.Index(signers, self); s.isForLag && own >= 0 {
		signers = signers[:own]
	}
	return containsAll(signers, first)
}

func containsAll(nodes, wanted []round.NodeName) bool {
	return !slices.ContainsFunc(wanted, func(name round.NodeName) bool { return !slices.Contains(nodes, name) })
}

// prober asks other nodes whether they are working. A node's standbys share its answers.
type prober struct {
	peers Peers
	calls singleflight.Group

	mu      sync.Mutex
	answers map[round.NodeName]answer
}

type answer struct {
	reached, working bool
	at               time.Time
}

func newProber(peers Peers) *prober {
	return &prober{peers: peers, answers: map[round.NodeName]answer{}}
}

func (p *prober) last(name round.NodeName) answer {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.answers[name]
}

// allAnswer reports whether each of some nodes says, in time, that it is working.
func (p *prober) allAnswer(
	ctx context.Context, state *rules.State, names []round.NodeName, timeout time.Duration,
) bool {
	var wg sync.WaitGroup
	for _, name := range names {
		if time.Since(p.last(name).at) > timing.RoundTrip {
			node, _ := state.Node(name)
			wg.Go(func() { p.calls.Do(string(name), func() (any, error) { p.probe(ctx, node, timeout); return nil, nil }) })
		}
	}
	wg.Wait()
	return !slices.ContainsFunc(names, func(name round.NodeName) bool { return !p.last(name).working })
}

func (p *prober) probe(ctx context.Context, node round.Node, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	health, err := p.peers.Health(ctx, node)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.answers[node.Name] = answer{err == nil, err == nil && health.Problem == "", time.Now()}
}

func (p *prober) hasFailed(name round.NodeName) bool {
	a := p.last(name)
	return !a.working && time.Since(a.at) < timing.Transfer
}

// answeringFirst puts last the nodes that have just failed a probe.
func (p *prober) answeringFirst(names []round.NodeName) []round.NodeName {
	var first, last []round.NodeName
	for _, name := range names {
		if p.hasFailed(name) {
			last = append(last, name)
		} else {
			first = append(first, name)
		}
	}
	return append(first, last...)
}
