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
