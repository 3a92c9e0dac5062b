package recovery

import (
	"strings"
	"testing"
	"time"
)

func idle(name string, index uint64) Report {
	log := &Summary{Last: Position{2, index}, Term: 2, Members: membersNamed("abc")}
	return Report{Name: name, Log: log, From: Peer{Name: name}}
}

// surveyed returns a machine that has run for a minute, and what it does on hearing some reports.
func surveyed(own Report, others ...Report) (*Machine, Action) {
	m := new(Machine)
	m.Next(Input{Own: own})
	m.Next(Input{Own: own})
	return m, m.Next(Input{Now: time.Minute, Own: own, Reports: others})
}

func TestWhenANodeOverrides(t *testing.T) {
	told := func(r Report, skipsRounds bool, gone ...string) Report {
		r.Override, r.SkipsRounds, r.Gone = true, skipsRounds, gone
		return r
	}
	a, b, c := idle("a", 9), idle("b", 9), idle("c", 9)
	alone := idle("a", 10)
	alone.Log.Members = membersNamed("a")
	for name, tc := range map[string]struct {
		reports []Report
		waitsOn string // or "" if it overrides
	}{
		"the gone voter alone is missing":  {[]Report{told(a, false, "c"), b}, ""},
		"another voter is late":            {[]Report{told(a, true, "c")}, "no answer from b"},
		"a write may be lost":              {[]Report{told(a, false, "b", "c")}, "--first-round"},
		"the rounds in doubt are given up": {[]Report{told(a, true, "b", "c")}, ""},
		"the logs agree, but are all old":  {[]Report{told(a, true), b, c}, ""},
		"the others start no ledger":       {[]Report{b, told(a, true), c}, "waiting for a"},
		"two were told to":                 {[]Report{told(b, true, "c"), told(a, true, "c")}, "waiting for a"},
		"the first of them has done so":    {[]Report{told(b, true, "c"), alone}, "has lost writes"},
	} {
		_, action := surveyed(tc.reports[0], tc.reports[1:]...)
		if (action.Kind == Override) != (tc.waitsOn == "") ||
			tc.waitsOn != "" && (action.Kind != Wait || !strings.Contains(action.Reason, tc.waitsOn)) {
			t.Errorf("%s: %+v", name, action)
		}
	}
}

func TestOneNodesWordDoesNotTakeALogAway(t *testing.T) {
	without := Membership{At: Position{9, 99}, Members: membersNamed("bc")}
	member := func(name string) Report {
		return Report{Name: name, MemberID: 1, Leader: "b", Membership: without, From: Peer{Name: name}}
	}
	hearsay := idle("c", 9)
	hearsay.Membership = without
	own := idle("a", 9)
	own.Membership = without
	for name, tc := range map[string]struct {
		second []Report
		want   Kind
	}{
		"nobody else answers":      {nil, Wait},
		"another has only heard":   {[]Report{hearsay}, Wait},
		"a second member confirms": {[]Report{member("c")}, DropLog},
	} {
		m, _ := surveyed(own, member("b"))
		action := m.Next(Input{Own: own, Err: ErrNotMember})
		if action.Kind != Survey || len(action.Peers) != 1 || action.Peers[0].Name != "c" {
			t.Fatalf("promise 10: on the word of b alone, the node does %+v", action)
		}
		if action = m.Next(Input{Own: own, Reports: tc.second}); action.Kind != tc.want {
			t.Errorf("%s: %+v", name, action)
		}
	}
}
