package witness

import (
	"context"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// report tells the ledger which results, manifests and signatures are durable here.
func (w *Service) report(ctx context.Context) {
	var waitingSince time.Time
	for ctx.Err() == nil {
		state, changed := w.View.State()
		pause, waiting := timing.Idle, false
		if w.extendCommitment(ctx, state) != nil {
			pause = timing.Retry // the failure shows in the node's health
		}
		for _, r := range slices.Backward(state.SortedRounds()) {
			stage := state.Stage(r)
			if stage < rules.AwaitingResults || stage == rules.AwaitingNothing {
				continue // there is nothing to vouch for yet, or no more use for a report
			}
			report, complete := w.reportOf(r)
			w.vouch(&report)
			if state.Report(report) == nil {
				continue
			}
			if waitingSince.IsZero() {
				waitingSince = time.Now()
			}
			if left := timing.ReportDelay - time.Since(waitingSince); !complete && left > 0 {
				pause, waiting = left, true
				continue
			}
			_, err := w.View.Attempt(ctx, "report results", func(s *rules.State) (*rules.Change, error) {
				return s.Report(report), nil
			})
			if err != nil {
				pause = timing.Retry
			}
		}
		if !waiting {
			waitingSince = time.Time{}
		}
		clock.Await(ctx, changed, w.Blobs.Stored, pause)
	}
}

// reportOf returns what this node holds of a round, and whether that is every shard that it should.
func (w *Service) reportOf(r *round.Round) (report rules.Report, complete bool) {
	report = rules.Report{
		Round: r.Number, Node: w.self, Incarnation: w.View.Incarnation(),
		Results: map[int]round.Result{}, HasManifest: w.Blobs.HoldsManifest(r.Number), Consents: w.Blobs.HeldConsents(r),
	}
	shards := r.ShardsOf(w.self)
	for _, index := range shards {
		if result, ok := w.Blobs.Result(blobs.Shard{Round: r.Number, Index: index}); ok {
			report.Results[index] = result
		}
	}
	return report, len(report.Results) == len(shards)
}
