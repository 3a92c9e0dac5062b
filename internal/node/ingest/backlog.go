package ingest

import (
	"context"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// leastSpareToRefuse leaves a bank that is refused the time to commit again.
const leastSpareToRefuse = 2 * timing.QueueWait

// spareTime is how long a commit to the open round can still be put off.
func (s *Service) spareTime(state *rules.State, r *round.Round) time.Duration {
	return r.Deadline - s.RoundAge(state) - timing.LedgerRequest
}

// awaitFold holds a receipt back while its update would not reach a third disk in time. The round could not
// publish sooner without that wait. It ends well before the deadline, so that it leaves no bank out.
func (s *Service) awaitFold(ctx context.Context, number round.Number) error {
	state, _ := s.View.State()
	r := state.Rounds[number]
	if s.AwaitBacklog == nil || r == nil || r.Phase != round.Open {
		return nil
	}
	spare := s.spareTime(state, r)
	ctx, cancel := context.WithTimeout(ctx, min(spare, timing.QueueWait))
	defer cancel()
	if !s.AwaitBacklog(ctx, state, r) && spare > leastSpareToRefuse {
		return refusal.New(refusal.Overloaded, "%s is still adding up earlier updates; commit again", s.self)
	}
	return nil
}
