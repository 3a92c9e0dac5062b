// Package speed has each node's share follow its speed (shares.go).
//
// It also finds the nodes that work but are much slower than the rest, and marks
// them in the ledger, so that rounds move off them. It also finds when they have recovered.
//
// A late copy or fetch only raises a suspicion. The evidence is a trial (trial.go), in which
// the suspect and some other nodes do the same work. So when all nodes are overloaded
// none is slow, and a node whose own link is slow accuses nobody. A mark takes the
// trials of two nodes. A wrong one costs some copying, and nothing else. A trial that
// finds nothing is charged to the budget of [peers.Pace], which makes suspicions rare.
// A node that is starved of processor time says so itself (starved.go).
package speed

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/host"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// A node is marked after failuresToMark trials in a row. If nobody agrees after
	// maxFailures, this node lets the matter rest for a while.
	failuresToMark, maxFailures = 3, 15
	// A suspect is left alone for a while after its trials, and for longer each time,
	// because trials add to the load of a cluster that is merely busy.
	firstRest, longestRest = 3 * time.Second, 24 * time.Second
	// When the other nodes in a trial are too slow as well, nobody is tried for a while, and for longer each time.
	firstRecess, longestRecess = 6 * time.Second, 96 * time.Second
	// hearsayLasts is how long another node's finding counts after it was last heard.
	hearsayLasts = 3 * time.Second

	// A slow node is cleared after passing so many trials in a row. That number doubles
	// each time it is slow again within relapseWithin, so that it cannot flap.
	firstPasses, mostPasses = 3, 96
	retrialEvery            = 3 * time.Second
	relapseWithin           = 10 * time.Minute
)

// Peers calls other nodes. Trial is answered by the method of blobs.Store of that name.
type Peers interface {
	Health(ctx context.Context, of round.Node) (*api.Health, error)
	// Trial sends a node some padding, and has it store a file, read it back and send it.
	Trial(ctx context.Context, of round.Node, paddingBytes int) error
}

// View is the part of view.View that a Judge needs.
type View interface {
	Head() (*rules.State, <-chan struct{})
	Update(context.Context, ledger.Rule) (*rules.Change, error)
}

// Config is all that a Judge needs.
type Config struct {
	Self  round.NodeName
	View  View
	Peers Peers
	// Meter, if set, measures this node's load.
	Meter *host.Meter
	Log   *slog.Logger
}

// Judge is one node's opinion of the others' speed.
type Judge struct {
	Config
	// Pace tells the judge of late transfers.
	Pace *peers.Pace
	// Naps are this node's own. The caller takes them.
	Naps         Naps
	wake, uneven clock.Signal
	rehearsal    atomic.Int64

	mu        sync.Mutex
	histories map[round.NodeName]*history
	turn      int // varies the nodes that suspects are compared with
	// recess is the length of the pause that ends at recessUntil.
	recess      time.Duration
	recessUntil time.Time
	// turnedAwayAt is when this node last had no time for a bank's handshake.
	turnedAwayAt time.Time
	// nodes are the records by which the shards are dealt, since changedAt.
	nodes     []round.Node
	changedAt time.Time
	// moves is how often speeds have been recorded in round.
	round round.Number
	moves int
}

// history is what a Judge remembers of one node.
type history struct {
	suspected, onTrial, foundSlow bool
	// starvedAt is when it last said that it is starved, while this node was not.
	starvedAt time.Time
	// heardAt is when another node last said that it finds this one slow.
	heardAt time.Time
	// rest is the length of the pause that ends at restUntil.
	rest      time.Duration
	restUntil time.Time
	// markedAt is when the ledger was last seen to call it slow.
	markedAt     time.Time
	wasMarked    bool
	passesNeeded int
}

// New returns a judge, which only collects suspicions until Run is called.
func New(c Config) *Judge {
	j := &Judge{Config: c, wake: clock.NewSignal(), uneven: clock.NewSignal(), histories: map[round.NodeName]*history{}}
	others := func() int {
		state, _ := c.View.Head()
		return len(state.Nodes) - 1
	}
	j.Pace = peers.NewPace(c.Self, others, j.Suspect)
	j.Pace.Sent = c.Meter.Sent
	return j
}

func (j *Judge) edit(name round.NodeName, change func(*history)) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.histories[name] == nil {
		j.histories[name] = &history{}
	}
	change(j.histories[name])
}

func (j *Judge) historyOf(name round.NodeName) (copied history) {
	j.edit(name, func(h *history) { copied = *h })
	return copied
}

// Suspect notes that a call to a node is late.
func (j *Judge) Suspect(name round.NodeName) {
	j.edit(name, func(h *history) {
		if !h.onTrial && !time.Now().Before(h.restUntil) {
			h.suspected = true
			j.wake.Raise()
		}
	})
}

// Hear takes in a neighbour's health. This node then tries those that the neighbour finds slow.
func (j *Judge) Hear(from round.NodeName, health *api.Health) {
	if j.Naps.isFarPrompterThan(health.Starvation) {
		j.edit(from, func(h *history) { h.starvedAt = time.Now() })
		j.wake.Raise()
	}
	j.compare(health.Load)
	state, _ := j.View.Head()
	for _, name := range health.FindsSlow {
		if _, known := state.Node(name); known {
			j.edit(name, func(h *history) { h.heardAt = time.Now() })
			j.Suspect(name)
		}
	}
}

