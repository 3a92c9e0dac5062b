package voter

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

// "gone" has lost its vote to "new", which is no member and still believes that there are three voters.
func TestVotersSayThatTheLedgerLacksACopy(t *testing.T) {
	var nodes []Node
	for _, name := range []string{"a", "b", "new"} {
		nodes = append(nodes, Node{Peer: recovery.Peer{Name: name}})
	}
	if !lacksCopies("a", Status{Role: RoleVoter, Voters: []string{"a", "b"}}, nodes) {
		t.Error("one of only two voters says that the ledger has all its copies")
	}
	if lacksCopies("a", Status{Role: RoleVoter, Voters: []string{"a", "b", "new"}}, nodes) {
		t.Error("one of three voters says that the ledger lacks a copy")
	}
}
