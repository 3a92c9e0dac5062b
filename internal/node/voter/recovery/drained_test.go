package recovery

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
)

// reportOfFour is that of a node which knows a, b, c and d.
func reportOfFour(name string, index uint64, voters string) Report {
	return Report{
		Name: name, Log: &Summary{Last: Position{2, index}, Term: 2, Members: membersNamed(voters)},
		Candidates: membersNamed("abcd").Peers(),
	}
}

// Node d was drained and is dead, and a and b have disks from before that. They have taken the log of c,
// in which d has no vote. To end the wait on these reports alone would lose writes, since the three say
// just the same in the next test. A fix must show them that d cannot have come back.
func TestOldDisksDoNotWaitForADeadNodeThatWasDrained(t *testing.T) {
	if knownbug.Stands(t, "bug 117", "the voters wait: .*no answer from d:.*override with --gone") {
		return
	}
	others := []Report{reportOfFour("b", 9, "abc"), reportOfFour("c", 9, "abc")}
	if c := compare(reportOfFour("a", 9, "abc"), others); c.obstacle != "" {
		t.Fatalf("the voters wait: %q", c.obstacle)
	}
}

// Here d has come back, and was given the vote of c while that was down. Only d has the last writes.
func TestOldDisksMustHearANodeThatWasOnlyDrained(t *testing.T) {
	others := []Report{reportOfFour("b", 9, "abc"), reportOfFour("c", 9, "abc"), reportOfFour("d", 30, "abd")}
	if c := compare(reportOfFour("a", 9, "abc"), others); c.obstacle != "" || c.newest.Name != "d" {
		t.Errorf("d has writes that all the others lack, and they take the log of %s: %q", c.newest.Name, c.obstacle)
	}
}
