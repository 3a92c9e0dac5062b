package voter

import (
	"strings"
	"testing"
)

// The node is a.
func TestAwaitsVote(t *testing.T) {
	for _, tc := range []struct {
		name, role, voters, nodes, draining string
		want                                bool
	}{
		{name: "it votes", role: RoleVoter, voters: "ab", nodes: "abc"},
		{name: "it catches up", role: RoleWaiting, voters: "abc", nodes: "abc", want: true},
		{name: "it learns", role: RoleLearner, voters: "bc", nodes: "abc", want: true},
		{name: "its seat was taken away", role: RoleNone, voters: "bc", nodes: "abc", want: true},
		{name: "its seat is being taken up", role: RoleNone, voters: "abc", nodes: "abcd", want: true},
		{name: "its seat went to another", role: RoleNone, voters: "bcd", nodes: "abcd"},
		{name: "it is the fifth node", role: RoleNone, voters: "bcd", nodes: "abcde", want: true},
		{name: "it is leaving", role: RoleNone, voters: "bc", nodes: "abcd", draining: "a"},
		{name: "it knows of no nodes yet", role: RoleNone, voters: "bc", want: true},
	} {
		var nodes []Node
		for name := range strings.SplitSeq(tc.nodes, "") {
			nodes = append(nodes, Node{Peer: Peer{Name: name}, Draining: name == tc.draining})
		}
		if got := awaitsVote("a", Status{Role: tc.role, Voters: strings.Split(tc.voters, "")}, nodes); got != tc.want {
			t.Errorf("%s: %v", tc.name, got)
		}
	}
}
