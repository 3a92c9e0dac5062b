package fold

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// exposure follows receipts from the ledger to their third disk, and times each stage of that way.
type exposure struct {
	mu     sync.Mutex
	groups map[round.GroupID]stages
	pace   checkpointPace
}

// checkpointPace is how checkpoints have lately gone.
type checkpointPace struct {
	// whole is the time from a checkpoint's mark to three disks, and copying that from its agreed sums.
	whole, copying time.Duration
	// copyTime is a moving average of Config.CopyTime, and trips is whole as a multiple of it.
	copyTime time.Duration
	trips    float64
	// wasLate is set only for a checkpoint of a few receipts. One of many is more likely late for the
	// load, which third copies would add to. It helps more to begin the next one sooner.
	wasLate bool
}

// stages has a group's receipts that are not yet in a sum on three disks: those in the ledger,
// those of which a sum is due, and those of which every shard has an agreed sum.
type stages struct {
	filed, due, agreed stage
	// lasting counts the receipts that are.
	lasting int
}

// stage says when so many of a group's receipts had come that far, the oldest first.
type stage []arrival

type arrival struct {
	receipts int
	at       time.Time
}

func (s stage) receipts() int {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].receipts
}

// ageAfter is how long ago the receipt after the first so many came, or 0 if it has not.
func (s stage) ageAfter(receipts int) time.Duration {
	if s = s.after(receipts); len(s) > 0 {
		return time.Since(s[0].at)
	}
	return 0
}

func (s stage) age() time.Duration { return s.ageAfter(0) }

func (s stage) after(receipts int) stage {
	for len(s) > 0 && s[0].receipts <= receipts {
		s = s[1:]
	}
	return s
}

// advance notes how many receipts have come, and forgets those that are on three disks.
func (s stage) advance(receipts, lasting int) stage {
	if s = s.after(lasting); receipts > max(s.receipts(), lasting) {
		return append(s, arrival{receipts, time.Now()})
	}
	return s
}

// finishes reports whether the stage's oldest receipts are among so many.
func (s stage) finishes(lasting int) bool { return len(s) > 0 && s[0].receipts <= lasting }

func (e *exposure) look() (map[round.GroupID]stages, checkpointPace) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.groups, e.pace
}

// followExposure keeps the exposure up to date. It waits for no disk, since it matters most when that is slow.
func (s *Service) followExposure(ctx context.Context) {
	before, _ := s.View.State()
	for ctx.Err() == nil {
		state, changed := s.View.State()
		s.noteExposure(before, state)
		before = state
		clock.Sleep(ctx, timing.Retry)
		clock.Await(ctx, changed, nil, timing.Idle)
	}
}

func (s *Service) noteExposure(before, state *rules.State) {
	last, pace := s.exposure.look()
	// A node that fails says nothing of the others' pace.
	isSameRun := func(a, b round.Node) bool { return a.Incarnation == b.Incarnation && a.TakesWork() == b.TakesWork() }
	if !slices.EqualFunc(before.Nodes, state.Nodes, isSameRun) {
		last, pace = nil, checkpointPace{trips: pace.trips}
	}
	if state.Latest != before.Latest {
		pace.fade() // A quick round may end between two looks.
	}
	if took := s.CopyTime(state); took > 0 {
		pace.copyTime += (took - pace.copyTime) / 8
	}
	groups, wasLate := map[round.GroupID]stages{}, pace.wasLate
	for id := range state.GroupsInView() {
		if !s.countsOnSums(state, id) {
			continue
		}
		receipts, _ := state.ReceiptsOf(id)
		due, _ := state.DueSum(id)
		g, isKnown := last[id]
		agreed := g.agreed.receipts()
		if !isKnown || urgencyOf(state) != urgencyOf(before) {
			agreed, g.lasting = summed(state, id, g.lasting)
		}
		pace.learn(g, len(receipts)-last[id].lasting)
		groups[id] = stages{
			filed: g.filed.advance(len(receipts), g.lasting), due: g.due.advance(due, g.lasting),
			agreed: g.agreed.advance(agreed, g.lasting), lasting: g.lasting,
		}
	}
	if pace.wasLate && !wasLate {
		s.Log.Info("sums are slow to reach three disks, so pieces get a third copy for now", "took", pace.whole)
	}
	s.exposure.mu.Lock()
	defer s.exposure.mu.Unlock()
	s.exposure.groups, s.exposure.pace = groups, pace
}

func (p *checkpointPace) fade() { p.whole, p.copying = p.whole*3/4, p.copying*3/4 }

// learn times the checkpoint that has just ended, if one has, while so many receipts were waiting.
func (p *checkpointPace) learn(g stages, waiting int) {
	if !g.due.finishes(g.lasting) {
		return
	}
	p.fade()
	p.whole = max(p.whole, g.due.age())
	if p.copyTime > 0 {
		p.trips = max(float64(p.whole)/float64(p.copyTime), leastTrips)
	}
	p.wasLate = g.due.age() > timelyCheckpoint && waiting <= checkpointPasses
	if g.agreed.finishes(g.lasting) {
		p.copying = max(p.copying, g.agreed.age())
	}
}

// countsOnSums reports whether a group's updates get to a third disk by their sums. A large round's are there
// already, and none can get there while some shard lacks a replica that works.
func (s *Service) countsOnSums(state *rules.State, id round.GroupID) bool {
	r := state.Rounds[id.Round]
	if r == nil || r.Phase == round.Retired || id.Group >= len(r.Groups) || !state.Follows(id.Group) ||
		s.Files.IsLarge(state, r) {
		return false
	}
	return !slices.ContainsFunc(state.Nodes, func(node round.Node) bool {
		return (!node.TakesWork() || s.View.IsInSilentZone(node)) &&
			slices.ContainsFunc(r.Groups[id.Group], func(replicas round.ReplicaSet) bool { return replicas.Has(node.Name) })
	})
}

// summed counts the receipts that every shard of a group has in an agreed sum, and in one on three disks.
// The first so many are known to be in both.
func summed(state *rules.State, group round.GroupID, known int) (agreed, lasting int) {
	receipts, _ := state.ReceiptsOf(group)
	r := state.Rounds[group.Round]
	agreed, lasting = len(receipts), len(receipts)
	for shard := 0; shard < r.Shards() && agreed > known; shard++ {
		id := round.GroupShard{GroupID: group, Shard: shard}
		sums := append(state.AgreedSums(id, known+1), record.PartialSum{Receipts: known})
		isLasting := func(sum record.PartialSum) bool { return sum.Receipts == known || state.IsLasting(id, sum) }
		agreed, lasting = min(agreed, sums[0].Receipts), min(lasting, sums[slices.IndexFunc(sums, isLasting)].Receipts)
	}
	return agreed, lasting
}

// OnTwoDisks is the age in the ledger of the oldest receipt that waits for a sum to take it to a third disk.
// It counts only the time since a node last failed or returned.
func (s *Service) OnTwoDisks() (age time.Duration) {
	groups, _ := s.exposure.look()
	for _, g := range groups {
		age = max(age, g.filed.age())
	}
	return age
}
