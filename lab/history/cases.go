package history

import "slices"

// bundledRounds is how many rounds must pass before nodes pack manifests into bundles.
const bundledRounds = 256

// countCases adds how often the checks met some cases that a run can easily miss. It leaves out those never met.
func (r *record) countCases(applied Applied) {
	count := func(name string, holds bool) {
		if holds {
			applied[name]++
		}
	}
	newest := r.First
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
		count("recovers/other-build", e.Op == Upgrade)
	}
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
		}
	}
}
