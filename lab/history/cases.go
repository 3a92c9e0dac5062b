package history

import (
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// bundledRounds is how many rounds must pass before nodes pack manifests into bundles.
const bundledRounds = 256

// countCases adds how often the checks met some cases that a run can easily miss. It leaves out those never met.
func (r *record) countCases(applied Applied) {
	count := func(name string, holds bool) {
		if holds {
			applied[name]++
		}
	}
	newest, builds := r.First, map[string]string{}
	for _, e := range r.events {
		if e.showsPublished() {
			newest = max(newest, e.Round)
		}
		isOK := e.Outcome == OK
		count("immutable/low-or-high-bits", e.Op == Shard && isOK && e.What != Whole)
		count("immutable/after-256-rounds",
			e.Op == Manifest && isOK && newest >= r.First+bundledRounds && e.Round < bundledRounds)
		count("accurate/exact-sums", e.Op == Fetch && isOK && r.Summed)
		count("delivered/to-a-node", e.Op == Collect && isOK && e.Bank == "")
		count("unforged/"+e.What+"-"+e.Note, e.Op == Lie && isOK)
		count("delivered/renewals", e.Op == Renew && isOK)
		count("rotated/new-keys", e.Op == Rotate && isOK)
		count("recovers/other-build", e.Op == Upgrade)
		if e.Op == Upgrade {
			builds[e.Nodes[0]] = e.Note
		}
		count("saved/with-two-builds",
			e.Op == Submit && isOK && len(slices.Compact(slices.Sorted(maps.Values(builds)))) > 1)
	}
	lastFetch := map[round.Bank]round.Number{} // of each bank that has ever done with the low bits
	for _, n := range r.published() {
		for _, e := range only(n.events, Submit, OK) {
			count("saved/sent-in-runs", e.Runs > 0)
			count("saved/after-a-failed-run", e.FailedRuns > 0)
		}
		fetches := only(n.events, Fetch, OK)
		hasWhole := slices.ContainsFunc(fetches, func(e Event) bool { return e.What == Whole })
		for _, e := range fetches {
			count("same-values/low-bits", hasWhole && e.What == Low)
			count("same-values/high-bits-too", hasWhole && e.What == LowAndHigh)
			last, follows := lastFetch[e.Bank]
			count("same-values/after-an-absence", follows && last < n.manifest.Previous)
			if follows || e.What == Low {
				lastFetch[e.Bank] = n.number
			}
		}
	}
}
