package recovery

import (
	"strings"
	"testing"
)

// Bug 7. c has seen the logs of a and b reach entry 8.
func TestVotersWaitIfMostOfTheirLogsAreKnownToHaveGoneBack(t *testing.T) {
	c := idle("c", 9)
	c.Held = map[string]Position{"a": {2, 8}, "b": {2, 8}}
	ranOn, told := c, c
	ranOn.MemberID = c.Log.Members.Named("c").ID
	slow := ranOn
	slow.Held = map[string]Position{"a": {2, 12}, "b": {2, 8}}
	told.Override, told.MissedNothing = true, true
	for name, tc := range map[string]struct {
		reports []Report
		want    Kind
	}{
		"both are old":                   {[]Report{c, idle("a", 5), idle("b", 7)}, Wait},
		"one is old and one empty":       {[]Report{c, idle("a", 5), emptied("b")}, Wait},
		"one is old and one behind":      {[]Report{c, idle("a", 5), idle("b", 8)}, Survey},
		"the third has never stopped":    {[]Report{ranOn, idle("a", 5), idle("b", 7)}, Survey},
		"but it knows that it is behind": {[]Report{slow, idle("a", 5), idle("b", 7)}, Wait},
		"an operator vouches for c":      {[]Report{told, idle("a", 5), idle("b", 7)}, Announce},
		"the disks are said to be good":  {[]Report{toldThatDisksAreCurrent(c), idle("a", 5), idle("b", 7)}, Wait},
	} {
		_, action := surveyed(tc.reports[0], tc.reports[1:]...)
		if action.Kind != tc.want || tc.want == Wait && !strings.Contains(action.Reason, "a, b have lost entries") {
			t.Errorf("%s: %+v", name, action)
		}
	}
}

// The two old disks of five are no majority, but may have committed with the voter that is gone.
func TestLogsThatHaveGoneBackCountWithTheVotersThatAreGone(t *testing.T) {
	a, b, c := ofFive("a"), ofFive("b"), toldThatDisksAreCurrent(ofFive("c"), "e")
	a.Log.Last.Index, b.Log.Last.Index = 5, 5
	c.Held = map[string]Position{"a": {2, 8}, "b": {2, 8}}
	if _, action := surveyed(c, a, b, ofFive("d")); !needsFirstRound(action) {
		t.Errorf("two old disks and a gone voter: %+v", action)
	}
	c.DisksAreCurrent = false
	if _, action := surveyed(c, a, ofFive("b"), ofFive("d")); action.Kind != Announce {
		t.Errorf("one old disk and a gone voter: %+v", action)
	}
}
