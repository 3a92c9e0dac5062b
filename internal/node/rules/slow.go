package rules

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// maxSlowFraction bounds the nodes that can be marked slow to one in so many. If more
// seem slow, the rest could not take their work either.
const maxSlowFraction = 3

// MarkSlow records whether one incarnation of a node is slow. A zone shares its link,
// so all of one can be marked whatever its size, while three other nodes work.
func (s *State) MarkSlow(name round.NodeName, incarnation uint64, slow bool) *Change {
	node, _ := s.Node(name)
	zone := slices.DeleteFunc(slices.Clone(s.Nodes), func(n round.Node) bool { return n.Zone != node.Zone })
	marked := slices.DeleteFunc(slices.Clone(s.Nodes), func(n round.Node) bool { return !n.Slow || !n.Usable() })
	isOneZone := s.CanSpare(zone...) && !slices.ContainsFunc(marked, func(n round.Node) bool { return n.Zone != node.Zone })
	if slow && (len(marked)+1)*maxSlowFraction > len(s.UsableNodes()) && !isOneZone {
		return nil
	}
	nodes := []round.Node{{Name: name, Incarnation: incarnation}}
	return s.editNodes(nodes, func(n *round.Node, _ round.Node) { n.Slow = slow })
}

// MarkStarved marks some nodes slow that get almost no processor time. They do so little that the others
// lose nothing by taking their work, so up to half of the nodes can be marked, if those that remain make a group.
func (s *State) MarkStarved(nodes []round.Node) *Change {
	usable := s.countNodes(func(n round.Node) bool { return n.Usable() && !n.Quiet })
	working := s.countNodes(round.Node.TakesWork)
	mustRemain := min(usable-usable/maxSlowFraction, max((usable+1)/2, round.Replicas))
	return s.editNodes(nodes, func(n *round.Node, _ round.Node) {
		if n.TakesWork() && working > mustRemain {
			n.Slow = true
			working--
		}
	})
}

// leastLag is the fewest banks by which a group can be behind. Fewer may be chance.
const leastLag = 10

// GroupsBehind returns the groups of an open round in which less than half as large a part
// of the banks have receipts as in the middle group.
func (s *State) GroupsBehind(r *round.Round) (behind []int) {
	if r.Phase != round.Open || len(r.Groups) < 2 || len(r.GroupBanks) != len(r.Groups) {
		return nil
	}
	parts := make([]float64, len(r.Groups))
	for group, banks := range r.GroupBanks {
		// A group that the view follows also counts by its summary, or it would always seem to be ahead.
		parts[group] = float64(s.SummaryOf(round.GroupID{Round: r.Number, Group: group}).Banks) / float64(max(banks, 1))
	}
	usual := slices.Sorted(slices.Values(parts))[len(parts)/2]
	for group, part := range parts {
		if part < usual/2 && (usual-part)*float64(r.GroupBanks[group]) >= leastLag {
			behind = append(behind, group)
		}
	}
	return behind
}

// IsBehind reports whether a node serves only such groups. One that has come to their help does not.
func (s *State) IsBehind(name round.NodeName) bool {
	r := s.Current()
	if r == nil {
		return false
	}
	behind := s.GroupsBehind(r)
	if len(behind) == 0 {
		return false
	}
	served := r.GroupsOf(name)
	return len(served) > 0 && !slices.ContainsFunc(served, func(group int) bool { return !slices.Contains(behind, group) })
}
