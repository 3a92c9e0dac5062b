package speed

import (
	"context"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/host"
	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A node that is busy, and busier than a neighbour, asks all the nodes for their loads. It records the speeds
// that follow from those, and the same transaction deals the shards again. A cluster that is quiet or
// evenly loaded pays nothing for this (journal/shares-by-speed.md).
const (
	// Below busyFrom no queue forms. A neighbour has room if it is less than roomyBelow times as busy.
	busyFrom, roomyBelow = 0.8, 0.8
	// settleTime follows a move, until the loads no longer show the time before it.
	// The new replicas must fetch the pieces of the uploads under way, so later moves in one round are further apart.
	settleTime, laterSettleTime = host.LoadSpan, 3 * host.LoadSpan
	// A node that knows no load once another has for so long has next to no work.
	allKnowWithin = 6 * time.Second
	// A survey that changes nothing is repeated after restPerNode for each node, which bounds the calls to any one.
	restPerNode = time.Second / 4
)

// NoteCopy is told how long a copy of some pieces took to arrive from another node.
func (j *Judge) NoteCopy(from round.NodeName, bytes int64, took time.Duration) {
	j.Meter.Arrived(bytes, took-j.Pace.Distance(from))
}

// compare is told a neighbour's load, which is nil if it has next to no work.
func (j *Judge) compare(other *api.Load) {
	if isUneven(j.Meter.Load(), other) {
		j.uneven.Raise()
	}
}

func isUneven(own, other *api.Load) bool {
	return own != nil && own.Busy() >= busyFrom && (other == nil || other.Busy() < roomyBelow*own.Busy())
}

// keepSharesEven runs until ctx ends.
func (j *Judge) keepSharesEven(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-j.uneven:
		}
		state, _ := j.View.Head()
		isIdle, isSettled := hasIdleNode(state), j.isSettled(state) && takesUploads(state)
		hasChanged := isIdle && j.shareOut(ctx) || isSettled && j.survey(ctx, state)
		if (isIdle || isSettled) && !hasChanged {
			clock.Sleep(ctx, time.Duration(len(state.Nodes))*restPerNode)
		}
	}
}

// takesUploads is false from a round's close until the next opens. The nodes' time then goes to sums and downloads.
func takesUploads(s *rules.State) bool {
	r := s.Current()
	return r != nil && r.Phase == round.Open && !r.IsClosing
}

// hasIdleNode reports whether a node has come back, and has no part in the open round.
func hasIdleNode(s *rules.State) bool {
	r := s.Current()
	return r != nil && r.Phase == round.Open && slices.ContainsFunc(r.Former, func(name round.NodeName) bool {
		node, isKnown := s.Node(name)
		return isKnown && node.TakesWork() && len(r.GroupsOf(name)) == 0
	})
}

// shareOut gives it one by the speeds that are known, and reports whether it has.
func (j *Judge) shareOut(ctx context.Context) bool {
	// If the ledger cannot be reached, the next probes lead here again.
	change, _ := j.View.Update(ctx, func(s *rules.State) (*rules.Change, error) { return s.ShareOut(), nil })
	if change != nil {
		j.Log.Info("gave a share of the round to a node that has come back")
	}
	return change != nil
}

// isSettled reports whether the nodes' records have been the same for long enough, as far as this node has seen.
func (j *Judge) isSettled(state *rules.State) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	if state.Newest != j.round {
		j.round, j.moves = state.Newest, 0
	}
	if !haveSameShares(j.nodes, state.Nodes) {
		if j.nodes != nil {
			j.changedAt = time.Now()
			if !slices.EqualFunc(j.nodes, state.Nodes, func(x, y round.Node) bool { return x.Speed == y.Speed }) {
				j.moves++
			}
		}
		j.nodes = state.Nodes
	}
	if j.moves > 1 {
		return time.Since(j.changedAt) >= laterSettleTime
	}
	return time.Since(j.changedAt) >= settleTime
}

func haveSameShares(a, b []round.Node) bool {
	return slices.EqualFunc(a, b, func(x, y round.Node) bool {
		return x.Speed == y.Speed && x.TakesWork() == y.TakesWork()
	})
}

func workingIn(s *rules.State) []round.Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(n round.Node) bool { return !n.TakesWork() })
}

// survey reports whether it has changed anything.
func (j *Judge) survey(ctx context.Context, state *rules.State) bool {
	working := workingIn(state)
	speeds, loads := map[round.NodeName]float64{}, map[round.NodeName]api.Load{}
	own, hasRoom := j.Meter.Load(), false
	for i, health := range peers.Survey(ctx, working, timing.ProbeTimeout, j.Peers.Health) {
		hasRoom = hasRoom || health != nil && isUneven(own, health.Load)
		if health != nil && health.Load != nil {
			name := working[i].Name
			speeds[name], loads[name] = health.Load.Speed()*place.WorkForPieces(state.Current(), name), *health.Load
		}
	}
	// The slowest nodes are the last to know their loads, and it is they that need a smaller share.
	if !hasRoom || len(speeds) < len(working) && own.Seconds < allKnowWithin.Seconds() {
		return false
	}
	return j.record(ctx, state, speeds, "loads", loads)
}

// record reports whether some speeds, measured while the view was state, have changed anything.
func (j *Judge) record(ctx context.Context, state *rules.State, speeds map[round.NodeName]float64, why ...any) bool {
	// If the ledger cannot be reached, the next probes lead here again.
	change, _ := j.View.Update(ctx, func(s *rules.State) (*rules.Change, error) {
		if !haveSameShares(s.Nodes, state.Nodes) {
			return nil, nil // Another node was quicker.
		}
		return s.NoteSpeeds(speeds), nil
	})
	if change != nil {
		j.Log.With(why...).Info("recorded the nodes' speeds", "moved", len(change.Rounds) > 0)
	}
	return change != nil
}
