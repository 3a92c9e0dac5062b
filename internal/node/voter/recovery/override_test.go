package recovery

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
)

func idle(name string, index uint64) Report {
	log := &Summary{Last: Position{2, index}, Term: 2, Members: membersNamed("abc")}
	return Report{Name: name, Log: log, From: Peer{Name: name}}
}

// surveyed returns a machine that has run for a minute, and what it does on hearing some reports.
// An override begins with Announce.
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
	current := func(r Report) Report {
		r.DisksAreCurrent = true
		return r
	}
	withSpare := told(a, false, "d")
	withSpare.Candidates = []Peer{{Name: "d"}}
	withSpares := told(a, false, "d", "e")
	withSpares.Candidates = []Peer{{Name: "d"}, {Name: "e"}}
	alone := idle("a", 10)
	alone.Log.Members = membersNamed("a")
	for name, tc := range map[string]struct {
		reports []Report
		waitsOn string // or "" if it overrides
	}{
		"the gone voter alone is missing":  {[]Report{current(told(a, false, "c")), b}, ""},
		"one old disk would lose a write":  {[]Report{told(a, false, "c"), b}, "--disks-are-current"},
		"the gone node had no vote":        {[]Report{withSpare, b, c}, ""},
		"two such may have had votes":      {[]Report{withSpares, b, c}, "--disks-are-current"},
		"but not if no disk is old":        {[]Report{current(withSpares), b, c}, ""},
		"current disks are too few":        {[]Report{current(told(a, false, "b", "c"))}, "--first-round"},
		"another voter is late":            {[]Report{told(a, true, "c")}, "no answer from b"},
		"a write may be lost":              {[]Report{told(a, false, "b", "c")}, "--first-round"},
		"the rounds in doubt are given up": {[]Report{told(a, true, "b", "c")}, ""},
		"the logs agree, but are all old":  {[]Report{told(a, true), b, c}, ""},
		"the others start no ledger":       {[]Report{b, told(a, true), c}, "waiting for a"},
		"two were told to":                 {[]Report{told(b, true, "c"), told(a, true, "c")}, "waiting for a"},
		"the first of them has done so":    {[]Report{told(b, true, "c"), alone}, "has lost writes"},
	} {
		_, action := surveyed(tc.reports[0], tc.reports[1:]...)
		if (action.Kind == Announce) != (tc.waitsOn == "") ||
			tc.waitsOn != "" && (action.Kind != Wait || !strings.Contains(action.Reason, tc.waitsOn)) {
			t.Errorf("%s: %+v", name, action)
		}
	}
}

// Before b had its vote, a committed alone. All of that comes before the leader's word that it counts both.
func TestOneOfTwoVotersGoesOnWhenTheOtherHasLostItsDisk(t *testing.T) {
	promotion, _ := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64('c'))})
	third := []*raftpb.Entry{{Term: new(uint64(2)), Index: new(uint64(10)), Type: raftpb.EntryConfChange.Enum(), Data: promotion}}
	for _, c := range []struct {
		isPaired, disksAreCurrent bool
		later                     []*raftpb.Entry
		want                      Kind
	}{
		{true, true, nil, Announce}, {true, false, nil, Wait}, {true, true, third, Wait},
	} {
		for left, lost := range map[string]string{"a": "b", "b": "a"} {
			applied := Membership{At: Position{2, 9}, Members: membersNamed("aB")}.With(membersNamed("abC"))
			applied.Paired = c.isPaired
			own := idle(left, 9)
			own.Log = Log{Base: applied.At, Term: 2, Commit: 9, Entries: c.later}.Summarize(applied)
			own.Override, own.DisksAreCurrent, own.Gone = true, c.disksAreCurrent, []string{"c"}
			if _, action := surveyed(own, Report{Name: lost, Log: &Summary{}, From: Peer{Name: lost}}); action.Kind != c.want {
				t.Errorf("%+v: %s does %+v", c, left, action)
			}
		}
	}
}

