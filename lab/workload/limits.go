package workload

import "slices"

// Limits is the [limits] table. A breach of one fails the run.
type Limits struct {
	// AddedWait has each round's highest p99. Its last entry repeats.
	AddedWait []Seconds `toml:"added_wait_s"`
	// LeftOut is how many banks that could have finished a round may lack, with faults too. nil is no limit.
	LeftOut *int `toml:"left_out"`
	// RealBanks is how many banks run the real commands.
	RealBanks int `toml:"real_banks"`
}

// AddedWaitIn returns the limit of round n, if there is one.
func (l Limits) AddedWaitIn(n int) (limit Seconds, ok bool) {
	if len(l.AddedWait) == 0 {
		return 0, false
	}
	return l.AddedWait[min(n, len(l.AddedWait))-1], true
}

// RealBanks returns those that run the real commands: the heaviest that are in no cohort.
func (w *Workload) RealBanks() []int {
	cohorts := w.bankCohorts()
	return slices.DeleteFunc(w.byRank(), func(bank int) bool { return cohorts[bank] != nil })[:w.Limits.RealBanks]
}

func (l Limits) check(p *problems, ordinaryBanks int) {
	p.need(l.AddedWait == nil || len(l.AddedWait) > 0, "limits.added_wait_s needs at least one time")
	for _, limit := range l.AddedWait {
		p.need(within(limit, 0, maxSeconds), "limits.added_wait_s has %g, which is not a time", limit)
	}
	p.need(l.LeftOut == nil || *l.LeftOut >= 0, "limits.left_out must not be negative")
	p.need(l.RealBanks >= 0 && l.RealBanks <= ordinaryBanks,
		"limits.real_banks must be from 0 to %d, the number of banks that are in no group", ordinaryBanks)
}
