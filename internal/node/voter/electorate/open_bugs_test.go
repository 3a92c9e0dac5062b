package electorate

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
)

func stateOf(leader, voters, nodes string, live map[string]recovery.Report) State {
	s := State{Leader: leader, Members: membersNamed(voters), Live: live}
	for _, m := range membersNamed(nodes) {
		s.Nodes = append(s.Nodes, Node{Peer: m.Peer})
	}
	return s
}

// Nodes a and b cannot reach each other, and the disk of c is slow.
func TestTheLeadDoesNotGoBackAndForth(t *testing.T) {
	if knownbug.Stands(t, "bug 642", "hands it back") {
		return
	}
	quick, slow := recovery.Report{FastestSync: time.Millisecond}, recovery.Report{FastestSync: 400 * time.Millisecond}
	atA := stateOf("a", "abc", "abc", map[string]recovery.Report{"a": quick, "c": slow})
	atA.Bridge = "c"
	atC := stateOf("c", "abc", "abc", map[string]recovery.Report{"a": quick, "b": quick, "c": slow})
	if there, back := atA.NextMove(), atC.NextMove(); there.Kind == HandOver && back.Kind == HandOver {
		t.Fatalf("a hands the lead to %s, which hands it back to %s", there.Member.Name, back.Member.Name)
	}
}

// Voter e answers every probe, and its log has taken nothing for a hundred thousand entries.
func TestAVoterWhoseLogHangsGivesItsVoteToASpare(t *testing.T) {
	if knownbug.Stands(t, "bug 639", "keeps its vote") {
		return
	}
	current, stuck := recovery.Report{Holds: recovery.Position{Term: 2, Index: 100_010}}, recovery.Report{}
	stuck.Holds = recovery.Position{Term: 2, Index: 10}
	live := map[string]recovery.Report{"a": current, "b": current, "c": current, "d": current, "e": stuck}
	if stateOf("a", "abcde", "abcdefg", live).NextMove().Kind == Stay {
		t.Fatal("e keeps its vote")
	}
}