// Until the leader's word, only the first voter is sure to have every write, and its log does not say which that is.
func TestTheFirstVoterGoesOnIfTheSecondLosesItsDiskAtOnce(t *testing.T) {
	for left, lost := range map[string]string{"a": "b", "b": "a"} {
		applied, own := Membership{At: Position{2, 9}, Members: membersNamed("aB")}.With(membersNamed("ab")), idle(left, 9)
		own.Log = Log{Base: applied.At, Term: 2, Commit: 9}.Summarize(applied)
		if _, action := surveyed(toldThatDisksAreCurrent(own, "c"), emptied(lost)); action.Kind != Wait {
			t.Errorf("%s may lack writes, and goes on", left)
		}
		if _, action := surveyed(toldThatItMissedNothing(own, "c"), emptied(lost)); action.Kind != Announce {
			t.Errorf("%s has every receipt, and the override waits: %s", left, action.Reason)
		}
	}
}

// b overrides without a, and is later lost. Then a turns up. No disk was put back, yet a's lacks all that b committed.
func TestAVoterThatMissedAnOverrideDoesNotGoOnFromBeforeIt(t *testing.T) {
	for _, voters := range []string{"ab", "abcd"} {
		var half []Report
		for name := range strings.SplitSeq(voters[:len(voters)/2], "") {
			r := idle(name, 9)
			r.Log.Members = membersNamed(voters)
			r.Override, r.DisksAreCurrent, r.Gone = true, true, strings.Split(voters[len(voters)/2:], "")
			half = append(half, r)
		}
		if _, action := surveyed(half[0], half[1:]...); !needsFirstRound(action) {
			t.Errorf("each half of %s can override from the same log, and neither has a first round: %+v", voters, action)
		}
	}
}

func needsFirstRound(a Action) bool {
	return a.Kind == Wait && strings.Contains(a.Reason, "--first-round") && !strings.Contains(a.Reason, "--disks-are-current")
}

func toldThatDisksAreCurrent(r Report, gone ...string) Report {
	r.Override, r.DisksAreCurrent, r.Gone = true, true, gone
	return r
}

// a overrides without c while b stops, and is later lost. Then c turns up beside b.
func TestTwoOfThreeVotersThatMissedAnOverrideDoNotGoOnFromBeforeIt(t *testing.T) {
	a, b, c := idle("a", 9), idle("b", 9), idle("c", 12) // c has entries that were never committed.
	_, first := surveyed(toldThatDisksAreCurrent(a, "c"), b)
	if first.Kind != Announce || !slices.Equal(first.Peers, []Peer{b.From}) || !first.WithOwnNote {
		t.Fatalf("a does not announce its override to b: %+v", first)
	}
	b.Announcements = b.Announcements.With("a", first.Term)
	for name, reports := range map[string][]Report{
		"a is gone":           {toldThatDisksAreCurrent(b, "a"), toldThatDisksAreCurrent(c, "a")},
		"only c is told that": {toldThatDisksAreCurrent(c, "a"), b},
		"a has an empty disk": {c, b, {Name: "a", Log: &Summary{}}},
		"a has an old disk":   {c, b, a},
	} {
		if _, action := surveyed(reports[0], reports[1:]...); !needsFirstRound(action) {
			t.Errorf("%s, and the voters go on from before its override: %+v", name, action)
		}
	}

	a.Announcements = b.Announcements.OnVoting("a", a.Log.Last)
	if _, action := surveyed(c, b, a); action.Kind != Survey {
		t.Errorf("a stopped before it acted, and the voters do not go on: %+v", action)
	}
	c.Log.Last.Term++
	if _, action := surveyed(c, b, Report{Name: "a", Log: &Summary{}}); action.Kind != Survey {
		t.Errorf("the ledger has gone on since the announcement, and the voters do not: %+v", action)
	}
}

