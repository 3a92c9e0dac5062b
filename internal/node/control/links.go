package control

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A node on a slow link answers pings, while its pieces and the ledger's entries stall. So a juror also has it send
// some bytes back, and finds it slow if it cannot while other nodes with the same work do (journal/slow-is-quiet.md).

const (
	// echoRoundTrips is what a connection needs to reach the speed for an echo, in both directions.
	echoRoundTrips = 6
	// A node is compared with so many others, most of which must be echoFactor times as quick.
	echoReferences, echoFactor = 3, 3
	// A round of small updates from so many banks fills no sound link for long, and is cheap to move.
	fewBanks = 100
	// A trial's outcome stands for so many times its limit, which bounds the bytes that a busy cluster spends on them.
	trialRest = 3
	// If the others were slow too, no node is tried for as long as the limit. That doubles so many times.
	mostRecesses = 5

	whySlow = "it moves bytes far more slowly than the others"
)

// linkTrials has the newest trial of each node.
type linkTrials struct {
	references singleflight.Group

	mu sync.Mutex
	of map[round.NodeName]*linkTrial
	// recessUntil follows a trial in which the other nodes were slow too, and recesses counts those of late.
	recessUntil time.Time
	recesses    int
}

type linkTrial struct {
	began  time.Time
	ended  chan struct{}
	isSlow atomic.Bool
}

func (t *linkTrial) stands(limit time.Duration) bool {
	return t != nil && time.Since(t.began) < trialRest*limit
}

func (l *linkTrials) last(name round.NodeName) *linkTrial {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.of[name]
}

func (l *linkTrials) isInRecess() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Now().Before(l.recessUntil)
}

func (l *linkTrials) beginRecess(limit time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch since := time.Since(l.recessUntil); {
	case since < 0:
		return
	case since > limit<<mostRecesses:
		l.recesses = 0
	}
	l.recessUntil, l.recesses = time.Now().Add(limit<<l.recesses), min(l.recesses+1, mostRecesses)
}

// foundSlow reports whether a node failed the last trial, if that began within some time.
func (l *linkTrials) foundSlow(name round.NodeName, within time.Duration) bool {
	t := l.last(name)
	return t != nil && t.isSlow.Load() && time.Since(t.began) < within
}

// areMates reports whether two nodes may share a link.
func areMates(a, b round.Node) bool { return a.Name == b.Name || a.Zone != "" && a.Zone == b.Zone }

// echoLimit is how long an echo of some mates may take, apart from the distance. It is 0 if they are not to be tried:
// the cluster could not do without them, this node's own link is in doubt, or a trial would only add to the load.
func (c *Controller) echoLimit(s *rules.State, nodes []round.Node) time.Duration {
	me, _ := s.Node(c.self)
	switch r := s.Rounds[s.Newest]; {
	case r == nil || me.IsShunned() || !s.CanSpare(nodes...) || c.linkTrials.isInRecess():
		return 0
	case r.IsSmall() && r.Banks <= fewBanks:
		return min(3*c.patience(namesOf(nodes)...)/2, mostPatience) // A slow link would otherwise lengthen its own.
	case c.Pace.IsOverspent() || c.Pace.MostAreLate() || c.Pace.AtBest(2*api.EchoBytes) > mostPatience/echoFactor:
		return 0
	}
	return mostPatience
}

// isWorthATrial reports whether a word that took so long stands out from those of other zones. The queue of a full
// link shows in that long before any call fails.
func (c *Controller) isWorthATrial(l Listener, node round.Node, took time.Duration) bool {
	if took < leastPatience/4+2*l.RoundTrip() || node.Slow {
		return false
	}
	s, _ := c.View.Head()
	mates := slices.DeleteFunc(slices.Clone(s.Nodes), func(n round.Node) bool { return !areMates(n, node) })
	limit, last := c.echoLimit(s, mates), c.linkTrials.last(node.Name)
	return limit > 0 && (!last.stands(limit) || last.isSlow.Load()) && took > 2*c.lags.slowest(namesOf(mates))
}

