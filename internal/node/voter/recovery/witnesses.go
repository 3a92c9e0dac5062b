package recovery

import "slices"

// witnessesNeeded is one more than the nodes that may lie.
const witnessesNeeded = 2

// Witness is what a node has said of itself in a greeting.
type Witness struct {
	Ledger     Position // the newest that it knows of
	IsStarting bool     // it still waits for its own witnesses
	IsDue      bool     // it has only reported its ledger, and has yet to be greeted
}

// Informed returns what Unheard needs, and the newest ledger that any witness knows of. One that
// knows nothing of the latest override may have been cut off since before it, so it is not informed.
func Informed(witnesses map[string]Witness) (heard map[string]bool, newest Position) {
	for _, w := range witnesses {
		if w.Ledger.After(newest) {
			newest = w.Ledger
		}
	}
	heard = map[string]bool{}
	for name, w := range witnesses {
		if !w.IsDue {
			heard[name] = w.Ledger.Index > 0 && !w.IsStarting && !newest.Supplants(w.Ledger)
		}
	}
	return heard, newest
}

// Unheard is for a node that starts, and that may have missed a revocation. It returns the
// nodes for which it still waits before it believes any, or none.
//
// heard has the nodes that have told it who is revoked, and whether each is informed: it remembers the cluster, and
// waits for no such node itself. Two of those are enough, and so is an answer from all that could have carried out a
// revocation, but for those that an operator has said to be gone. They are the voters and, if the voters are few and
// most of them may have old disks, the other nodes too. A ledger that has no quorum waits for these anyway.
func Unheard(heard map[string]bool, voters, nodes []string, isGone func(name string) bool) []string {
	informed, inDoubt := 0, len(voters)
	for name, isInformed := range heard {
		if isInformed {
			informed++
			if slices.Contains(voters, name) {
				inDoubt--
			}
		}
	}
	if informed >= witnessesNeeded {
		return nil
	}
	awaited := slices.Clone(voters)
	// One of two voters is enough, if it has answered and may have an old disk. A node without a vote would otherwise
	// rest on the other one's word alone, and could then be the first one's second witness.
	isUnsure := func(name string) bool {
		isInformed, wasHeard := heard[name]
		return wasHeard && !isInformed
	}
	if len(voters) < ManyVoters && (inDoubt > len(voters)/2 || slices.ContainsFunc(voters, isUnsure)) {
		awaited = append(awaited, nodes...)
	}
	slices.Sort(awaited)
	return slices.DeleteFunc(slices.Compact(awaited), func(name string) bool {
		_, wasHeard := heard[name]
		return wasHeard || isGone(name)
	})
}

// LastVoters names the voters as a node's own disk last knew them, or none. Every change in its log counts.
func LastVoters(known Membership, log Log, applied Membership) (names []string) {
	members := known.Members
	if log.Last().Index > 0 && !known.At.After(log.Last()) {
		log.Commit = log.Last().Index
		members = log.Summarize(applied).Members
	}
	for _, m := range members.Voters() {
		names = append(names, m.Name)
	}
	return names
}

// Supplants reports whether an override or a restore has put a ledger that is at p in the place of one at q.
func (p Position) Supplants(q Position) bool { return p.Term/OverrideLeap > q.Term/OverrideLeap }