// a and b have old disks, so a overrides with a first round, while b stops. Then a loses its disk, and c turns up.
func TestAGoneVoterWithALaterTermDoesNotHideAnAnnouncement(t *testing.T) {
	a, b, c := idle("a", 9), idle("b", 9), idle("c", 12)
	a.Override, a.SkipsRounds, a.FirstRound, a.Gone = true, true, 100, []string{"c"}
	_, first := surveyed(a, b)
	b.Announcements = b.Announcements.With("a", first.Term)
	c.Log.Last.Term++
	if _, action := surveyed(c, b, Report{Name: "a", Log: &Summary{}}); !needsFirstRound(action) {
		t.Errorf("the voters go on from before the override: %+v", action)
	}
	a = idle("a", 11)
	a.Log.Last.Term = FirstTerm(100) + OverrideLeap
	if _, unaccounted := announcers(map[string]Report{"a": a, "b": b}, a.Log.Last); len(unaccounted) > 0 {
		t.Error("the overridden log does not account for the announcement")
	}
}

// a overrides alone, with a first round, and is later lost. Then b and c turn up, though they were named as gone for good.
func TestAMajorityThatWasNamedAsGoneDoesNotGoOnFromBeforeTheOverride(t *testing.T) {
	if knownbug.Stands(t, "bug 183", "a and b both override from the same log") {
		return
	}
	a := idle("a", 9)
	a.Override, a.SkipsRounds, a.Gone = true, true, []string{"b", "c"}
	_, first := surveyed(a)
	_, second := surveyed(toldThatDisksAreCurrent(idle("b", 9), "a"), idle("c", 9))
	if first.Kind == Announce && second.Kind == Announce {
		t.Error("a and b both override from the same log, and b has no first round")
	}
}

// b overrides with a's log while a stops, and is later lost. A fix of bug 177 once let a go on too.
func TestNorDoesOneOfTwoVotersThatAPromotionHasMade(t *testing.T) {
	applied := Membership{At: Position{2, 9}, Members: membersNamed("aB")}.With(membersNamed("ab"))
	a, b := idle("a", 9), Report{Name: "b", Log: &Summary{}, From: Peer{Name: "b"}}
	a.Log = Log{Base: applied.At, Term: 2, Commit: 9}.Summarize(applied)
	b.Override, b.DisksAreCurrent, b.Gone = true, true, []string{"c"}
	m, _ := surveyed(b, a)
	first := m.Next(Input{Now: time.Minute, Own: b, Fetched: a.Log.Last})
	a.Override, a.DisksAreCurrent, a.Gone = true, true, []string{"b", "c"}
	if _, second := surveyed(a); first.Kind == Announce && second.Kind == Announce {
		t.Error("both voters override from the same log, and neither has a first round")
	}
}

// The voter does not wait for the other node, so it overrides whether or not it hears that one.
func TestANodeWithoutAVoteLeavesTheOverrideToAVoter(t *testing.T) {
	told := func(name string, log Summary) Report {
		return Report{Name: name, Log: &log, Override: true, Gone: []string{"f"}, From: Peer{Name: name}}
	}
	log := Summary{Last: Position{2, 9}, Term: 2, Members: membersNamed("bcdef")}
	a, b, c, d, e := told("a", Summary{}), told("b", log), told("c", log), told("d", log), told("e", log)
	if _, action := surveyed(a, b, c, d, e); action.Kind != Wait {
		t.Errorf("promise 4: a second ledger may start: %+v", action)
	}
	if _, action := surveyed(b, a, c, d, e); action.Kind != Announce {
		t.Errorf("the first voter does not override: %+v", action)
	}
}

