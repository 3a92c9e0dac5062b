package voter

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// seatsNamed makes a seat for each letter; a capital is a learner.
func seatsNamed(letters string) (ss seats) {
	for _, letter := range letters {
		name := strings.ToLower(string(letter))
		ss = append(ss, seat{ID: uint64(name[0]), Name: name, Learner: name != string(letter)})
	}
	return ss
}

func TestCompare(t *testing.T) {
	log := func(name string, term, index uint64, voters string) report {
		return report{Name: name, Log: &summary{position{term, index}, term, seatsNamed(voters)}}
	}
	empty := func(name string) report { return report{Name: name, Log: &summary{}} }
	witness := empty("d")
	witness.Roster = roster{position{2, 50}, seatsNamed("abc")}
	for _, tc := range []struct {
		name             string
		reports          []report
		newest, obstacle string
	}{
		{"a tie goes to oneself", []report{log("a", 2, 9, "abc"), log("b", 2, 9, "abc"), empty("c")}, "a", ""},
		{"term before length", []report{log("a", 2, 90, "abc"), log("b", 3, 9, "abc"), log("c", 2, 9, "abc")}, "b", ""},
		{"a majority is not enough", []report{log("a", 2, 9, "abc"), log("b", 2, 9, "abc")}, "a", "no answer from c"},
		{"a learner is not needed", []report{log("a", 2, 9, "abC"), log("b", 2, 9, "abC")}, "a", ""},
		{"the newest log names the voters", []report{log("a", 2, 9, "abc"), log("b", 2, 20, "bde"), empty("c")}, "b", "no answer from d, e"},
		{"a leader may still count old acks", []report{log("a", 2, 9, "ab"), {Name: "b", Leader: "b"}}, "a", "running voters"},
		{"a witness vetoes", []report{log("a", 2, 9, "abc"), empty("b"), empty("c"), witness}, "a", "d saw entry 50"},
		{"nothing comes of nothing", []report{empty("a"), empty("b"), empty("c")}, "a", noLedger},
		{"founders disagree", []report{log("a", 1, 1, "ab"), log("b", 1, 1, "abc")}, "a", "other founders"},
	} {
		c := compare(tc.reports[0], tc.reports[1:])
		if c.newest.Name != tc.newest || !strings.Contains(c.obstacle, tc.obstacle) || (c.obstacle == "") != (tc.obstacle == "") {
			t.Errorf("%s: newest %s, obstacle %q", tc.name, c.newest.Name, c.obstacle)
		}
	}
	candidate := log("b", 2, 8, "ab")
	candidate.Log.Term = 7
	if c := compare(log("a", 2, 9, "ab"), []report{candidate}); c.term != 7 {
		t.Errorf("term %d forgets an election", c.term)
	}
}

func TestLogContinuesDatabase(t *testing.T) {
	l := raftLog{Base: position{1, 10}, Term: 3, Commit: 12}
	for i, term := range []uint64{1, 2, 2} {
		l.Entries = append(l.Entries, &raftpb.Entry{Term: &term, Index: new(uint64(11 + i))})
	}
	for db, want := range map[position]position{
		{1, 10}: {2, 13}, {2, 12}: {2, 13}, {2, 13}: {2, 13},
		{1, 5}: {1, 5}, {3, 12}: {3, 12}, {2, 20}: {2, 20}, // a gap, a conflict, a database ahead
	} {
		if rest := l.from(db); rest.last() != want || rest.Commit < db.Index || rest.Commit > want.Index {
			t.Errorf("after %v: ends at %v with commit %d", db, rest.last(), rest.Commit)
		}
	}
}

func TestUnappliedMembershipCounts(t *testing.T) {
	var l raftLog
	change := func(kind raftpb.ConfChangeType, letter string) {
		s := seatsNamed(letter)[0]
		detail, _ := json.Marshal(s.member())
		data, _ := proto.Marshal(&raftpb.ConfChange{Type: &kind, NodeId: &s.ID, Context: detail})
		l.Entries = append(l.Entries, &raftpb.Entry{Index: new(uint64(len(l.Entries) + 1)), Type: raftpb.EntryConfChange.Enum(), Data: data})
	}
	change(raftpb.ConfChangeAddLearnerNode, "D")
	change(raftpb.ConfChangeAddNode, "d")
	change(raftpb.ConfChangeRemoveNode, "a")
	for commit, want := range map[uint64]string{2: "abcd", 3: "bcd"} {
		l.Commit = commit
		if got := l.summarize(roster{Seats: seatsNamed("abc")}).Seats; !slices.Equal(got, seatsNamed(want)) {
			t.Errorf("committed up to %d: %v", commit, got)
		}
	}
}

func TestFounders(t *testing.T) {
	for zones, want := range map[string]string{"x": "0", "xxxx": "012", "xxyz": "023", "xxxxxxxxxxxx": "01234", "xxxyyyzzz": "03614"} {
		var nodes []Peer
		for i, zone := range zones {
			nodes = append(nodes, Peer{Name: fmt.Sprint(i), Zone: string(zone)})
		}
		slices.Reverse(nodes)
		got := ""
		for _, p := range Founders(nodes) {
			got += p.Name
		}
		if got != want {
			t.Errorf("zones %s: founders %s, want %s", zones, got, want)
		}
	}
}

