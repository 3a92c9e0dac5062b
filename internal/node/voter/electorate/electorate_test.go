package electorate

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

// membersNamed makes a member for each letter; a capital is a learner.
func membersNamed(letters string) (ms recovery.Members) {
	for _, letter := range letters {
		name := strings.ToLower(string(letter))
		ms = append(ms, recovery.Member{
			ID: uint64(name[0]), Peer: recovery.Peer{Name: name}, Learner: name != string(letter),
		})
	}
	return ms
}

func TestFounders(t *testing.T) {
	for zones, want := range map[string]string{
		"x": "0", "xxx": "012", "xxxx": "0123", "xxyz": "0231", "xxxxyz": "04512", "xxxxxxxxxxxx": "01234", "xxxyyyzzz": "03614",
	} {
		var nodes []recovery.Peer
		for i, zone := range zones {
			nodes = append(nodes, recovery.Peer{Name: fmt.Sprint(i), Zone: string(zone)})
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
	for _, tc := range []struct{ name, members, zones, down, silent, ended, draining, revoked, slow, doubtful, bridge, want string }{
		{name: "nothing to do", members: "abcde", zones: "xxxxxx"},
		{name: "all of four vote", members: "abc", zones: "xxxx", want: "+d ^d"},
		{name: "but only while all work", members: "abcd", zones: "xxxx", down: "c", silent: "c", want: "-c"},
		{name: "a doubt is not enough", members: "abcd", zones: "xxxx", down: "c", silent: "c", doubtful: "c"},
		{name: "but it is for a spare", members: "abcde", zones: "xxxxxx", down: "c", silent: "c", doubtful: "c",
			want: "+f -c ^f"},
		{name: "a dead one of four", members: "abcd", zones: "xxxx", down: "c", silent: "c", ended: "c", want: "-c"},
		{name: "a bridge leads three", members: "abc", zones: "xxx", silent: "c", bridge: "b", want: ">b"},
		{name: "four need no bridge", members: "abcd", zones: "xxxx", silent: "c", bridge: "b"},
		{name: "a dead voter goes first", members: "abc", zones: "xxxx", down: "c", silent: "c", ended: "c",
			want: "-c +d ^d"},
		{name: "a silent one waits for its spare", members: "abc", zones: "xxxx", down: "c", silent: "c", want: "+d -c ^d"},
		{name: "which may be silent too", members: "abcde", zones: "xxxxxx", down: "e", silent: "ef", want: "+f"},
		{name: "a working voter goes last", members: "abc", zones: "xxxx", draining: "c", want: "+d ^d -c"},
		{
			name:    "a dead voter stays while the rest could not vote without it",
			members: "abc",
			zones:   "xxx",
			down:    "c",
			silent:  "bc",
		},
		{name: "no spare", members: "abc", zones: "xxx", down: "c", silent: "c", ended: "c", want: "-c"},
		{name: "no spare for a silent voter", members: "abc", zones: "xxx", down: "c", silent: "c"},
		{name: "no spare for a silent site", members: "abcde", zones: "xyzxy", down: "be", silent: "be"},
		{name: "no spare for a dead site", members: "abcde", zones: "xyzxy", down: "be", silent: "be", ended: "be"},
		{name: "one spare for two", members: "abcde", zones: "xyzxyz", down: "be", silent: "be", want: "+f -b ^f"},
		{name: "an operator takes a silent vote", members: "abcde", zones: "xxxxxx", down: "def", silent: "def",
			draining: "e", want: "-e"},
		{name: "a spare goes to a drain first", members: "abcde", zones: "xxxxxx", down: "d", silent: "d", draining: "e",
			want: "+f ^f -e"},
		{name: "a silent vote is the first that is too many", members: "abcde", zones: "xxxx", down: "d", silent: "d",
			want: "-d -e"},
		{name: "growing takes no silent vote", members: "abc", zones: "xxxxx", down: "c", silent: "c", want: "+d ^d +e ^e"},
		{name: "a working voter waits for a spare that works", members: "abc", zones: "xxxx", down: "d", draining: "c"},
		{name: "but does not lead meanwhile", members: "abc", zones: "xxxx", down: "d", draining: "a", want: ">b"},
		{name: "a draining node stands in for a dead voter", members: "abd", zones: "xxxx", down: "b", silent: "b", ended: "b",
			draining: "c", want: "-b +c ^c"},
		{name: "and for a silent one", members: "abd", zones: "xxxx", down: "b", silent: "b", draining: "c", want: "+c -b ^c"},
		{name: "it gets its vote back after a restart", members: "ab", zones: "xxxx", down: "d", draining: "c", want: "+c ^c"},
		{name: "it keeps its vote when the dead node is revoked", members: "abc", zones: "xxxx", down: "d", silent: "d",
			draining: "c", revoked: "d"},
		{name: "and takes that of a revoked voter", members: "abd", zones: "xxxx", down: "d", silent: "d",
			draining: "c", revoked: "d", want: "-d +c ^c"},
		{name: "one stands in for one", members: "abe", zones: "xxxxx", down: "c", draining: "de"},
		{name: "a revoked node stands in for nobody", members: "ab", zones: "xxxx", down: "d", revoked: "c"},
		{name: "never one voter", members: "ab", zones: "xx", draining: "b"},
		{name: "seen by the leader is not down", members: "abcd", zones: "xxxxx", down: "abcde"},
		{name: "nor of four", members: "abcd", zones: "xxxx", down: "abcd"},
		{name: "the quorum stays live", members: "abc", zones: "xxx", silent: "b", draining: "c"},
		{name: "grow", members: "abc", zones: "xxxxx", want: "+d ^d +e ^e"},
		{name: "shrink", members: "abcde", zones: "xxxxx", draining: "e", want: "-e"},
		{name: "four stay once the drain is over", members: "abcd", zones: "xxxx"},
		{name: "one too many", members: "abcdef", zones: "xxxxxx", want: "-b"},
		{name: "unlisted", members: "abd", zones: "xxx", want: "+c ^c -d"},
		{name: "a drained leader", members: "abc", zones: "xxxx", draining: "a", want: "+d ^d >b -a"},
		{name: "a slow leader hands over, and keeps its vote", members: "abcde", zones: "xxxxxx", slow: "ab", want: ">c"},
		{name: "spread over zones", members: "abcde", zones: "xxxyyz", want: "+f ^f -b"},
		{name: "a dead learner", members: "abD", zones: "xxxx", down: "d", silent: "d", want: "-d +c ^c"},
		{name: "a whole zone", members: "abcde", zones: "xyyzzxy", down: "de", silent: "de", want: "+f -d ^f"},
		{name: "a dead zone", members: "abcde", zones: "xyyzzxy", down: "de", silent: "de", ended: "de",
			want: "+f -d ^f +g -e ^g"},
		{name: "no zone gets the majority", members: "abcde", zones: "xyzxyxy", down: "c", silent: "c"},
		{name: "a vote moves within its zone", members: "abcde", zones: "xyzxyxy", down: "ce", silent: "ce",
			want: "+g -e ^g"},
		{name: "one of two zones has the majority anyway", members: "abcde", zones: "xyxyxx", down: "d", silent: "d",
			want: "+f -d ^f"},
	} {
		s := State{Leader: "a", Members: membersNamed(tc.members), Live: map[string]recovery.Report{}, Bridge: tc.bridge}
		s.Ended, s.Doubtful = map[string]bool{}, map[string]bool{tc.doubtful: true}
		for i, zone := range tc.zones {
			name := string(rune('a' + i))
			s.Ended[name] = strings.Contains(tc.ended, name)
			s.Nodes = append(s.Nodes, Node{
				recovery.Peer{Name: name, Zone: string(zone)}, strings.Contains(tc.down, name),
				strings.Contains(tc.draining+tc.revoked, name), strings.Contains(tc.slow, name),
				strings.Contains(tc.draining, name),
			})
		}
		for _, name := range strings.Split("abcdefg", "") {
			if !strings.Contains(tc.silent, name) {
				s.Live[name] = recovery.Report{}
			}
		}
		if got := play(s); got != tc.want {
			t.Errorf("%s: %q, want %q", tc.name, got, tc.want)
		}
	}
}

func play(s State) string {
	var moves []string
	for m := s.NextMove(); m.Kind != Stay && len(moves) < 20; m = s.NextMove() {
		i := s.Members.Index(m.Member.ID)
		switch m.Kind {
		case Add:
			s.Members = append(s.Members, membersNamed(strings.ToUpper(m.Member.Name))...)
		case Promote:
			s.Members[i].Learner = false
		case Remove:
			s.Members = slices.Delete(s.Members, i, i+1)
		case HandOver:
			s.Leader = m.Member.Name
		}
		moves = append(moves, map[Kind]string{Add: "+", Promote: "^", Remove: "-", HandOver: ">"}[m.Kind]+m.Member.Name)
	}
	return strings.Join(moves, " ")
}

func TestMovesOnReports(t *testing.T) {
	disk := func(ms time.Duration) recovery.Report { return recovery.Report{FastestSync: ms * time.Millisecond} }
	for _, tc := range []struct {
		name    string
		a, b, c recovery.Report
		kind    Kind
		node    string
	}{
		{"a slow leader", disk(400), disk(300), disk(5), HandOver, "c"},
		{
			"the others slow in spells", disk(400), disk(300),
			recovery.Report{FastestSync: time.Millisecond, SlowestSync: 300 * time.Millisecond}, Stay, "",
		},
		{"just over five times as slow", disk(600), disk(300), disk(119), HandOver, "c"},
		{"just too slow", disk(151), disk(300), disk(5), HandOver, "c"},
		{"all slow", disk(400), disk(300), disk(200), Stay, ""},
	} {
		s := State{
			Leader:  "a",
			Members: membersNamed("abc"),
			Live:    map[string]recovery.Report{"a": tc.a, "b": tc.b, "c": tc.c},
		}
		for _, m := range s.Members {
			s.Nodes = append(s.Nodes, Node{Peer: m.Peer})
		}
		if m := s.NextMove(); m.Kind != tc.kind || m.Member.Name != tc.node {
			t.Errorf("%s: %+v", tc.name, m)
		}
	}
}
