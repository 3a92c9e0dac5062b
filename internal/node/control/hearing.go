package control

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// Busy is not dead. Any word from a node, in any call, counts as life, and a node waits longer for one
// while answers have lately been slow. journal/stand-ins.md has the runs behind these numbers.
const (
	// pingEvery is how long a node may say nothing before it is pinged.
	pingEvery = 100 * time.Millisecond
	// It then has leastPatience for a word, and lagFactor times what the slowest answer has lately taken.
	leastPatience, lagFactor = 200 * time.Millisecond, 3
	// It also has the time in which a spare would get its sums, at so many bytes a second.
	movedPerSecond = 100_000_000
	// mostPatience outlasts the queue of a full link, and ends a probe before the node would seem to have been paused.
	mostPatience = 3 * time.Second
	// A node at which crowdOfBanks wait counts as one that has taken crowdLag to answer. It may stall before any answer
	// has shown that, and the others have no room for its work.
	crowdOfBanks, crowdLag = 8, 500 * time.Millisecond
	// lagHalfLife is how soon a slow answer is forgotten.
	lagHalfLife = 5 * time.Second
	// diskStall is how long a disk may finish no write before other nodes, whose own disks work, take over.
	diskStall = 2 * timing.DiskSync
)

// Listener is Peers that can tell a silent node from a slow one. Without that, every call gets timing.ProbeTimeout.
type Listener interface {
	// AwaitWord is as in package transport.
	AwaitWord(ctx context.Context, of round.Node, since time.Time) bool
	// RoundTrip is the network's own delay to the farthest node.
	RoundTrip() time.Duration
	// Echo sends a node some bytes, and has it send as many back.
	Echo(ctx context.Context, of round.Node, bytes int) error
}

var errSilent, errBusy = errors.New("it is silent"), errors.New("it is too busy to answer")

// lags has the longest that each working node has lately taken to answer. This node's own is by how much it overslept.
type lags struct {
	mu sync.Mutex
	of map[round.NodeName]lag
}

type lag struct {
	took time.Duration
	at   time.Time
}

func (l lag) left() time.Duration { return l.took >> (time.Since(l.at) / lagHalfLife) }

func (l *lags) note(name round.NodeName, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if took > l.of[name].left() {
		l.of[name] = lag{took, time.Now()}
	}
}

func (l *lags) slowest(except []round.NodeName) (slowest time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.of, func(_ round.NodeName, lag lag) bool { return lag.left() < time.Millisecond })
	for name, lag := range l.of {
		if !slices.Contains(except, name) {
			slowest = max(slowest, lag.left())
		}
	}
	return slowest
}

// patience is how long a node that has been pinged may stay silent. The more a wrong guess would move, the longer it is.
// The answers of some nodes can be left out of it.
func (c *Controller) patience(except ...round.NodeName) time.Duration {
	slowest := c.lags.slowest(except)
	if l, canListen := c.Peers.(Listener); canListen {
		slowest = max(slowest, l.RoundTrip())
	}
	patience := leastPatience + lagFactor*slowest
	if state, _ := c.View.Head(); state.Rounds[state.Newest] != nil {
		patience += c.timeToMove(state.Rounds[state.Newest])
	}
	return min(patience, mostPatience)
}

// timeToMove is how long a spare would take to get a node's sums of a round.
func (c *Controller) timeToMove(r *round.Round) time.Duration {
	return time.Duration(c.Blobs.SumBytesPerNode(r)) * (time.Second / movedPerSecond)
}

// isHeard reports whether a node says anything within so many quarters of that.
func (c *Controller) isHeard(ctx context.Context, l Listener, node round.Node, quarters int) bool {
	began := time.Now()
	for range quarters { // If this process is held up, that uses up one of them, however long it lasts.
		patience := c.patience()
		due := time.Now().Add(patience / 4)
		quarter, cancel := context.WithDeadline(ctx, due)
		isHeard, isRefused := l.AwaitWord(quarter, node, began.Add(-pingEvery/2)), quarter.Err() == nil
		cancel()
		c.lags.note(c.self, min(time.Since(due), patience))
		if isHeard && !node.IsShunned() {
			c.lags.note(node.Name, min(time.Since(began), patience))
		}
		if isHeard || isRefused {
			return isHeard
		}
	}
	return false
}

