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
	// NodesToMarkVoters is the smallest cluster that can have three groups. Of two, one must have most of the votes.
	NodesToMarkVoters = 3 * round.Replicas
	// fewestVoters is how many there will soon be at least, even if fewer are marked yet.
	fewestVoters = 3
)

// withoutVoters returns the ring without its voters, unless they are too large a part of it.
func withoutVoters(ring []round.Node) []round.Node {
	others := slices.DeleteFunc(slices.Clone(ring), func(n round.Node) bool { return n.Votes })
	if max(len(ring)-len(others), fewestVoters)*nodesPerSparedVoter > len(ring) {
		return ring
	}
	return others
}

// spreadVotes reorders a ring that is to be cut into groups, so that they have about as many voters each.
// Otherwise the loss or the overload of one group could stop the ledger. Only nodes of one zone change places.
func spreadVotes(ring []round.Node, groups int) []round.Node {
	ring = slices.Clone(ring)
	groupAt, votes := groupsAt(len(ring), groups), make([]int, groups)
	for i, n := range ring {
		if n.Votes {
			votes[groupAt[i]]++
		}
	}
	for i := range ring {
		if !ring[i].Votes {
			continue
		}
		votes[groupAt[i]]--
		best := i
		for j, other := range ring {
			if !other.Votes && other.Zone == ring[i].Zone && votes[groupAt[j]] < votes[groupAt[best]] {
				best = j
			}
		}
		ring[i], ring[best] = ring[best], ring[i]
		votes[groupAt[best]]++
	}
	return ring
}
