package overview

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/status"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// maxSilenceS is how long an upload may pause before it counts as straggling.
	maxSilenceS = 10
	// minAgeS is how old an upload must be before its pace is judged.
	minAgeS = 5
	// paceWindow is the fraction of the deadline over which the pace of receipts is
	// measured. No round is called at risk before earlyFraction of it, when the window
	// has moved past the first moments, in which nobody can have finished.
	paceWindow, earlyFraction = 0.2, 1.0 / 3
	// maxPublishDelay is how long a closed round may take before it is delayed.
	maxPublishDelay = timing.Transfer
)

// fill completes an overview that has its Status and its Progress.
func fill(o *api.Overview, s *rules.State, activities []api.Activity) {
	const gapsShown = 32
	o.Outlook, o.Gaps = api.Idle, s.Gaps[max(len(s.Gaps)-gapsShown, 0):]
	o.Ingest, o.IngestStepS = ingestRate(activities), api.IngestStep.Seconds()
	if r := s.Rounds[s.Newest]; r != nil {
		o.DeadlineS, o.Groups, o.Shards = r.Deadline.Seconds(), len(r.Groups), shardMap(s, r, o.Nodes)
	}
	if r := s.Current(); r != nil {
		o.Roster = roster(s, r, o.DeadlineInS, activities)
		o.Outlook, o.Forecast = outlook(o, r)
		o.Warnings = append(o.Warnings, unheardGroups(s, r, o.Nodes)...)
	}
	if len(s.ComplaintsAbout(s.Latest)) > 0 && o.Outlook != api.Blocked {
		o.Outlook = api.Refused
	}
}

// unheardGroups names the groups of which nobody has said which banks are in.
func unheardGroups(s *rules.State, r *round.Round, nodes []api.NodeStatus) (warnings []string) {
	for _, id := range status.UnfollowedGroups(s) {
		speaksForIt := func(n api.NodeStatus) bool {
			return n.Health != nil &&
				slices.ContainsFunc(r.Groups[id.Group], func(replicas round.ReplicaSet) bool { return replicas.Has(n.Name) })
		}
		if !slices.ContainsFunc(nodes, speaksForIt) {
			warnings = append(warnings, fmt.Sprintf(
				"No node of group %d answers, so its banks are shown as absent even if they have receipts.", id.Group))
		}
	}
	return warnings
}

// markUnknown withdraws the verdict of a node that has lost touch with the ledger.
func markUnknown(o *api.Overview, s *rules.State, age time.Duration) {
	o.Outlook, o.Why = api.Unknown, fmt.Sprintf("%s is not in touch with the ledger.", o.Node)
	if s.HeadRevision == 0 {
		o.Forecast = "It has heard nothing since it started. " +
			"After a full stop, start every node. The /readyz of a voter says what the ledger waits for."
		return
	}
	answering := 0
	for _, node := range o.Nodes {
		if node.Health != nil {
			answering++
		}
	}
	o.Forecast = fmt.Sprintf("It reaches %d of %d nodes, itself included. The rounds below are as it knew them %s ago. "+
		"Look at another node: if all say this, nothing is receipted or published until a majority of the voters is back.",
		answering, len(o.Nodes), age.Round(time.Second))
}

// ingestRate adds up histories that end together and may differ in length.
func ingestRate(activities []api.Activity) []int64 {
	steps := 0
	for _, a := range activities {
		steps = max(steps, len(a.Ingest))
	}
	rate := make([]int64, steps)
	for _, a := range activities {
		for i, bytes := range a.Ingest {
			rate[steps-len(a.Ingest)+i] += bytes / int64(api.IngestStep/time.Second)
		}
	}
	return rate
}

func roster(s *rules.State, r *round.Round, leftS float64, activities []api.Activity) []api.BankProgress {
	uploads, in := map[round.Bank]api.Upload{}, map[round.Bank]bool{}
	for _, a := range activities {
		if a.Round != r.Number {
			continue
		}
		for _, bank := range a.In {
			in[bank] = true
		}
		for bank, u := range a.Uploads {
			if sum, seen := uploads[bank]; seen {
				u = api.Upload{Pieces: sum.Pieces + u.Pieces, AgeS: max(sum.AgeS, u.AgeS), SilentS: min(sum.SilentS, u.SilentS)}
			}
			uploads[bank] = u
		}
	}
	if r.Phase != round.Open {
		leftS = 0
	}
	var banks []api.BankProgress
	for _, bank := range slices.Sorted(maps.Keys(s.Members)) {
		p := api.BankProgress{Bank: bank, State: api.Absent}
		switch u, began := uploads[bank]; {
		case in[bank] || s.IsReceiptInView(r.Number, bank):
			p.State = api.In
		case s.Members[bank].CapIn(r.Number) == 0:
			continue
		case began:
			// A piece that was sent twice is counted twice, so this is an estimate.
			p.State, p.Percent, p.SilentS = pace(u, r.Shards(), leftS), min(100*u.Pieces/r.Shards(), 99), u.SilentS
		}
		banks = append(banks, p)
	}
	return banks
}

