package copies

import (
	"context"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// strikeAfter is how long a bank has to send again a piece that no node can give. Each piece that comes renews it.
// The entries behind it wait for their receipts meanwhile, and a bank that is struck out may enter again.
const strikeAfter = 10 * time.Second

// lack is what a replica remembers of a pending entry that it cannot add up.
type lack struct {
	since time.Time
	// fewest is the least number of its shards that have been lacking.
	fewest int
}

// strikeLostEntries strikes out the pending entries whose pieces this node has long lacked, if no other has them.
func (s *Service) strikeLostEntries(ctx context.Context) {
	lacks := map[round.Hash]lack{} // by digest
	for clock.Sleep(ctx, timing.SlowRetry) {
		state, changed := s.View.State()
		pending, before := pendingOf(state), lacks
		lacks = map[round.Hash]lack{}
		for _, entry := range pending {
			l, isKnown := before[entry.Digest]
			shards := s.Fold.Lacking(entry.Round, entry.Bank)
			if len(shards) > 0 && (!isKnown || len(shards) < l.fewest) {
				l, isKnown = lack{time.Now(), len(shards)}, true
			}
			if len(shards) > 0 && time.Since(l.since) >= strikeAfter && s.isLost(ctx, entry, shards) && s.strike(ctx, entry) {
				continue
			}
			if isKnown {
				lacks[entry.Digest] = l
			}
		}
		if len(pending) == 0 {
			clock.Await(ctx, changed, nil, timing.Idle)
		}
	}
}

// isLost reports whether, for one of some shards, at least two replicas have answered, as have all that are not
// marked down, and no node that has answered holds the entry.
func (s *Service) isLost(ctx context.Context, entry *record.Receipt, shards []int) bool {
	answers := s.askReplicas(ctx, entry.Round, api.CopiesQuestion{Bank: entry.Bank, Digest: entry.Digest}).Held
	state, _ := s.View.State()
	placement := placementOf(state, entry.Round, entry.Bank)
	return slices.ContainsFunc(shards, func(shard int) bool {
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

func (s *Service) strike(ctx context.Context, entry *record.Receipt) bool {
	change, _ := s.View.Attempt(ctx, "strike out an entry", func(state *rules.State) (*rules.Change, error) {
		return state.Strike(entry), nil
	})
	if change != nil {
		s.Log.Warn("struck out an update that had no receipt, since its pieces are lost",
			"round", entry.Round, "bank", entry.Bank)
	}
	return change != nil
}
