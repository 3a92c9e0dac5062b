package recovery

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func ofFive(name string) Report {
	r := idle(name, 9)
	r.Log.Members = membersNamed("abcde")
	return r
}

// noting returns a node's report after an announcement, which may have passed it by.
func noting(r Report, by string, announce Action) Report {
	if slices.Contains(announce.Peers, r.From) || r.Name == by && announce.WithOwnNote {
		r.Announcements = r.Announcements.With(by, announce.Term)
	}
	return r
}

// Bug 183. A copy of a's disk from just after the announcement says that a has not acted, though it did.
func TestANodesOwnNoteCountsOnlyIfItsDiskIsCurrent(t *testing.T) {
	a := ofFive("a")
	a.Override, a.Gone = true, []string{"e"}
	left := []Report{a, ofFive("b"), ofFive("c"), ofFive("d")}
	running, first := surveyed(a, left[1:]...)
	for i := range left {
		left[i] = noting(left[i], "a", first)
	}
	if _, action := surveyed(left[0], left[1:]...); !strings.Contains(action.Reason, "--disks-are-current") ||
		action.Kind != Wait || !Foresee(left).RestsOnDisks {
		t.Errorf("a has started again, and takes its disk for current: %+v", action)
	}
	if _, action := surveyed(toldThatDisksAreCurrent(left[0], "e"), left[1:]...); action.Kind != Announce {
		t.Errorf("the operator's word does not do: %+v", action)
	}

	// The process that made the announcement knows that it has not acted.
	in := Input{Now: time.Minute, Own: left[0], Reports: left[1:]}
	running.Next(Input{Own: left[0], Err: ErrDamaged})
	running.Next(in)
	running.Next(in)
	if action := running.Next(in); action.Kind != Announce {
		t.Errorf("a does not repeat an announcement that has failed: %+v", action)
	}
}

// Bug 183. Half of the voters are gone, and a, which has no log, makes up for that. Then b is lost, and c turns up.
func TestANodeWithoutALogIsToldOfTheOverrideThatReliesOnIt(t *testing.T) {
	b, c := toldThatDisksAreCurrent(idle("b", 9), "c"), idle("c", 9)
	for _, r := range []*Report{&b, &c} {
		r.Candidates, r.Nodes, r.Log.Members = r.Log.Members.Peers(), r.Log.Members.Peers(), membersNamed("bc")
	}
	_, first := surveyed(b, emptied("a"))
	if _, action := surveyed(c, noting(emptied("a"), "b", first), emptied("b")); !needsFirstRound(action) {
		t.Errorf("c goes on from before b's override: %+v", action)
	}
}

// Bug 183. Three of five voters are named as gone, and b has lost its log. Then a is lost, and the three turn up.
func TestAVoterWithoutALogIsToldOfAnOverride(t *testing.T) {
	a := ofFive("a")
	a.Override, a.SkipsRounds, a.FirstRound, a.Gone = true, true, 100, []string{"c", "d", "e"}
	_, first := surveyed(a, emptied("b"))
	_, action := surveyed(ofFive("c"), ofFive("d"), ofFive("e"), emptied("a"), noting(emptied("b"), "a", first))
	if !needsFirstRound(action) {
		t.Errorf("the three go on from before a's override: %+v", action)
	}
}
