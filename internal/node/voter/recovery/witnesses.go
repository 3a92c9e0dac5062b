package recovery

import "slices"

// witnessesNeeded is one more than the nodes that may lie.
const witnessesNeeded = 2

// Unheard is for a node that starts, and that may have missed a revocation. It returns the
// nodes for which it still waits before it believes any, or none.
//
// heard has the nodes that have told it who is revoked, and whether each remembers the cluster. One whose
// disk is empty can tell it nothing. Two that remember are enough, and so is an answer from all that
// could have carried out a revocation: the voters, but for those that an operator has said to be gone.
func Unheard(heard map[string]bool, voters []string, isGone func(name string) bool) []string {
	remember := 0
	for _, remembers := range heard {
		if remembers {
			remember++
		}
	}
	if remember >= witnessesNeeded {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(voters), func(name string) bool {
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
