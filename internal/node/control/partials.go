package control

import (
	"context"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// reportPartials tells the ledger which partial sums are durable here.
func (c *Controller) reportPartials(ctx context.Context) {
	var waitingSince time.Time
	for ctx.Err() == nil {
		state, headChanged := c.View.Head()
		stored := c.Blobs.PartialsChanged()
		reports, complete := c.newPartialReports(state)
		if len(reports) == 0 {
			waitingSince = time.Time{}
			// Starting to follow a group is no change of the head, so look again now and then.
			// It comes soon after one, though, and an idle node has no partial sums to report.
			pause, _ := c.View.Ledger.Activity().Pause(timing.SlowRetry, timing.Idle)
			clock.Await(ctx, headChanged, stored, pause)
			continue
		}
		if waitingSince.IsZero() {
			waitingSince = time.Now()
		}
		if left := timing.ReportDelay - time.Since(waitingSince); !complete && left > 0 {
			clock.Await(ctx, headChanged, stored, left)
			continue
		}
		areWritten := true
		for _, report := range reports {
			areWritten = c.commitPartialReport(ctx, report) && areWritten
		}
		waitingSince = time.Time{}
		// The view must show these reports before the next look, or they would be made again.
		if areWritten && c.awaitReports(ctx, reports) {
			continue
		}
		if _, err := c.View.Fresh(ctx); err != nil {
			clock.Sleep(ctx, timing.Retry)
		}
	}
}

// awaitReports reports whether the view soon shows some reports. Its watch usually brings them at once, whereas a read
// of a busy ledger would hold the next report up for as long as a write does.
func (c *Controller) awaitReports(ctx context.Context, reports []*record.PartialReport) bool {
	for until := time.Now().Add(timing.SlowRetry); ctx.Err() == nil && time.Now().Before(until); {
		state, changed := c.View.State()
		if !slices.ContainsFunc(reports, func(r *record.PartialReport) bool {
			return state.NewPartialReport(round.GroupID{Round: r.Round, Group: r.Group}, c.self, r.Sums) != nil
		}) {
			return true
		}
		clock.Await(ctx, changed, nil, time.Until(until))
	}
	return false
}

func (c *Controller) commitPartialReport(ctx context.Context, report *record.PartialReport) (isWritten bool) {
	change, err := c.View.Attempt(ctx, "report partial sums", func(s *rules.State) (*rules.Change, error) {
		id := round.GroupID{Round: report.Round, Group: report.Group}
		if due := s.NewPartialReport(id, c.self, report.Sums); due != nil && due.Final {
			if err := c.Witness.ClearFinalSum(ctx, s, id); err != nil {
				return nil, err
			}
		}
		return s.ReportPartials(id, c.self, report.Sums, c.Signer, time.Now())
	})
	if state, _ := c.View.State(); change != nil && change.Partial.Final && state.GroupsInUse() > 1 {
		// A failure shows in the node's health, and the round has no need of the note unless a node lies.
		_ = c.Blobs.NoteFinalSums(round.GroupID{Round: report.Round, Group: report.Group}, change.Partial.Sums)
	}
	if err != nil {
		clock.Sleep(ctx, timing.Retry)
	}
	return err == nil
}

// newPartialReports returns what the ledger has yet to hear of this node's newest
// sums, and whether the node has every sum that it is to make.
func (c *Controller) newPartialReports(state *rules.State) (reports []*record.PartialReport, complete bool) {
	complete = true
	for _, r := range slices.Backward(state.SortedRounds()) {
		if r.Phase == round.Retired {
			continue
		}
		own := c.ownSumsOf(state, r)
		complete = complete && !own.lacksDue
		// Only a report of due sums can be final, so the older ones go into a report of their own.
		reports = append(reports, c.unreported(state, r, own.due)...)
		reports = append(reports, c.unreported(state, r, own.older)...)
	}
	return reports, complete
}

// sumsByGroup has a list of partial sums for each group of a round.
type sumsByGroup [][]record.PartialSum

// ownSums are a node's newest partial sums of one round.
type ownSums struct {
	// due cover the receipts that their group should have added up by now, and older do not.
	due, older sumsByGroup
	// lacksDue is whether a due sum is still to come. A standby usually makes none, so its shards do not count.
	lacksDue bool
}

func (c *Controller) ownSumsOf(state *rules.State, r *round.Round) ownSums {
	own := ownSums{due: make(sumsByGroup, len(r.Groups)), older: make(sumsByGroup, len(r.Groups))}
	for _, id := range r.GroupShardsOf(c.self) {
		sum := c.Blobs.Partial(id)
		// A group that the view has yet to follow counts as having nothing due, which only sends a report sooner.
		dueReceipts, known := state.DueSum(id.GroupID)
		isDue := sum.Receipts == dueReceipts
		if !isDue && r.ReplicasOf(id).Standby() != c.self {
			own.lacksDue = true
		}
		switch {
		case known && dueReceipts == 0 && r.Phase != round.Open && len(r.Groups) > 1:
			// The other groups take no one node's word that this one has no receipts.
			empty := record.PartialSum{Shard: id.Shard, Entries: record.HashEntries(record.ConditionsOf(r), nil)}
			own.due[id.Group] = append(own.due[id.Group], empty)
		case sum.Receipts == 0: // there is no sum yet
		case isDue:
			own.due[id.Group] = append(own.due[id.Group], sum)
		default:
			own.older[id.Group] = append(own.older[id.Group], sum)
		}
	}
	return own
}

// unreported returns a report for each group that has sums of which the ledger has yet to hear.
func (c *Controller) unreported(state *rules.State, r *round.Round, sums sumsByGroup) []*record.PartialReport {
	var reports []*record.PartialReport
	for group := range sums {
		id := round.GroupID{Round: r.Number, Group: group}
		if report := state.NewPartialReport(id, c.self, sums[group]); report != nil {
			reports = append(reports, report)
		}
	}
	return reports
}
