package control

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// watchers is how many other nodes watch each node.
const watchers = 3

// ringAfter returns the other nodes, in their order on a ring of hashes, so that nodes which fail together are rarely
// each other's only watchers. It leaves out those that are down and revoked, which never come back.
func ringAfter(s *rules.State, name round.NodeName) []round.Node {
	ring := slices.DeleteFunc(slices.Clone(s.Nodes), func(node round.Node) bool {
		return node.Down && node.Name != name && s.Revoked.Has(round.RevocationOfNode(node.Name))
	})
	position := map[round.NodeName]round.Hash{}
	for _, node := range ring {
		position[node.Name] = round.HashOf([]byte(node.Name))
	}
	slices.SortFunc(ring, func(a, b round.Node) int {
		x, y := position[a.Name], position[b.Name]
		return slices.Compare(x[:], y[:])
	})
	i := slices.IndexFunc(ring, func(node round.Node) bool { return node.Name == name })
	if i < 0 {
		return nil
	}
	return slices.Concat(ring[i+1:], ring[:i])
}

// neighbours is watched, without the nodes that are marked down.
func (c *Controller) neighbours(s *rules.State) []round.Node {
	return slices.DeleteFunc(c.watched(s), func(node round.Node) bool { return node.Down })
}

// watched returns the next nodes on the ring, up to the third that is neither down nor quiet. If those three share one
// other zone, it goes on to the first node outside that. Each node is so watched from two zones.
func (c *Controller) watched(s *rules.State) []round.Node {
	me, _ := s.Node(c.self)
	others := ringAfter(s, c.self)
	var zones []string
	for i, node := range others {
		if node.Down || node.Quiet {
			continue
		}
		zones = append(zones, node.Zone)
		isOtherZone := func(zone string) bool { return zone != node.Zone }
		if len(zones) >= watchers && (node.Zone == me.Zone || slices.ContainsFunc(zones, isOtherZone)) {
			return others[:i+1]
		}
	}
	return others
}
