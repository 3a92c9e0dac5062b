package control

import (
	"context"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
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

// neighbours returns the next nodes on the ring that are up.
func (c *Controller) neighbours(s *rules.State) []round.Node {
	return slices.DeleteFunc(c.watched(s), func(node round.Node) bool { return node.Down })
}

// watched is neighbours, with the nodes between them that are marked down. If the neighbours share one other zone, it
// goes on to the first node outside that. Each node is so watched from two zones.
func (c *Controller) watched(s *rules.State) []round.Node {
	me, _ := s.Node(c.self)
	others := ringAfter(s, c.self)
	var zones []string
	for i, node := range others {
		if node.Down {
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

// FindsFit names the nodes that this one has just probed, and would not mark down. It is empty if this one is no judge.
func (c *Controller) FindsFit() []round.NodeName {
	if names := c.findsFit.Load(); names != nil {
		return *names
	}
	return nil
}

// isKeptDown reports whether most of a node's watchers have yet to find it fit. That it answers this node
// shows little, since both may be where nobody else can call them. A watcher that is no judge objects to nobody.
func (c *Controller) isKeptDown(ctx context.Context, s *rules.State, name round.NodeName) bool {
	asked := slices.DeleteFunc(ringAfter(s, name), func(node round.Node) bool { return node.Down })
	asked = asked[max(len(asked)-watchers, 0):]
	ctx, cancel := context.WithTimeout(ctx, timing.ProbeTimeout)
	defer cancel()
	keep, release := 0, 0
	for answer := range peers.All(ctx, asked, c.Peers.Health) {
		if answer.Err == nil && len(answer.Value.FindsFit) > 0 && !slices.Contains(answer.Value.FindsFit, name) {
			keep++
		} else {
			release++
		}
		if 2*keep > len(asked) || 2*release >= len(asked) {
			break
		}
	}
	return 2*keep > len(asked)
}