// Findings names the nodes that have just failed this node's trials.
func (j *Judge) Findings() (names []round.NodeName) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for name, h := range j.histories {
		if h.foundSlow {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Run tries suspects, and slow nodes that may have recovered, until ctx ends.
func (j *Judge) Run(ctx context.Context) {
	var trials sync.WaitGroup
	defer trials.Wait()
	trials.Go(func() { j.keepSharesEven(ctx) })
	trials.Go(func() { j.rehearse(ctx) })
	for ctx.Err() == nil {
		state, changed := j.View.Head()
		j.isSettled(state) // so that it notes when a change came
		j.markStarved(ctx, state)
		for _, node := range state.Nodes {
			j.edit(node.Name, func(h *history) {
				h.noteMark(node.Slow)
				wanted, hold := h.suspected, j.investigate
				h.suspected = false
				if node.Slow {
					wanted, hold = j.isGuardian(state, node), j.awaitRecovery
				}
				if wanted && !h.onTrial && !node.Down && node.Name != j.Self {
					h.onTrial = true
					trials.Go(func() {
						hold(ctx, node)
						j.edit(node.Name, (*history).endTrials)
						j.wake.Raise()
					})
				}
			})
		}
		clock.Await(ctx, changed, j.wake, timing.Idle)
	}
}

// markStarved marks them in one step, so that the work of one does not first move to another.
func (j *Judge) markStarved(ctx context.Context, state *rules.State) {
	starved := slices.DeleteFunc(slices.Clone(state.Nodes), func(n round.Node) bool {
		return n.Slow || !j.historyOf(n.Name).isStarved()
	})
	if len(starved) == 0 {
		return
	}
	// If the ledger cannot be reached, the next probes lead here again.
	change, _ := j.View.Update(ctx, func(s *rules.State) (*rules.Change, error) { return s.MarkStarved(starved), nil })
	if change == nil {
		return
	}
	for _, node := range starved {
		if now, _ := change.Head.Node(node.Name); now.Slow {
			j.Log.Warn("marked a node that is starved of processor time", "other", node.Name, "slow", true)
		}
	}
}

func (h history) isStarved() bool { return time.Since(h.starvedAt) < hearsayLasts }

func (h *history) noteMark(slow bool) {
	if slow && !h.wasMarked {
		h.passesNeeded = min(2*h.passesNeeded, mostPasses)
		if time.Since(h.markedAt) > relapseWithin {
			h.passesNeeded = firstPasses
		}
	}
	if slow || h.wasMarked {
		h.markedAt, h.rest, h.restUntil = time.Now(), 0, time.Time{}
	}
	h.wasMarked = slow
}

func (h *history) endTrials() {
	h.rest = min(2*h.rest, longestRest)
	if time.Since(h.restUntil) > longestRest {
		h.rest = firstRest
	}
	h.onTrial, h.foundSlow, h.restUntil = false, false, time.Now().Add(h.rest)
}

// isStill reports whether the ledger's record of a node is as it was in what matters here.
func (j *Judge) isStill(node round.Node) bool {
	state, _ := j.View.Head()
	now, known := state.Node(node.Name)
	return known && !now.Down && now.Slow == node.Slow && now.Incarnation == node.Incarnation
}

// investigate tries a suspect until it passes or is marked.
func (j *Judge) investigate(ctx context.Context, node round.Node) {
	for failures := 1; failures <= maxFailures && j.isStill(node); failures++ {
		if j.isCrowded(node.Name) || !j.mayBeSlow(ctx, node) {
			return
		}
		mark := whenSuspected
		if state, _ := j.View.Head(); state.IsBehind(node.Name) {
			mark = whenBehind
		}
		if j.try(ctx, node, mark) != failed {
			j.Pace.Waste(mark.bytes())
			return
		}
		j.edit(node.Name, func(h *history) { h.foundSlow = true })
		if failures >= failuresToMark && time.Since(j.historyOf(node.Name).heardAt) < hearsayLasts {
			j.mark(ctx, node, true)
		}
		clock.Sleep(ctx, timing.Retry)
	}
}

// isGuardian reports whether this node is the one to try a slow node again: the next that takes work.
func (j *Judge) isGuardian(state *rules.State, slow round.Node) bool {
	i := slices.IndexFunc(state.Nodes, func(n round.Node) bool { return n.Name == slow.Name })
	others := slices.Concat(state.Nodes[i+1:], state.Nodes[:i])
	next := slices.IndexFunc(others, round.Node.TakesWork)
	return next >= 0 && others[next].Name == j.Self
}

// awaitRecovery tries a slow node now and then, and clears it once it keeps passing.
func (j *Judge) awaitRecovery(ctx context.Context, node round.Node) {
	for passes := 0; clock.Sleep(ctx, retrialEvery) && j.isStill(node); {
		if state, _ := j.View.Head(); !j.isGuardian(state, node) {
			return
		}
		if j.isCrowded(node.Name) {
			continue
		}
		passes++
		if j.historyOf(node.Name).isStarved() || j.try(ctx, node, whenMarked) != passed {
			passes = 0
		}
		if passes >= j.historyOf(node.Name).passesNeeded {
			j.mark(ctx, node, false)
			return
		}
	}
}

func (j *Judge) mark(ctx context.Context, node round.Node, slow bool) {
	// If the ledger cannot be reached, later trials lead here again.
	change, _ := j.View.Update(ctx, func(s *rules.State) (*rules.Change, error) {
		return s.MarkSlow(node.Name, node.Incarnation, slow), nil
	})
	if change != nil {
		j.Log.Warn("marked a node", "other", node.Name, "slow", slow)
	}
}
