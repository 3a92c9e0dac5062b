package recovery

import (
	"strings"
	"testing"
)

// Bug 198. A disk from before the first start has its founder's own origin, and belongs to the ledger all the same.
func TestARottenVoterMayContinueAFoundersFirstDatabase(t *testing.T) {
	first := func(name string, origin uint64) Report {
		return Report{Name: name, Log: &Summary{Last: Genesis, Term: 1, Members: membersNamed("abc"), Origin: origin}}
	}
	rotten := Report{Name: "c", Damaged: true, Log: &Summary{}}
	rotten.BeforeDamage = &Summary{Last: Position{2, 9}, Term: 2, Members: membersNamed("abc"), Origin: 5}
	c := compare(first("a", 1), []Report{first("b", 3), rotten})
	if !strings.Contains(c.obstacle, "waiting for c to continue") {
		t.Errorf("promise 10: only c has the writes, and the obstacle is %q", c.obstacle)
	}
}

// Bug 227. The member of a runs, but has no leader yet. Then c is initialized again, and draws a higher origin.
func TestFoundersTakeTheOriginOfAMemberThatRuns(t *testing.T) {
	first := func(name string, origin uint64) Report {
		return Report{Name: name, Log: &Summary{Last: Genesis, Term: 1, Members: membersNamed("abc"), Origin: origin}}
	}
	running := first("a", 5)
	running.IsRunning = true
	for _, test := range []struct {
		own, other, a Report
		want          string
	}{
		{first("b", 3), first("c", 7), running, "a"},
		{first("c", 7), first("b", 3), running, "a"},
		{first("b", 5), first("c", 7), running, "b"}, // It has taken that log, and may now vote.
		{first("b", 3), first("c", 7), first("a", 5), "c"},
	} {
		if c := compare(test.own, []Report{test.other, test.a}); c.obstacle != "" || c.newest.Name != test.want {
			t.Errorf("%s would take the log of %s, not of %s; the obstacle is %q",
				test.own.Name, c.newest.Name, test.want, c.obstacle)
		}
	}
}

// Bug 592. Only a has unpacked the backup. Once the restored ledger has run, empty disks are lost disks again.
func TestARestoreThatMostVotersLackIsToBeFinished(t *testing.T) {
	restored := Position{Term: FirstTerm(100) + Genesis.Term, Index: Genesis.Index}
	for last, isUnfinished := range map[Position]bool{restored: true, {restored.Term + 1, 9}: false, Genesis: false} {
		reports := []Report{{Name: "a", Log: &Summary{Last: last, Term: last.Term, Members: membersNamed("abcde")}}}
		for _, name := range []string{"b", "c", "d", "e"} {
			reports = append(reports, Report{Name: name, Log: &Summary{}})
		}
		for range reports {
			reports = append(reports[1:], reports[0])
			advice := compare(reports[0], reports[1:]).obstacle
			if strings.Contains(advice, "sealedsum restore") != isUnfinished ||
				strings.Contains(advice, "--first-round") == isUnfinished {
				t.Errorf("with a log that ends at %v, %s says %q", last, reports[0].Name, advice)
			}
			if outlook := Foresee(reports); (outlook.UnfinishedRestore == advice) != isUnfinished {
				t.Errorf("with a log that ends at %v, the operator is told %+v", last, outlook)
			}
		}
	}
}

// Bug 592. The backup is not yet in a restore's first log, so an override that gave up rounds would found another ledger.
func TestAnOverrideOnlyFinishesARestore(t *testing.T) {
	restored := Position{Term: FirstTerm(100) + Genesis.Term, Index: Genesis.Index}
	for _, tc := range []struct {
		unpacked    int // of the four that answer
		skipsRounds bool
		waitsOn     string // or "" if it overrides
	}{
		{4, false, ""}, {3, false, ""}, {4, true, "no round to give up"},
		{1, false, "'sealedsum restore' again"}, {1, true, "'sealedsum restore' again"},
	} {
		var reports []Report
		for i, name := range []string{"a", "b", "c", "d"} {
			r := Report{Name: name, From: Peer{Name: name}, Log: &Summary{}}
			if i >= 4-tc.unpacked {
				r.Log = &Summary{Last: restored, Term: restored.Term, Members: membersNamed("abcde")}
			}
			r.Override, r.Gone, r.SkipsRounds, r.DisksAreCurrent = true, []string{"e"}, tc.skipsRounds, true
			r.Nodes = membersNamed("abcde").Peers()
			reports = append(reports, r)
		}
		_, next := surveyed(reports[0], reports[1:]...)
		if (next.Kind == Wait) != (tc.waitsOn != "") || !strings.Contains(next.Reason, tc.waitsOn) {
			t.Errorf("%+v: the next action is %+v", tc, next)
		}
		outlook := Foresee(reports)
		if (outlook.UnfinishedRestore != "") != (tc.unpacked == 1) || (outlook.RestoredAt == 100) != (tc.unpacked > 1) {
			t.Errorf("%+v: the operator is told %+v", tc, outlook)
		}
	}
}
