package speed

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/host"
	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// To move a shard within a round costs the pieces that are under way. So the founders of a cluster with heavy rounds
// time their processors before the first (journal/shares-by-speed.md).
const (
	// rehearseAfter lets the last of them finish its start.
	rehearseAfter, rehearseFor = time.Second / 2, 300 * time.Millisecond
	// The second best of so many attempts counts, since other work may slow one, and a quota may let one burst through.
	// They come at random times, because the nodes may share a machine.
	attempts, longestPause = 5, 2 * rehearseFor
	// So short a measure is believed only if the quickest and the slowest differ by this factor.
	rehearsedFactor = 1.5
	// The first node asks the others so often for their results.
	rehearsalSurveys = 24
)

// Rehearsal is what this node has measured in that way, or 0.
func (j *Judge) Rehearsal() int64 { return j.rehearsal.Load() }

func (j *Judge) rehearse(ctx context.Context) {
	if j.Meter == nil {
		return
	}
	state, changed := j.View.Head()
	for ctx.Err() == nil && !haveAllJoined(state) {
		clock.Await(ctx, changed, nil, timing.Idle)
		state, changed = j.View.Head()
	}
	if !isNew(state) || !state.IsHeavy() || !clock.Sleep(ctx, rehearseAfter) {
		return
	}
	results := make([]int64, attempts)
	for i := 0; i < attempts && clock.Sleep(ctx, rand.N(longestPause)); i++ {
		results[i] = host.Rehearse(rehearseFor)
	}
	slices.Sort(results)
	j.rehearsal.Store(results[attempts-2])
	for i := 0; i < rehearsalSurveys && clock.Sleep(ctx, timing.Retry) && !j.compareRehearsals(ctx); i++ {
	}
}

func haveAllJoined(s *rules.State) bool {
	return len(s.Nodes) > 0 && !slices.ContainsFunc(workingIn(s), func(n round.Node) bool { return n.Incarnation == 0 })
}

// isNew is false once a round has published, a node has restarted, or speeds are known from real work.
func isNew(s *rules.State) bool {
	isOld := func(n round.Node) bool { return n.Incarnation > 1 || n.Speed != 0 }
	return s.Latest == 0 && !slices.ContainsFunc(s.Nodes, isOld)
}

// compareRehearsals returns false while it lacks some node's result.
func (j *Judge) compareRehearsals(ctx context.Context) (isDone bool) {
	state, _ := j.View.Head()
	working := workingIn(state)
	if len(working) == 0 || working[0].Name != j.Self || !isNew(state) {
		return true
	}
	speeds := map[round.NodeName]float64{}
	for i, health := range peers.Survey(ctx, working, timing.ProbeTimeout, j.Peers.Health) {
		if health == nil || health.Rehearsal <= 0 {
			return false
		}
		speeds[working[i].Name] = float64(health.Rehearsal)
	}
	if all := slices.Collect(maps.Values(speeds)); slices.Max(all) >= rehearsedFactor*slices.Min(all) {
		j.record(ctx, state, speeds, "rehearsed", speeds)
	}
	return true
}
