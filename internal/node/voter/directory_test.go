package voter

import (
	"fmt"
	"slices"
	"testing"
)

func TestNodesSpreadOverTheVoters(t *testing.T) {
	for _, voters := range []int{3, 5} {
		served := make([]int, voters)
		for i := range 100 {
			served[homeOf(fmt.Sprintf("node-%d", i+1), voters)]++
		}
		if slices.Max(served) > 150/voters {
			t.Errorf("%d voters serve %v nodes", voters, served)
		}
	}
}

func TestANodeWithNoVoteUsesAVoterOfItsOwnZone(t *testing.T) {
	var nodes, voters []Peer
	for i := range 30 {
		nodes = append(nodes, Peer{Name: fmt.Sprint("node-", i), Zone: fmt.Sprint("zone-", i%3)})
	}
	for _, node := range nodes[:5] {
		voters = append(voters, Peer{Name: node.Name})
	}
	for _, node := range nodes[5:] {
		if home := nodes[homeIn(node, voters, nodes)]; home.Zone != node.Zone {
			t.Errorf("%v talks to %v", node, home)
		}
	}
}

// The disk is from before a restore onto other ports, and the node's kit from after it.
func TestANodeIsCalledAtTheAddressThatItLastGave(t *testing.T) {
	old, moved := Peer{Name: "b", PeerURL: "https://b:1"}, Peer{Name: "b", PeerURL: "https://b:2"}
	d := &directory{seeds: []Peer{moved}, saved: savedPeers{Nodes: []Peer{old}}}
	d.introduce(old)
	d.introduce(moved)
	if got := d.others([]Peer{old}); !slices.Equal(got, []Peer{moved}) {
		t.Errorf("it calls %v", got)
	}
}
