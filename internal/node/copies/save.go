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

// AwaitSaved returns the view once an entry that has been committed is no longer pending in it, or ctx ends.
func (s *Service) AwaitSaved(ctx context.Context, committed *record.Receipt) *rules.State {
	for {
		state, changed := s.View.State()
		entry, _ := state.ReceiptOf(committed.Round, committed.Bank)
		_, refused := state.OpenTo(committed.Round, committed.Bank)
		if isOnItsWay := refused == nil; !isOnItsWay && !state.IsPending(entry) || ctx.Err() != nil {
			return state
		}
		clock.Await(ctx, changed, nil, timing.Idle)
	}
}

// awaitSums is AwaitSaved for some time, and then for as long as the sums of the entry's group keep advancing.
// To ask the replicas meanwhile would only take their time from those sums. Sums that lack a piece stand still, so its
// bank hears of that before it could be struck out.
func (s *Service) awaitSums(ctx context.Context, entry *record.Receipt, least time.Duration) *rules.State {
	ctx, cancel := context.WithTimeout(ctx, api.MaxWait)
	defer cancel()
	before, _ := s.View.State()
	for id, began := entry.GroupID(), time.Now(); ; {
		step, cancel := context.WithTimeout(ctx, answerWithin)
		state := s.AwaitSaved(step, entry)
		isStuck := time.Since(began) >= least && stepsOf(state, id) == stepsOf(before, id)
		isOver := step.Err() == nil || ctx.Err() != nil
		if cancel(); isOver || isStuck {
			return state
		}
		before = state
	}
}

// stepsOf changes with each checkpoint of a group, each report of its sums and each mark.
func stepsOf(state *rules.State, id round.GroupID) int64 {
	g, _ := state.Group(id)
	steps := g.CheckpointRevision + g.MarkRevision
	for _, sums := range g.Sums {
		steps += int64(len(sums))
	}
	return steps
}

// saveByPieces moves the mark to an entry, if the replicas have by now the pieces that it lacked at its commit.
// That is for when no sum comes soon: the round is huge, or its sums wait for an earlier bank's lost piece.
func (s *Service) saveByPieces(ctx context.Context, entry *record.Receipt) {
	state, _ := s.View.State()
	r, id := state.Rounds[entry.Round], entry.GroupID()
	if !state.IsPending(entry) {
		return
	}
	receipts, _ := state.ReceiptsOf(id)
	group, _ := state.Group(id)
	entries := max(slices.Index(receipts, entry)+1, group.Checkpoint)
	if entries-state.Saved(id) > maxBatch { // Each of their banks would ask about all of them.
		if s.isSavingMany.Swap(true) {
			return
		}
		defer s.isSavingMany.Store(false)
	}
	var asked []api.CopiesQuestion
	for _, pending := range receipts[state.Saved(id):entries] {
		asked = append(asked, api.CopiesQuestion{Bank: pending.Bank, Digest: pending.Digest})
	}
	var words []rules.Word
	for _, h := range s.askReplicas(ctx, r.Number, asked...).Held {
		words = append(words, rules.Word{Node: h.Node, Incarnation: h.Incarnation, Shards: h.Shards})
	}
	// The rule must know of every checkpoint whose sum a replica may have counted.
	if _, err := s.View.Fresh(ctx); err != nil {
		return
	}
	_, _ = s.View.Attempt(ctx, "mark entries as saved", func(state *rules.State) (*rules.Change, error) {
		return state.Save(id, len(r.Struck), entries, words), nil
	})
	_, _ = s.View.Fresh(ctx) // so that the bank hears of the mark
}
