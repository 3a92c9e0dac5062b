package recovery

import (
	"strings"
	"testing"
)

func emptied(name string) Report {
	return Report{Name: name, Log: new(Summary), From: Peer{Name: name}}
}

func toldThatItMissedNothing(r Report, gone ...string) Report {
	r.Override, r.MissedNothing, r.Gone = true, true, gone
	return r
}

// These reports would be the same if b and c had gone on without a, so it takes the operator's word that they did not.
func TestTwoLostDisksOfThreeCostNoRoundThatTheThirdHasWhole(t *testing.T) {
	a := idle("a", 9)
	for name, reports := range map[string][]Report{
		"two are empty": {toldThatItMissedNothing(a), emptied("b"), emptied("c")},
		"one is gone":   {toldThatItMissedNothing(a, "c"), emptied("b")},
		"two are gone":  {toldThatItMissedNothing(a, "b", "c")},
	} {
		if _, action := surveyed(reports[0], reports[1:]...); action.Kind != Announce {
			t.Errorf("%s: the open round must be given up: %q", name, action.Reason)
		}
		_, action := surveyed(toldThatDisksAreCurrent(a, reports[0].Gone...), reports[1:]...)
		if action.Kind != Wait || !strings.Contains(action.Reason, "--missed-nothing") {
			t.Errorf("%s: without that word: %+v", name, action)
		}
	}
}

func TestADeadNodeWithoutAVoteIsNoThirdLostLog(t *testing.T) {
	a := toldThatItMissedNothing(idle("a", 9), "d")
	a.Candidates = membersNamed("abcd").Peers()
	if _, action := surveyed(a, emptied("b"), emptied("c")); action.Kind != Announce {
		t.Error("the open round must be given up:", action.Reason)
	}
}

func TestTheWordThatNothingWasMissedIsNotTakenAgainstEvidence(t *testing.T) {
	a := toldThatItMissedNothing(idle("a", 9))
	damaged, ofFive, afterASkip, afterAnOverride, spare := a, toldThatItMissedNothing(idle("a", 9)), a, a, emptied("d")
	damaged.Damaged, ofFive.Log.Members = true, membersNamed("abcde")
	afterASkip.Announcements, afterAnOverride.Announcements = Announcements{"b": FirstTerm(5000)}, Announcements{"b": 2}
	spare.Membership = Membership{At: Position{2, 10}, Members: membersNamed("abc")}
	for name, reports := range map[string][]Report{
		"a spare saw a later entry":     {a, emptied("b"), emptied("c"), spare},
		"the third log is damaged":      {damaged, emptied("b"), emptied("c")},
		"three disks are lost":          {ofFive, emptied("b"), emptied("c"), emptied("d"), idle("e", 8)},
		"an override gave up the round": {afterASkip, emptied("b"), emptied("c")},
		"an overrider has an old disk":  {afterAnOverride, idle("b", 8), emptied("c")},
	} {
		_, action := surveyed(reports[0], reports[1:]...)
		if !needsFirstRound(action) || strings.Contains(action.Reason, "--missed-nothing") {
			t.Errorf("%s: %+v", name, action)
		}
	}
}

// The first voter of an override loses its disk before the second has its vote.
func TestTheSecondVoterGoesOnIfTheFirstLosesItsDiskAtOnce(t *testing.T) {
	noted, learner := idle("b", 9), idle("b", 9)
	noted.Announcements, learner.Log.Members = Announcements{"a": 2}, membersNamed("aB")
	for name, b := range map[string]Report{"it has only noted the override": noted, "it is a learner": learner} {
		if _, action := surveyed(toldThatItMissedNothing(emptied("a"), "c"), b); action.Kind != FetchLog {
			t.Errorf("%s, and its log is not taken: %q", name, action.Reason)
		}
	}
}

// Until it has applied the promotion, a leader commits with two of the three earlier voters.
func TestTwoOfFourVotersMayBeLostOnceTheLeaderCountsFour(t *testing.T) {
	for _, isPaired := range []bool{false, true} {
		applied := Membership{At: Position{2, 9}, Members: membersNamed("abcD")}.With(membersNamed("abcd"))
		applied.Paired = isPaired
		c, d := idle("c", 9), idle("d", 9)
		c.Log = Log{Base: applied.At, Term: 2, Commit: 9}.Summarize(applied)
		d.Log = c.Log
		if got := compare(c, []Report{emptied("a"), emptied("b"), d}); (got.obstacle == "") != isPaired {
			t.Errorf("the leader's word is in the log: %t, and the obstacle is %q", isPaired, got.obstacle)
		}
	}
}

// a has carried the order out, and has given b a vote. They are without a leader for a moment, and c still has the order.
func TestAnOverrideIsNotCarriedOutASecondTimeBesideTheLedgerThatItMade(t *testing.T) {
	for _, isRunning := range []bool{true, false} {
		a, b, c := idle("a", 20), idle("b", 20), idle("c", 9)
		term := FirstTerm(100) + OverrideLeap + 1
		a.Log = &Summary{Last: Position{term, 20}, Term: term, Members: membersNamed("abC")}
		b.Log, a.IsRunning, b.IsRunning = a.Log, true, isRunning
		a.Candidates = membersNamed("abc").Peers()
		c.Override, c.SkipsRounds, c.FirstRound = true, true, 100
		// A voter that has restarted waits for the override, which must then not wait for it.
		if _, action := surveyed(c, a, b); (action.Kind == Wait) != isRunning {
			t.Errorf("both voters run: %t, and c does %+v", isRunning, action)
		}
	}
}
