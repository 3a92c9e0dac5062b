package recovery

import (
	"strings"
	"testing"
)

// Node d was drained, or its certificate was revoked, and a and b have disks from before that. They have taken
// the log of c, in which d has no vote. But d may have come back and been given the vote of c while that was down.
// The three say just the same in both cases, and in the second only d has the last writes.
func TestOldDisksMustHearANodeThatWasOnlyDrained(t *testing.T) {
	log := func(name string, index uint64, voters string) Report {
		return Report{
			Name: name, Log: &Summary{Last: Position{2, index}, Term: 2, Members: membersNamed(voters)},
			Candidates: membersNamed("abcd").Peers(),
		}
	}
	a, others := log("a", 9, "abc"), []Report{log("b", 9, "abc"), log("c", 9, "abc")}
	if c := compare(a, others); !strings.Contains(c.obstacle, "no answer from d:") ||
		!strings.Contains(c.obstacle, "override with --gone") {
		t.Errorf("the voters do not wait for d, or do not say what ends that: %q", c.obstacle)
	}
	if c := compare(a, append(others, log("d", 30, "abd"))); c.obstacle != "" || c.newest.Name != "d" {
		t.Errorf("d has writes that all the others lack, and they take the log of %s: %q", c.newest.Name, c.obstacle)
	}
}
