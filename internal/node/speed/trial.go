package speed

import (
	"context"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// A node is compared with the middle one of so many others.
	references = 3
	// If they take longer than this, the whole cluster or this node is in trouble, and nobody is judged.
	referenceTimeout = 2 * time.Second
)

// passMark is what a node must do to pass a trial. It must take no longer than least,
// or than factor times what the others take, and it must do so several times running.
// The round trips to it do not count.
type passMark struct {
	paddingBytes, times int
	least, factor       time.Duration
}

var (
	// A suspect is sent little, because what is sent stays queued for its link after the trial has ended.
	// journal/slow-nodes.md has the runs with these marks.
	whenSuspected = passMark{paddingBytes: api.TrialBytes / 8, times: 1, least: 500 * time.Millisecond, factor: 4}
	// A node whose group is behind is known to delay banks, so it is only compared with the others.
	// One that is short of processor time often does a single trial in half a second (journal/groups-behind.md).
	whenBehind = passMark{paddingBytes: api.TrialBytes / 8, times: 1, least: 50 * time.Millisecond, factor: 4}
	// A marked node has no work, so it must do better to be cleared than to have stayed.
	// A disk or a link that is held to a rate may also let one short burst through.
	whenMarked = passMark{paddingBytes: api.TrialBytes, times: 4, least: 250 * time.Millisecond, factor: 2}
)

// bytes is about what one trial moves.
func (m passMark) bytes() int { return (references + m.times) * (m.paddingBytes + api.TrialBytes) }

type verdict int

const (
	undecided verdict = iota
	passed
	failed
)

// mayBeSlow tells a slow node from one that has stopped, which package control deals with, and from one that keeps up.
func (j *Judge) mayBeSlow(ctx context.Context, node round.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, 4*time.Second)
	defer cancel()
	health, err := j.Peers.Health(ctx, node)
	return err == nil && !keepsUp(health.Load, j.Meter.Load())
}

// keepsUp reports whether a node stores many bytes, and half as many as a busy one. A trial would only time its
// queue, and the others have no room for its work. It may still get a smaller share.
func keepsUp(its, own *api.Load) bool {
	const busy, manyBytesPerSecond = 0.7, 20e6
	return its != nil && own != nil && own.Busy() >= busy &&
		its.BytesPerSecond >= max(own.BytesPerSecond/2, manyBytesPerSecond)
}

// Failing holds one trial of each of some nodes at once, and returns those that fail. They are then suspects.
func (j *Judge) Failing(ctx context.Context, nodes []round.Node) (slow []round.Node) {
	try := func(ctx context.Context, node round.Node) (bool, error) {
		return node.Name != j.Self && !j.isCrowded(node.Name) && j.try(ctx, node, whenSuspected) == failed, nil
	}
	for answer := range peers.All(ctx, nodes, try) {
		if answer.Value {
			slow = append(slow, nodes[answer.Index])
			j.Suspect(nodes[answer.Index].Name)
		}
	}
	return slow
}

// try holds one trial.
func (j *Judge) try(ctx context.Context, node round.Node, mark passMark) verdict {
	usual, known := j.timeOthers(ctx, node.Name, mark.paddingBytes)
	if !known {
		return undecided
	}
	if (node.Quiet || node.Slow) && j.isPlainlySlow(ctx, node, usual) {
		return failed
	}
	for range mark.times {
		limited, cancel := context.WithTimeout(ctx, max(mark.least, mark.factor*usual)+j.Pace.Distance(node.Name))
		err := j.Peers.Trial(limited, node, mark.paddingBytes)
		timedOut := limited.Err() != nil && ctx.Err() == nil
		cancel()
		if err != nil && timedOut {
			return failed
		} else if err != nil {
			return undecided
		}
	}
	return passed
}

// echoer is Peers that can time a link with a few bytes.
type echoer interface {
	Echo(ctx context.Context, of round.Node, bytes int) error
	// RoundTrip is the network's own delay to the farthest node.
	RoundTrip() time.Duration
}

