package copies

import (
	"context"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// A batch waits for the one before it, for at most batchWithin. So a bank that comes alone does not wait.
	batchWithin = 10 * time.Millisecond
	// maxBatch bounds the hashes in a bank's answer.
	maxBatch = 64
	// statementsWithin keeps a commit's answer from being late. Without them the bank asks for its own.
	statementsWithin = 2 * timing.RoundTrip
)

// batch is some saved entries of one group, for which each replica signs once.
type batch struct {
	group  round.GroupID
	asked  []api.CopiesQuestion
	isSent bool
	ended  chan struct{}
	copies *api.Copies
}

type batches struct {
	mu   sync.Mutex
	last *batch
}

// Statements returns the replicas' word for a saved entry, to go with the answer to its commit. It returns nil
// if that is not enough for a receipt, or takes long.
func (s *Service) Statements(ctx context.Context, n round.Number, q api.CopiesQuestion) *api.Copies {
	return s.statements(ctx, n, q, statementsWithin)
}

func (s *Service) statements(
	ctx context.Context, n round.Number, q api.CopiesQuestion, limit time.Duration,
) *api.Copies {
	state, _ := s.View.State()
	r := state.Rounds[n]
	if r == nil || q.Challenge == (round.Nonce{}) {
		return nil
	}
	b := s.join(context.WithoutCancel(ctx), state.GroupOf(r, q.Bank), q)
	clock.Await(ctx, b.ended, nil, limit)
	select {
	case <-b.ended:
		if b.copies.AreEnough() {
			return b.copies
		}
	default:
	}
	return nil
}

func (s *Service) join(ctx context.Context, group round.GroupID, q api.CopiesQuestion) *batch {
	all := &s.batches
	all.mu.Lock()
	defer all.mu.Unlock()
	if before := all.last; before == nil || before.isSent || before.group != group || len(before.asked) == maxBatch {
		all.last = &batch{group: group, ended: make(chan struct{})}
		go s.send(ctx, all.last, before)
	}
	all.last.asked = append(all.last.asked, q)
	return all.last
}

func (s *Service) send(ctx context.Context, b, before *batch) {
	defer close(b.ended)
	if before != nil {
		clock.Await(ctx, before.ended, nil, batchWithin)
	}
	s.batches.mu.Lock()
	b.isSent = true
	s.batches.mu.Unlock()
	b.copies = s.askReplicas(ctx, b.group.Round, b.asked...)
}