// Nodes without a vote need not hear each other, and the voters may disagree on which of them to wait for.
func TestNodesWithoutAVoteStartNoSecondLedger(t *testing.T) {
	node := func(name, voters string, isTold bool) Report {
		r := Report{Name: name, Log: &Summary{}, Override: isTold, SkipsRounds: isTold, From: Peer{Name: name}}
		if r.Gone = []string{"v", "w", "x"}; strings.Contains(voters, name) {
			r.Log = &Summary{Last: Position{2, 9}, Term: 2, Members: membersNamed(voters)}
		}
		return r
	}
	for _, name := range []string{"a", "b"} {
		_, action := surveyed(node(name, "tuvwx", true), node("t", "tuvwx", false), node("u", "tuvwx", false))
		if action.Kind != Wait || !strings.Contains(action.Reason, "the same override on t") {
			t.Errorf("promise 4: %s does not hear the other node that was told, and does %+v", name, action)
		}
	}

	a, early, late := node("a", "tuv", true), node("t", "tuv", true), node("u", "tuv", true)
	late.Candidates = []Peer{{Name: "a"}}
	if _, action := surveyed(a, late, early); action.Kind != Wait {
		t.Errorf("promise 4: one voter has not heard of the node without a vote, which does %+v", action)
	}
	if _, action := surveyed(early, a, late); action.Kind != Announce {
		t.Errorf("the first voter does not override: %+v", action)
	}

	learner := node("l", "lvwx", true)
	learner.Log.Members[0].Learner = true
	if _, action := surveyed(learner); action.Kind != Announce {
		t.Errorf("all the voters are gone, and the node with the last log does %+v", action)
	}
}

func TestOneNodesWordDoesNotTakeALogAway(t *testing.T) {
	without := Membership{At: Position{9, 99}, Members: membersNamed("bcd")}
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
		if action.Kind != Survey || len(action.Peers) != 2 || action.Peers[0].Name != "c" {
			t.Fatalf("promise 10: on the word of b alone, the node does %+v", action)
		}
		if action = m.Next(Input{Own: own, Reports: tc.second}); action.Kind != tc.want {
			t.Errorf("%s: %+v", name, action)
		}
	}
}

func TestARemovedVoterKeepsItsLogWhileOnlyTwoOthersVote(t *testing.T) {
	own := idle("a", 9)
	own.Membership = Membership{At: Position{9, 99}, Members: membersNamed("bc")}
	member := func(name string) Report {
		return Report{Name: name, MemberID: 1, Leader: "b", Membership: own.Membership, From: Peer{Name: name}}
	}
	m, _ := surveyed(own, member("b"))
	m.Next(Input{Own: own, Err: ErrNotMember})
	if action := m.Next(Input{Own: own, Reports: []Report{member("c")}}); action.Kind != Wait {
		t.Errorf("promise 11: with the only third log, the node does %+v", action)
	}
}

// All the voters are gone, and every node that is left has been told. Nodes a and b cannot reach each other.
func TestWithNoVoterLeftOnlyOneNodeOverrides(t *testing.T) {
	told := func(name string, log Summary) Report {
		gone := strings.Split("tuvwx", "")
		return Report{Name: name, Log: &log, Override: true, SkipsRounds: true, Gone: gone, From: Peer{Name: name}}
	}
	log := Summary{Last: Position{2, 9}, Term: 2, Members: membersNamed("tuvwxz")}
	log.Members[5].Learner = true
	learner := told("z", log)
	overrides := func(own Report) bool {
		m, action := surveyed(own, learner)
		return action.Kind == FetchLog && m.Next(Input{Now: time.Minute, Own: own, Fetched: log.Last}).Kind == Announce
	}
	if overrides(told("a", Summary{})) && overrides(told("b", Summary{})) {
		t.Error("promise 4: both a and b go on to override")
	}
}

