package copies

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// strikeAfter is how long a bank has to send again a piece that no node can give. Each piece that comes renews it.
	// The entries behind it wait for their receipts meanwhile, and a bank that is struck out may enter again.
	strikeAfter = 10 * time.Second
	// renewFor bounds those renewals.
	renewFor = 2 * time.Minute
	// checksAtOnce is how many entries the replicas are asked about side by side. Each answer takes answerWithin.
	checksAtOnce = 128
)

// lack is what a replica remembers of a pending entry that it cannot add up.
type lack struct {
	first, renewed time.Time
	// shards were lacking at the last look, and struckAt is when the round's count of strikes last changed.
	shards   []int
	strikes  int
	struckAt time.Time
}

// after returns the lack at the next look. A strike has the replicas begin again and forget what they lack,
// so fewer shards soon after one show no progress.
func (l lack) after(shards []int, strikes int, now time.Time) lack {
	if strikes != l.strikes && !l.first.IsZero() {
		l.struckAt = now
	}
	hasShrunk := len(shards) < len(l.shards) && now.Sub(l.struckAt) > strikeAfter
	if len(shards) > 0 && l.first.IsZero() {
		l.first, l.renewed = now, now
	} else if hasShrunk && now.Sub(l.first) < renewFor {
		l.renewed = now
	}
	l.shards, l.strikes = shards, strikes
	return l
}

// Run strikes out the pending entries whose pieces this node has long lacked, if no other has them.
func (s *Service) Run(ctx context.Context) {
	type entryID struct {
		bank     round.Bank
		revision int64
	}
	lacks := map[entryID]lack{}
	for clock.Sleep(ctx, timing.SlowRetry) {
		state, changed := s.View.State()
		pending, before := pendingOf(state), lacks
		lacks = map[entryID]lack{}
		isLost := make([]bool, len(pending))
		var checks errgroup.Group
		checks.SetLimit(checksAtOnce)
		for i, entry := range pending {
			id := entryID{entry.Bank, entry.Revision}
			l := before[id].after(s.Fold.Lacking(entry.Round, entry.Bank), len(state.Current().Struck), time.Now())
			lacks[id] = l
			if len(l.shards) > 0 && time.Since(l.renewed) >= strikeAfter {
				checks.Go(func() error { isLost[i] = s.isLost(ctx, entry, l); return nil })
			}
		}
		_ = checks.Wait() // none fails
		for i, entry := range pending {
			if isLost[i] {
				s.strike(ctx, entry)
			}
		}
		if len(pending) == 0 {
			clock.Await(ctx, changed, nil, timing.Idle)
		}
	}
}

// isLost reports whether, for one of some shards, at least two replicas have answered, as have all that are not
// marked down, and no node that has answered holds the entry. A bank that is sending a piece gets time to finish.
func (s *Service) isLost(ctx context.Context, entry *record.Receipt, l lack) bool {
	answers := s.askReplicas(ctx, entry.Round, api.CopiesQuestion{Bank: entry.Bank, Digest: entry.Digest}).Held
	if time.Since(l.first) < renewFor && slices.ContainsFunc(answers, func(h api.Held) bool { return h.IsArriving }) {
		return false
	}
	state, _ := s.View.State()
	placement := placementOf(state, entry.Round, entry.Bank)
	return slices.ContainsFunc(l.shards, func(shard int) bool {
		holdsIt := func(h api.Held) bool { return slices.Contains(h.Shards, shard) }
		if shard >= len(placement) || slices.ContainsFunc(answers, holdsIt) {
			return false
		}
		answered := 0
		for _, name := range placement[shard] {
			if slices.ContainsFunc(answers, func(h api.Held) bool { return h.Node == name }) {
				answered++
			} else if node, _ := state.Node(name); !node.Down {
				return false
			}
		}
		return answered >= round.AcksNeeded
	})
}

func (s *Service) strike(ctx context.Context, entry *record.Receipt) {
	change, _ := s.View.Attempt(ctx, "strike out an entry", func(state *rules.State) (*rules.Change, error) {
		return state.Strike(entry), nil
	})
	if change != nil {
		s.Log.Warn("struck out an update that had no receipt, since its pieces are lost",
			"round", entry.Round, "bank", entry.Bank)
	}
}
