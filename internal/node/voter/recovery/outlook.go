package recovery

import "slices"

// Outlook is what an override would meet. It only informs the operator: the machine compares the logs again.
type Outlook struct {
	// Silent must all be named as gone.
	Silent []string
	// Newest names the node whose log would be taken, or is empty if no node has one.
	Newest string
	// NeedsFirstRound says that writes may be lost, and RestsOnDisks that they are only if a disk is an old copy.
	NeedsFirstRound, RestsOnDisks bool
	// RestsOnPresence says that no first round is needed after all, if the nodes that are left have missed nothing.
	RestsOnPresence bool
	// UnfinishedRestore, unless it is empty, says how to finish a restore. No override is then called for.
	UnfinishedRestore string
	// RestoredAt is the first round of a restore that awaits only the silent nodes, or 0. No round can be given up then.
	RestoredAt uint64
}

// Foresee compares the nodes' reports as the first of them will, once all have been told to override.
func Foresee(reports []Report) Outlook {
	var told []Report
	for _, r := range reports {
		if r.Log != nil {
			r.Override, r.Leader, r.MemberID, r.IsRunning, r.BeforeDamage = true, "", 0, false, nil
			told = append(told, r)
		}
	}
	if len(told) == 0 {
		return Outlook{}
	}
	c := compare(told[0], told[1:])
	if c.newest.Log.Last.Index == 0 {
		return Outlook{}
	}
	if c.isRestoreUnfinished {
		return Outlook{Newest: c.newest.Name, NeedsFirstRound: true, UnfinishedRestore: c.obstacle}
	}
	silent := c.silent
	for _, p := range c.listed { // as in riskOfTwo
		if c.lostMajority && !slices.ContainsFunc(told, func(r Report) bool { return r.Name == p.Name }) {
			silent = append(silent, p.Name)
		}
	}
	slices.Sort(silent)
	return Outlook{
		Silent: slices.Compact(silent), Newest: c.newest.Name, NeedsFirstRound: c.inDoubt,
		RestsOnDisks: c.restsOnDisks && c.obstacle != "", RestsOnPresence: c.restsOnPresence, RestoredAt: c.restoredAt,
	}
}