// The nodes a to e have outlived the voters v to z. Some were voters before those, and have a log from then.
// The draws are of their logs, their lists, which were told and which answers are lost.
func TestNoNodeOverridesBesideOneThatItKnowsOf(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20_000) {
		draw := rand.New(rand.NewPCG(seed, 104))
		areListsWhole, lossRate := draw.IntN(2) == 0, draw.IntN(3)
		var all []Report
		for name := range strings.SplitSeq("abcde"[:2+draw.IntN(4)], "") {
			r := Report{Name: name, Log: &Summary{}, From: Peer{Name: name}, Gone: strings.Split("vwxyz", "")}
			r.Override = lossRate == 0 || draw.IntN(5) > 0
			r.SkipsRounds = r.Override
			switch kind := draw.IntN(3); {
			case kind == 0:
				r.Log = &Summary{Last: Position{2, 9}, Term: 2, Members: membersNamed("vwxyz"[draw.IntN(2)*2:])}
			case kind == 1 || name == "a":
				r.Log = &Summary{Last: Position{1, 2 + uint64(len(all))}, Term: 1, Members: membersNamed(name + "wxyz")}
			}
			all = append(all, r)
		}
		for i := range all {
			for _, other := range all {
				if areListsWhole || draw.IntN(4) > 0 {
					all[i].Nodes = append(all[i].Nodes, other.From)
				}
			}
			if all[i].Log.IsSmall() {
				all[i].Candidates = all[i].Nodes
			}
		}
		var overriders []Report
		for _, own := range all {
			heard := slices.DeleteFunc(slices.Clone(all), func(r Report) bool {
				return r.Name == own.Name || draw.IntN(5) < lossRate
			})
			m, action := surveyed(own, heard...)
			if action.Kind == FetchLog {
				action = m.Next(Input{Now: time.Minute, Own: own, Fetched: Position{2, 9}})
			}
			if action.Kind != Announce {
				continue
			}
			for _, other := range overriders {
				if own.knows(other.Name) || other.knows(own.Name) {
					t.Fatalf("promise 4: with seed %d, both %s and %s override", seed, other.Name, own.Name)
				}
			}
			overriders = append(overriders, own)
		}
		if areListsWhole && lossRate == 0 && len(overriders) != 1 {
			t.Fatalf("with seed %d, all were told and hear each other, and %d override", seed, len(overriders))
		}
	}
}

// Node a has a disk from before b was added, and b one from after a was removed. Each is just like a last survivor.
// So both may override, but only with a first round, and the authority then lets only one of the two open a round.
func TestTwoNodesThatKnowNothingOfEachOtherOverrideOnlyWithAFirstRound(t *testing.T) {
	for _, name := range []string{"a", "b"} {
		for _, hasFirstRound := range []bool{false, true} {
			log := &Summary{Last: Position{2, 9}, Term: 2, Members: membersNamed(name + "yz")}
			_, action := surveyed(Report{
				Name: name, Log: log, Override: true, SkipsRounds: hasFirstRound, DisksAreCurrent: true,
				Gone: []string{"y", "z"}, Nodes: log.Members.Peers(),
			})
			if (action.Kind == Announce) != hasFirstRound {
				t.Errorf("promise 4: %s, with a first round (%t), does %+v", name, hasFirstRound, action)
			}
		}
	}
}

// The logs end with the removal of b, and only e knows that it was committed. Seed 9100733 of TestDisasters had this.
func TestVotersAgreeWhoOverridesWhileOneIsBeingRemoved(t *testing.T) {
	told := func(name, voters string, index uint64) Report {
		log := &Summary{Last: Position{2, index}, Term: 2, Members: membersNamed(voters)}
		return Report{
			Name: name, Log: log, Override: true, SkipsRounds: true, Gone: []string{"a"},
			Nodes: membersNamed("abcde").Peers(), From: Peer{Name: name},
		}
	}
	b, c, d, e := told("b", "abcde", 8), told("c", "abcde", 8), told("d", "abcde", 9), told("e", "acde", 9)
	for _, newest := range [][2]Report{{d, e}, {e, d}} {
		if _, action := surveyed(b, c, newest[0], newest[1]); action.Kind != Wait {
			t.Errorf("promise 4: b hears %s first, and does %+v", newest[0].Name, action)
		}
		if _, action := surveyed(c, b, newest[0], newest[1]); action.Kind != FetchLog {
			t.Errorf("c hears %s first, and does %+v", newest[0].Name, action)
		}
	}
}