// Each case plays moves until there are none. Nodes are a, b, c... and a leads.
func TestMoves(t *testing.T) {
	for _, tc := range []struct{ name, seats, zones, down, silent, draining, want string }{
		{name: "nothing to do", seats: "abc", zones: "xxxx"},
		{name: "a dead voter goes first", seats: "abc", zones: "xxxx", down: "c", silent: "c", want: "-c +d ^d"},
		{name: "a working voter goes last", seats: "abc", zones: "xxxx", draining: "c", want: "+d ^d -c"},
		{name: "a dead voter stays while the rest could not vote without it", seats: "abc", zones: "xxx", down: "c", silent: "bc"},
		{name: "no spare", seats: "abc", zones: "xxx", down: "c", silent: "c", want: "-c"},
		{name: "never one voter", seats: "ab", zones: "xx", draining: "b"},
		{name: "seen by the leader is not down", seats: "abc", zones: "xxxx", down: "abc"},
		{name: "the quorum stays live", seats: "abc", zones: "xxx", silent: "b", draining: "c"},
		{name: "grow", seats: "abc", zones: "xxxxx", want: "+d ^d +e ^e"},
		{name: "shrink", seats: "abcde", zones: "xxxxx", draining: "e", want: "-e -b"},
		{name: "unlisted", seats: "abd", zones: "xxx", want: "+c ^c -d"},
		{name: "a drained leader", seats: "abc", zones: "xxxx", draining: "a", want: "+d ^d >b -a"},
		{name: "spread over zones", seats: "abc", zones: "xxyz", want: "+d ^d -b"},
		{name: "a dead learner", seats: "abD", zones: "xxxx", down: "d", silent: "d", want: "-d +c ^c"},
		{name: "a whole zone", seats: "abcde", zones: "xyyzzxy", down: "de", silent: "de", want: "-d -e +f ^f +g ^g"},
	} {
		s := situation{leader: "a", seats: seatsNamed(tc.seats), live: map[string]report{}}
		for i, zone := range tc.zones {
			name := string(rune('a' + i))
			s.nodes = append(s.nodes, Node{Peer{Name: name, Zone: string(zone)}, strings.Contains(tc.down, name), strings.Contains(tc.draining, name)})
		}
		for _, name := range strings.Split("abcdefg", "") {
			if !strings.Contains(tc.silent, name) {
				s.live[name] = report{}
			}
		}
		if got := play(s); got != tc.want {
			t.Errorf("%s: %q, want %q", tc.name, got, tc.want)
		}
	}
}

func play(s situation) string {
	var moves []string
	for m := s.nextMove(); m.kind != stay && len(moves) < 20; m = s.nextMove() {
		i := s.seats.index(m.seat.ID)
		switch m.kind {
		case add:
			s.seats = append(s.seats, seatsNamed(strings.ToUpper(m.seat.Name))...)
		case promote:
			s.seats[i].Learner = false
		case remove:
			s.seats = slices.Delete(s.seats, i, i+1)
		case handOver:
			s.leader = m.seat.Name
		}
		moves = append(moves, map[moveKind]string{add: "+", promote: "^", remove: "-", handOver: ">"}[m.kind]+m.seat.Name)
	}
	return strings.Join(moves, " ")
}

func TestMovesOnReports(t *testing.T) {
	disk := func(ms time.Duration) report { return report{SyncTime: ms * time.Millisecond} }
	for _, tc := range []struct {
		name    string
		a, b, c report
		kind    moveKind
		node    string
	}{
		{"a slow leader", disk(400), disk(300), disk(5), handOver, "c"},
		{"the others slow in spells", disk(400), disk(300), report{SyncTime: time.Millisecond, SlowestSync: 300 * time.Millisecond}, stay, ""},
		{"all slow", disk(400), disk(300), disk(200), stay, ""},
	} {
		s := situation{leader: "a", seats: seatsNamed("abc"), live: map[string]report{"a": tc.a, "b": tc.b, "c": tc.c}}
		for _, seat := range s.seats {
			s.nodes = append(s.nodes, Node{Peer: seat.peer()})
		}
		if m := s.nextMove(); m.kind != tc.kind || m.seat.Name != tc.node {
			t.Errorf("%s: %+v", tc.name, m)
		}
	}
}

func TestCompactionPoint(t *testing.T) {
	passes := func(n int, step int64) (revisions []int64) {
		for i := range int64(n) {
			revisions = append(revisions, 100+i*step)
		}
		return revisions
	}
	for _, tc := range []struct {
		revisions []int64
		want      int64
	}{{passes(2, 50_000), 0}, {passes(12, 10), 0}, {passes(13, 10), 100}, {passes(13, 10_000), 95_100}} {
		if got := compactionPoint(tc.revisions); got != tc.want {
			t.Errorf("%v: %d, want %d", tc.revisions, got, tc.want)
		}
	}
}

func TestLogIsKeptUntilItsWitnessIsOnDisk(t *testing.T) {
	v := &Voter{cfg: Config{Self: Peer{Name: "c"}}, disk: disk(t.TempDir())}
	must(t, os.Mkdir(v.disk.dataDir(1), 0o700))
	v.roster = roster{position{2, 10}, seatsNamed("abc")}
	if err := v.giveUpLog(); err != nil || generationOf(t, v.disk) == 0 {
		t.Fatalf("the log went while the node knew only of a roster that seats it: %v", err)
	}
	v.roster = roster{position{2, 20}, seatsNamed("abd")}
	obstacle := v.disk.path(rosterFile + ".tmp")
	must(t, os.Mkdir(obstacle, 0o700))
	if v.giveUpLog() == nil || generationOf(t, v.disk) == 0 {
		t.Fatal("the log went though the roster could not be saved")
	}
	must(t, os.Remove(obstacle))
	must(t, v.giveUpLog())
	var saved roster
	must(t, v.disk.readJSON(rosterFile, &saved))
	if generationOf(t, v.disk) != 0 || saved.At != v.roster.At {
		t.Errorf("log %d is left, beside the roster %+v", generationOf(t, v.disk), saved)
	}
}

func generationOf(t *testing.T, d disk) int {
	n, err := d.generation()
	must(t, err)
	return n
}