// unlessSilent makes a call that ends with errSilent as soon as its node is. One that is only busy has until a timeout.
func unlessSilent[T any](c *Controller, timeout time.Duration, call peers.Call[T]) peers.Call[T] {
	l, canListen := c.Peers.(Listener)
	return func(ctx context.Context, node round.Node) (T, error) {
		calling, end := context.WithTimeout(ctx, timeout)
		defer end()
		if !canListen || node.Name == c.self {
			return call(calling, node)
		}
		wasSilent := make(chan bool, 1)
		go func() {
			isSilent := false
			for !isSilent && clock.Sleep(calling, pingEvery/2) {
				isSilent = !c.isHeard(ctx, l, node, 4)
			}
			end()
			wasSilent <- isSilent
		}()
		value, err := call(calling, node)
		isLate := calling.Err() != nil || errors.Is(err, transport.ErrStopped)
		if end(); err != nil && <-wasSilent {
			err = errSilent
		} else if err != nil && isLate {
			err = errBusy
		}
		return value, err
	}
}

// examine asks some nodes how they are. One that does not say gets no health.
func (c *Controller) examine(ctx context.Context, nodes []round.Node) ([]api.Finding, []*api.Health) {
	findings, healths := make([]api.Finding, len(nodes)), make([]*api.Health, len(nodes))
	for answer := range peers.All(ctx, nodes, unlessSilent(c, timing.ProbeTimeout, c.Peers.Health)) {
		if answer.Err != nil {
			findings[answer.Index] = api.Finding{IsAway: answer.Err != errBusy, IsUnfit: true, Why: answer.Err.Error()}
			continue
		}
		h := answer.Value
		c.noteQueue(nodes[answer.Index].Name, h.Queue)
		f := api.Finding{IsUnfit: h.Problem != "", IsFull: h.IsFull, Why: h.Problem}
		f.IsAway = f.IsUnfit && !strings.HasPrefix(h.Problem, outOfTouchProblem)
		if h.DiskSilence > diskStall && c.Blobs.Silence() < diskStall/4 { // Nodes may share their storage.
			f.IsAway, f.Why = true, cmp.Or(f.Why, "its disk has stalled")
		}
		findings[answer.Index], healths[answer.Index] = f, h
	}
	return findings, healths
}

// noteQueue passes over a small round, whose banks all come at once and are soon through.
func (c *Controller) noteQueue(at round.NodeName, queue *api.Queue) {
	state, _ := c.View.Head()
	if r := state.Current(); r != nil && queue != nil && queue.Waiting >= crowdOfBanks && !r.IsSmall() {
		c.lags.note(at, crowdLag)
	}
}

// listenToNeighbours calls a jury at the first sign that a neighbour has stopped or is slow, unless all is idle.
func (c *Controller) listenToNeighbours(ctx context.Context) {
	l, canListen := c.Peers.(Listener)
	var wg sync.WaitGroup
	var listening sync.Map
	var watched []round.Node
	var absent []round.NodeName
	var asOf int64
	var me round.Node
	for canListen && c.View.Ledger.Activity().Sleep(ctx, pingEvery, timing.Idle) {
		if state, _ := c.View.Head(); state.HeadRevision != asOf {
			watched, asOf = c.watched(state), state.HeadRevision
			me, _ = state.Node(c.self)
			if now := namesOfAbsent(state, nil, nil); !slices.Equal(now, absent) {
				absent = now
				c.callRoll() // One that is no juror has yet to.
			}
		}
		for _, node := range watched {
			if !mayBecomeQuiet(node) || me.Quiet { // Others watch for one that sits out.
				continue
			}
			if _, isUnderWay := listening.LoadOrStore(node.Name, true); isUnderWay {
				continue
			}
			wg.Go(func() {
				defer listening.Delete(node.Name)
				// A silent witness's time counts from the first question, which must not wait for all the patience.
				began, roll := time.Now(), time.AfterFunc(leastPatience/2+2*l.RoundTrip(), c.Witness.CallRollAtAll)
				isInDoubt := !c.isHeard(ctx, l, node, 2) || c.isWorthATrial(l, node, time.Since(began))
				if roll.Stop() && isInDoubt {
					c.Witness.CallRollAtAll()
				}
				if isInDoubt && !c.setAside(ctx, c.askJury(ctx, node), false) {
					clock.Sleep(ctx, timing.Retry)
				}
			})
		}
	}
	wg.Wait()
}