// The log of d names five voters, and d then hears that only b, c and itself were left. Seed 2063 of TestDisasters had this.
func TestALostMajorityIsCountedAmongTheVotersThatWereLeft(t *testing.T) {
	d := idle("d", 9)
	d.Log.Members, d.Membership = membersNamed("abcde"), Membership{At: Position{2, 15}, Members: membersNamed("bcd")}
	d.Override, d.SkipsRounds, d.Gone, d.Nodes = true, true, []string{"b", "c"}, d.Log.Members.Peers()
	if _, action := surveyed(d); action.Kind != Wait || !strings.Contains(action.Reason, "no answer from a, e") {
		t.Errorf("promise 4: a may have overridden unheard, and d does %+v", action)
	}
}

// a has overridden without c. Then c turns up, with a log in which a has no vote.
func TestAGoneVoterThatTurnsUpLeadsToNoSecondOverride(t *testing.T) {
	b, c := idle("b", 9), idle("c", 15)
	c.Log.Members = membersNamed("bc")
	b.Override, b.SkipsRounds, b.Gone, b.Nodes = true, true, []string{"c"}, b.Log.Members.Peers()
	if _, action := surveyed(b, c); action.Kind != Wait || !strings.Contains(action.Reason, "no answer from a") {
		t.Errorf("promise 4: a may have overridden unheard, and b does %+v", action)
	}
}

// While b's survey is under way, a answers and then overrides, and a gone voter tells b that a had lost its vote.
// Seed 1467 of TestDisasters had this.
func TestANodeThatHasAnnouncedAnOverrideStaysTheFirst(t *testing.T) {
	a, b := idle("a", 9), idle("b", 9)
	for _, r := range []*Report{&a, &b} {
		r.Override, r.SkipsRounds, r.Gone, r.Nodes = true, true, []string{"c"}, r.Log.Members.Peers()
	}
	b.Membership, b.Announcements = Membership{At: Position{2, 15}, Members: membersNamed("bc")}, Announcements{"a": 2}
	if _, action := surveyed(b, a); action.Kind != Wait || !strings.Contains(action.Reason, "waiting for a") {
		t.Errorf("promise 4: a may have overridden, and b does %+v", action)
	}
	if _, action := surveyed(a, b); action.Kind != Announce {
		t.Errorf("a was cut short and is told again, and does %+v", action)
	}
}

// a was down for long enough to lose its vote. Then the power fails, and only c is lost.
func TestOneGoneNodeOfThreeCostsNoRoundThoughAnotherHadLostItsVote(t *testing.T) {
	a, b := idle("a", 5), toldThatDisksAreCurrent(idle("b", 9), "c")
	b.Candidates, b.Nodes, b.Log.Members = b.Log.Members.Peers(), b.Log.Members.Peers(), membersNamed("bc")
	if _, action := surveyed(b, a); action.Kind != Announce {
		t.Errorf("b has every write, and does %+v", action)
	}
}

// In that case b overrides while a stops, and is later lost. Then c turns up beside a.
func TestANodeThatHadLostItsVoteIsToldOfTheOverrideThatReliesOnIt(t *testing.T) {
	a, b, c := idle("a", 5), toldThatDisksAreCurrent(idle("b", 9), "c"), idle("c", 9)
	for _, r := range []*Report{&b, &c} {
		r.Candidates, r.Nodes, r.Log.Members = r.Log.Members.Peers(), r.Log.Members.Peers(), membersNamed("bc")
	}
	if _, first := surveyed(b, a); slices.Contains(first.Peers, a.From) {
		a.Announcements = a.Announcements.With("b", first.Term)
	}
	if _, action := surveyed(toldThatDisksAreCurrent(c, "b"), a); !needsFirstRound(action) {
		t.Errorf("b is gone, and c goes on from before its override: %+v", action)
	}
	if _, action := surveyed(c, a, Report{Name: "b", Log: &Summary{}}); !needsFirstRound(action) {
		t.Errorf("b has an empty disk, and c goes on from before its override: %+v", action)
	}
}