// tryLinks begins to try some mates, and returns a function that waits for the outcomes.
// It tries only a few, and goes by those if all of them are slow.
func (c *Controller) tryLinks(ctx context.Context, s *rules.State, nodes []round.Node) (areSlow func() []bool) {
	l, canListen := c.Peers.(Listener)
	all, limit, trials := &c.linkTrials, c.echoLimit(s, nodes), map[int]*linkTrial{}
	all.mu.Lock()
	defer all.mu.Unlock()
	for i, node := range nodes {
		if !canListen || limit == 0 || len(trials) == askedInZone || node.Name == c.self || node.Slow ||
			!mayBecomeQuiet(node) {
			continue
		}
		if !all.of[node.Name].stands(limit) {
			t := &linkTrial{began: time.Now(), ended: make(chan struct{})}
			all.of[node.Name] = t
			go func() { // Its outcome is shared, so it must not end with the first question.
				defer close(t.ended)
				t.isSlow.Store(c.isLinkSlow(context.WithoutCancel(ctx), l, s, node, limit))
			}()
		}
		trials[i] = all.of[node.Name]
	}
	return func() []bool {
		slow, count := make([]bool, len(nodes)), 0
		for i := range nodes {
			if t := trials[i]; t != nil {
				<-t.ended
				slow[i] = t.isSlow.Load()
			}
			if slow[i] = slow[i] || count >= askedInZone; slow[i] {
				count++
			}
		}
		return slow
	}
}

// examineWithLinks is examineAsJuror, and a trial of each node's link beside it. A fault in either ends it.
func (c *Controller) examineWithLinks(ctx context.Context, s *rules.State, nodes []round.Node) []api.Finding {
	began := time.Now()
	examined, tried, areSlow := make(chan []api.Finding, 1), make(chan []bool, 1), c.tryLinks(ctx, s, nodes)
	go func() { examined <- c.examineAsJuror(ctx, s, nodes) }()
	go func() { tried <- areSlow() }()
	var findings []api.Finding
	var slow []bool
	for isClear := false; !isClear && (findings == nil || slow == nil); {
		select {
		case findings = <-examined:
			isClear = slices.ContainsFunc(findings, isAway)
		case slow = <-tried: // One that has said nothing may have stopped, which the jury must hear.
			first := slices.Index(slow, true)
			isClear = first >= 0 && c.hasSpoken(nodes[first], began)
		}
	}
	if findings == nil {
		findings = make([]api.Finding, len(nodes))
	}
	for i := range slow {
		if slow[i] {
			findings[i].IsSlow, findings[i].Why = true, cmp.Or(findings[i].Why, whySlow)
		}
	}
	return findings
}

// isLinkSlow holds one trial. The references are called only once the node's echo is late.
func (c *Controller) isLinkSlow(
	ctx context.Context, l Listener, s *rules.State, node round.Node, limit time.Duration,
) bool {
	distance := echoRoundTrips * l.RoundTrip()
	ctx, cancel := context.WithTimeout(ctx, limit+distance)
	defer cancel()
	// Trials share their references, or a node whose own link is slow would fill it with them.
	reference := func(ctx context.Context, n round.Node) (any, error) {
		_, err, _ := c.linkTrials.references.Do(string(n.Name), func() (any, error) {
			quickly, cancel := context.WithTimeout(context.WithoutCancel(ctx), limit/echoFactor+distance)
			defer cancel()
			return nil, l.Echo(quickly, n, api.EchoBytes)
		})
		return nil, err
	}
	areOthersQuick := make(chan bool, 1)
	go func() {
		quick, others := 0, c.references(s, node)
		if clock.Sleep(ctx, limit/echoFactor+distance/2) {
			for answer := range peers.All(ctx, others, reference) {
				if answer.Err == nil {
					quick++
				}
			}
		}
		areOthersQuick <- 2*quick > len(others)
	}()
	err := l.Echo(ctx, node, api.EchoBytes)
	due, _ := ctx.Deadline()
	// If this process has been held up, the echo may be waiting for it.
	isLate := err != nil && ctx.Err() != nil && time.Since(due) < limit/echoFactor
	cancel()
	isSlow := <-areOthersQuick && isLate
	if isLate && !isSlow {
		c.linkTrials.beginRecess(limit)
	}
	if !isSlow && limit == mostPatience {
		c.Pace.Waste(2 * api.EchoBytes)
	}
	return isSlow
}

// references are working nodes outside a node's zone, and first those that have a part in the newest round.
func (c *Controller) references(s *rules.State, node round.Node) []round.Node {
	var busy, idle []round.Node
	for _, n := range ringAfter(s, c.self) {
		switch r := s.Rounds[s.Newest]; {
		case !n.TakesWork() || areMates(n, node):
		case r != nil && r.Involves(n.Name):
			busy = append(busy, n)
		default:
			idle = append(idle, n)
		}
		if len(busy) == echoReferences {
			break
		}
	}
	return append(busy, idle...)[:min(len(busy)+len(idle), echoReferences)]
}