// pace judges an unfinished upload, supposing that one more piece is about to land.
func pace(u api.Upload, shards int, leftS float64) api.BankState {
	neededS := float64(u.AgeS) * float64(shards-u.Pieces-1) / float64(u.Pieces+1)
	if leftS <= 0 || u.SilentS > maxSilenceS || u.AgeS >= minAgeS && neededS > leftS {
		return api.Straggling
	}
	return api.Uploading
}

func shardMap(s *rules.State, r *round.Round, nodes []api.NodeStatus) [][round.Replicas]api.Replica {
	health := map[round.NodeName]*api.Health{}
	for _, node := range nodes {
		health[node.Name] = node.Health
	}
	placement := r.ResultReplicas
	if len(r.Groups) > 1 {
		placement = append(slices.Concat(r.Groups...), r.ResultReplicas...)
	}
	shards := make([][round.Replicas]api.Replica, len(placement))
	for at, names := range placement {
		group, shard := at/r.Shards(), at%r.Shards()
		lacks := func(l api.Lack) bool {
			return l.Round == r.Number && l.Shard == shard && s.GroupOf(r, l.Bank).Group == group
		}
		for i, name := range names {
			_, reported := s.CurrentReport(r.Number, name).Results[shard]
			state := api.Healthy
			switch h := health[name]; {
			case h == nil:
				state = api.Unreachable
			case h.Problem != "":
				state = api.Unfit
			case reported && at >= len(placement)-r.Shards():
				state = api.Reported
			case slices.ContainsFunc(h.Lacking, lacks):
				state = api.Lacking
			}
			shards[at][i] = api.Replica{Node: name, State: state}
		}
	}
	return shards
}

func outlook(o *api.Overview, r *round.Round) (api.Outlook, string) {
	if o.Blocked {
		return api.Blocked, ""
	}
	trouble := ""
	if short := shortShards(o.Shards); short > 0 {
		trouble = fmt.Sprintf("Of its %d shards, %d cannot reach %d working replicas. "+
			"No upload that needs them can finish, and nothing can publish, until nodes come back or are replaced.",
			len(o.Shards), short, round.AcksNeeded)
	}
	count := map[api.BankState]int{}
	for _, bank := range o.Roster {
		count[bank.State]++
	}
	switch closedFor := time.Since(r.ClosedAt); {
	case r.Phase == round.Closed && (closedFor > maxPublishDelay || trouble != ""):
		return api.Delayed, fmt.Sprintf("It closed %s ago. %s", closedFor.Round(time.Second), trouble)
	case r.Phase == round.Closed:
		return api.Publishing, ""
	case trouble != "" && o.DeadlineInS < 0:
		return api.Delayed, trouble
	case trouble != "":
		return api.AtRisk, trouble
	case o.Receipts >= o.Quorum:
		return api.OnTrack, ""
	case o.DeadlineInS < 0:
		return api.Delayed, fmt.Sprintf("Of the banks that are not in, %d began an upload and %d did not.",
			count[api.Straggling], count[api.Absent])
	}
	return forecast(o, count)
}

// shortShards counts the shards that cannot give enough acks.
func shortShards(shards [][round.Replicas]api.Replica) (short int) {
	for _, replicas := range shards {
		working := 0
		for _, replica := range replicas {
			if replica.State != api.Unreachable && replica.State != api.Unfit {
				working++
			}
		}
		if working < round.AcksNeeded {
			short++
		}
	}
	return short
}

// forecast expects the uploads that are on pace or, if that is more, receipts at
// their recent rate. It never counts on a straggler.
func forecast(o *api.Overview, count map[api.BankState]int) (api.Outlook, string) {
	elapsedS, windowS := o.DeadlineS-o.DeadlineInS, o.DeadlineS*paceWindow
	var since api.Tally
	for _, t := range o.Progress {
		if t.AtS <= elapsedS-windowS {
			since = t
		}
	}
	atRate := float64(o.Receipts-since.Receipts) / max(elapsedS-since.AtS, 1) * o.DeadlineInS
	expected := o.Receipts + min(max(count[api.Uploading], int(atRate)), count[api.Uploading]+count[api.Absent])
	switch {
	case expected >= o.Quorum:
		return api.OnTrack, fmt.Sprintf("At the present pace about %d of the %d banks will be in by the deadline.",
			expected, o.Banks)
	case elapsedS < o.DeadlineS*earlyFraction:
		return api.Waiting, "It is too early to tell whether it will make its deadline."
	}
	return api.AtRisk, fmt.Sprintf(
		"At the present pace only about %d of the %d banks will be in by the deadline, %d too few.",
		expected, o.Banks, o.Quorum-expected)
}
