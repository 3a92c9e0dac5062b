package fold

import (
	"context"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/custody"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// exposure has, for each group, the receipts that are short of their third disk. The oldest come first.
type exposure map[round.GroupID][]arrival

// arrival says when a group had so many receipts.
type arrival struct {
	receipts int
	at       time.Time
}

// followExposure keeps the exposure up to date. It waits for no disk, since it matters most when that is slow.
func (s *Service) followExposure(ctx context.Context) {
	for last := (exposure{}); ctx.Err() == nil; {
		state, changed := s.View.State()
		now, pause := exposure{}, timing.Idle
		for id, safe := range s.safeReceipts(state) {
			arrivals := slices.DeleteFunc(slices.Clone(last[id]), func(a arrival) bool { return a.receipts <= safe })
			receipts, _ := state.ReceiptsOf(id)
			isNoted := len(arrivals) > 0 && arrivals[len(arrivals)-1].receipts >= len(receipts)
			if safe < len(receipts) && !isNoted {
				arrivals = append(arrivals, arrival{len(receipts), time.Now()})
			}
			if len(arrivals) > 0 {
				now[id], pause = arrivals, 0 // A piece that arrives is no change of the view.
			}
		}
		s.exposure.Store(&now)
		last = now
		clock.Sleep(ctx, timing.SlowRetry/2)
		clock.Await(ctx, changed, nil, pause)
	}
}

// safeReceipts counts, for each of this node's groups, the first receipts of which this disk has its part.
// Each replica answers for itself, but for one that is marked down and has yet to be replaced.
func (s *Service) safeReceipts(state *rules.State) map[round.GroupID]int {
	isDown := func(name round.NodeName) bool { node, _ := state.Node(name); return node.Down }
	safe := map[round.GroupID]int{}
	for _, t := range s.tasks(state) {
		if t.isResult {
			continue
		}
		if _, isBegun := safe[t.GroupID]; !isBegun {
			receipts, _ := state.ReceiptsOf(t.GroupID)
			safe[t.GroupID] = len(receipts)
		}
		replicas := state.Rounds[t.Round].ReplicasOf(t.GroupShard)
		if !custody.Of(custody.OnThree, slices.DeleteFunc(replicas[:], isDown)...).AreSafe() {
			safe[t.GroupID] = 0
		}
		safe[t.GroupID] = min(s.Files.HeldPrefix(state, t.GroupShard), safe[t.GroupID])
	}
	return safe
}

// OnTwoDisks is for how long this node has known of a receipt that is short of its third disk.
func (s *Service) OnTwoDisks() (age time.Duration) {
	if groups := s.exposure.Load(); groups != nil {
		for _, arrivals := range *groups {
			age = max(age, time.Since(arrivals[0].at))
		}
	}
	return age
}
