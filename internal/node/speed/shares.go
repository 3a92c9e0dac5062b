package speed

import (
	"context"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/host"
	"github.com/sealedsum/sealedsum/internal/node/peers"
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
	busyFrom, roomyBelow = 0.7, 0.8
	// settleTime follows a move, until the loads no longer show the time before it.
	settleTime = host.LoadSpan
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
		if j.isSettled(state) && !j.survey(ctx, state) {
			clock.Sleep(ctx, time.Duration(len(state.Nodes))*restPerNode)
		}
	}
}

// isSettled reports whether the nodes' records have been the same for settleTime, as far as this node has seen.
func (j *Judge) isSettled(state *rules.State) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	if !haveSameShares(j.nodes, state.Nodes) {
		if j.nodes != nil {
			j.changedAt = time.Now()
		}
		j.nodes = state.Nodes
	}
	return time.Since(j.changedAt) >= settleTime
}

func haveSameShares(a, b []round.Node) bool {
	return slices.EqualFunc(a, b, func(x, y round.Node) bool {
		return x.Speed == y.Speed && x.TakesWork() == y.TakesWork()
	})
}

// survey reports whether it has changed anything.
func (j *Judge) survey(ctx context.Context, state *rules.State) bool {
	working := slices.DeleteFunc(slices.Clone(state.Nodes), func(n round.Node) bool { return !n.TakesWork() })
	speeds, loads := map[round.NodeName]float64{}, map[round.NodeName]api.Load{}
	own, hasRoom := j.Meter.Load(), false
	for i, health := range peers.Survey(ctx, working, timing.ProbeTimeout, j.Peers.Health) {
		hasRoom = hasRoom || health != nil && isUneven(own, health.Load)
		if health != nil && health.Load != nil {
			speeds[working[i].Name], loads[working[i].Name] = health.Load.Speed(), *health.Load
		}
	}
	if !hasRoom {
		return false
	}
	// If the ledger cannot be reached, the next probes lead here again.
	change, _ := j.View.Update(ctx, func(s *rules.State) (*rules.Change, error) {
		if !haveSameShares(s.Nodes, state.Nodes) {
			return nil, nil // Another node was quicker.
		}
		return s.NoteSpeeds(speeds), nil
	})
	if change != nil {
		j.Log.Info("recorded the nodes' speeds", "moved", len(change.Rounds) > 0, "loads", loads)
	}
	return change != nil
}