// isPlainlySlow spares a marked node's link the whole trial, which would fill it while signers wait for that
// node's word. It is true if no small echo is much quicker than the others' whole trial.
func (j *Judge) isPlainlySlow(ctx context.Context, node round.Node, usual time.Duration) bool {
	const tries, bytes = 3, 24 << 10
	e, canEcho := j.Peers.(echoer)
	if !canEcho {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, referenceTimeout)
	defer cancel()
	for range tries {
		began := time.Now()
		if err := e.Echo(ctx, node, bytes); err != nil {
			return ctx.Err() == context.DeadlineExceeded
		}
		if time.Since(began) < max(timing.QuickRetry, usual/4)+2*e.RoundTrip() {
			return false
		}
	}
	return true
}

// timeOthers returns how long it takes until most of a few other nodes have done a trial's work.
func (j *Judge) timeOthers(ctx context.Context, except round.NodeName, paddingBytes int) (_ time.Duration, known bool) {
	others, began := j.chooseOthers(except), time.Now()
	var distance time.Duration
	for _, other := range others {
		distance = max(distance, j.Pace.Distance(other.Name))
	}
	ctx, cancel := context.WithTimeout(ctx, referenceTimeout+distance)
	defer cancel()
	trial := func(ctx context.Context, other round.Node) (struct{}, error) {
		return struct{}{}, j.Peers.Trial(ctx, other, paddingBytes)
	}
	done := 0
	for answer := range peers.All(ctx, others, trial) {
		if answer.Err == nil {
			done++
		}
		if 2*done >= len(others) {
			j.noteCrowded(false)
			return time.Since(began), true
		}
	}
	j.noteCrowded(ctx.Err() != nil)
	return 0, false
}

// isCrowded reports whether a trial of a node would find nothing, and only add to the load.
func (j *Judge) isCrowded(name round.NodeName) bool {
	// The trials of a node that is slow itself would fill the link that signers need for its word.
	state, _ := j.View.Head()
	if me, _ := state.Node(j.Self); me.Slow || me.Quiet {
		return true
	}
	if j.Pace.MostAreLate() || j.Pace.AtBest(api.TrialBytes) > referenceTimeout+j.Pace.Distance(name) {
		return true
	}
	_, lag, _, _ := j.Naps.read()
	j.mu.Lock()
	defer j.mu.Unlock()
	return time.Now().Before(j.recessUntil) || lag >= starvedLag && time.Since(j.turnedAwayAt) < firstRecess
}

// NoteCrowd is for a node that has just turned a bank away. If it is starved too, trials would take the banks' time.
func (j *Judge) NoteCrowd() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.turnedAwayAt = time.Now()
}

func (j *Judge) noteCrowded(is bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if !is {
		j.recess, j.recessUntil = 0, time.Time{}
	} else if !time.Now().Before(j.recessUntil) {
		j.recess = min(max(2*j.recess, firstRecess), longestRecess)
		j.recessUntil = time.Now().Add(j.recess)
	}
}

// chooseOthers picks different nodes each time, and different ones than other judges do.
func (j *Judge) chooseOthers(except round.NodeName) []round.Node {
	state, _ := j.View.Head()
	others := slices.DeleteFunc(slices.Clone(state.Nodes), func(n round.Node) bool {
		return !n.TakesWork() || n.Name == except || n.Name == j.Self
	})
	if state.IsBehind(except) {
		others = slices.DeleteFunc(others, func(n round.Node) bool { return state.IsBehind(n.Name) })
	}
	if len(others) <= references {
		return others
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.turn++
	first := j.turn + int(round.HashOf([]byte(j.Self))[0])
	chosen := make([]round.Node, references)
	for i := range chosen {
		chosen[i] = others[(first+i*len(others)/references)%len(others)]
	}
	return chosen
}
