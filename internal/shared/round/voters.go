package round

import "slices"

// A voter's work for the ledger grows with the whole cluster, and the work for a group
// does not. In a large cluster the voters' groups would have the slowest banks, so the
// voters get none. In a smaller one, the other nodes would miss their help more.
const (
	// nodesPerSparedVoter bounds what that adds to the other nodes' load, to a ninth.
	nodesPerSparedVoter = 10
	nodesToSpareVoters  = 5 * nodesPerSparedVoter
)

// MarkVoter records whether a node has a vote, if the cluster is large enough for that to matter.
func (s *State) MarkVoter(name NodeName, votes bool) *Change {
	i, known := s.findNode(name)
	if votes = votes && len(s.Nodes) >= nodesToSpareVoters; !known || s.Nodes[i].Votes == votes {
		return nil
	}
	c := s.edit()
	c.Head.Nodes[i].Votes = votes
	return c
}

// withoutVoters returns the ring without its voters, unless they are too large a part of it.
func withoutVoters(ring []Node) []Node {
	others := slices.DeleteFunc(slices.Clone(ring), func(n Node) bool { return n.Votes })
	if (len(ring)-len(others))*nodesPerSparedVoter > len(ring) {
		return ring
	}
	return others
}
