package place

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A voter's work for the ledger grows with the whole cluster, and the work for a group
// does not. In a large cluster the voters' groups would have the slowest banks, so the
// voters get none. In a smaller one, the other nodes would miss their help more.
const (
	// nodesPerSparedVoter bounds what that adds to the other nodes' load, to a ninth.
	nodesPerSparedVoter = 10
	// NodesToSpareVoters is the size of cluster from which voters are marked.
	NodesToSpareVoters = 5 * nodesPerSparedVoter
)

// withoutVoters returns the ring without its voters, unless they are too large a part of it.
func withoutVoters(ring []round.Node) []round.Node {
	others := slices.DeleteFunc(slices.Clone(ring), func(n round.Node) bool { return n.Votes })
	if (len(ring)-len(others))*nodesPerSparedVoter > len(ring) {
		return ring
	}
	return others
}
