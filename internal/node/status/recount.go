package status

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// recountEvery bounds the ledger's work, however many banks ask for the status.
	recountEvery = 100 * time.Millisecond
	// countedRounds is how many rounds' counts are kept, since rounds go on while a status waits for its survey.
	countedRounds = 64
)

// recount is how many receipts the ledger had in the groups that this node does not follow.
type recount struct {
	receipts map[round.GroupID]int
	at       time.Time
}

func (c *recount) of(id round.GroupID) int {
	if c == nil {
		return 0
	}
	return c.receipts[id]
}

// UnfollowedGroups lists the groups of the round under way of which a view has only the last summary.
func UnfollowedGroups(state *rules.State) (ids []round.GroupID) {
	if r := state.Current(); r != nil {
		for group := range r.Groups {
			if !state.Follows(group) {
				ids = append(ids, round.GroupID{Round: r.Number, Group: group})
			}
		}
	}
	return ids
}

// fresh returns a view with which Describe counts every receipt that was committed before the call.
// The view is read after the count, because a round's receipts are deleted once it is over.
func (s *Service) fresh(ctx context.Context) (*rules.State, error) {
	state, err := s.View.Fresh(ctx)
	if err != nil || UnfollowedGroups(state) == nil {
		return state, err
	}
	if err := s.Recount(ctx); err != nil {
		return nil, s.View.Redirect(err)
	}
	return s.View.FreshRounds(ctx)
}

// Recount has the ledger count the receipts of those groups, for Describe.
func (s *Service) Recount(ctx context.Context) error {
	return s.recounts.get(func() error {
		ctx := context.WithoutCancel(ctx)
		last := cmp.Or(s.counted.Load(), new(recount))
		clock.Sleep(ctx, recountEvery-time.Since(last.at))
		state, _ := s.View.State()
		next, ids := &recount{map[round.GroupID]int{}, time.Now()}, UnfollowedGroups(state)
		counts := make([]int, len(ids))
		var reads errgroup.Group
		for i, id := range ids {
			reads.Go(func() (err error) {
				counts[i], err = s.View.Ledger.CountReceipts(ctx, id)
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return err
		}
		for id, count := range last.receipts {
			if id.Round+countedRounds > state.Newest {
				next.receipts[id] = count
			}
		}
		for i, id := range ids {
			next.receipts[id] = max(next.receipts[id], counts[i]) // The round may have ended just now.
		}
		s.counted.Store(next)
		return nil
	})
}

// sharedRead lets concurrent callers share a read. Each gets one that began after its call.
type sharedRead[T any] struct {
	flight singleflight.Group
	begun  atomic.Uint64
}

func (r *sharedRead[T]) get(read func() T) T {
	type numbered struct {
		number uint64
		value  T
	}
	for tooOld := r.begun.Load(); ; {
		result, _, _ := r.flight.Do("", func() (any, error) {
			number := r.begun.Add(1)
			return numbered{number, read()}, nil
		})
		if result := result.(numbered); result.number > tooOld {
			return result.value
		}
	}
}
