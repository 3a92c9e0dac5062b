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
	written, writtenAt := new(rules.Report), time.Time{}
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
			due := state.Report(report)
			if due == nil {
				continue
			}
			// Until the view shows the last report, another would only fail on its guard.
			isRepeat := due.Report.Round == written.Round && due.Report.Revision == written.Revision
			if isRepeat && time.Since(writtenAt) < timing.Retry {
				pause = min(pause, timing.Retry)
				continue
			}
			if waitingSince.IsZero() {
				waitingSince = time.Now()
			}
			if left := w.delayOf(state, report, complete) - time.Since(waitingSince); left > 0 {
				pause, waiting = min(pause, left), true
				continue
			}
			w.forward(ctx, state, due.Report)
			change, err := w.View.Attempt(ctx, "report results", func(s *rules.State) (*rules.Change, error) {
				return s.Report(report), nil
			})
			if err != nil {
				pause = timing.Retry
			} else if change != nil {
				written, writtenAt = change.Report, time.Now()
			}
		}
		if !waiting {
			waitingSince = time.Time{}
		}
		clock.Await(ctx, changed, w.Blobs.Stored, pause)
	}
}

// delayOf is how long a report may wait for more to say. A node's reports follow one another,
// so one that cannot help the round to publish would hold up the one that can.
func (w *Service) delayOf(state *rules.State, report rules.Report, isComplete bool) time.Duration {
	r := state.Rounds[report.Round]
	if w.vouching.isAsking && r == w.vouching.checked {
		return timing.ProbeTimeout
	}
	// A standby has its result only some round trips later, and the round can publish without it.
	isLacking := func(shard int) bool {
		_, has := report.Results[shard]
		return !has && r.ResultReplicas[shard].Standby() != w.self
	}
	isFirstVoucher := report.Signature.Value != nil && state.CurrentReport(r.Number, w.self).Signature.Value == nil
	if isComplete || isFirstVoucher && !slices.ContainsFunc(r.ShardsOf(w.self), isLacking) {
		return 0
	}
	return timing.ReportDelay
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
