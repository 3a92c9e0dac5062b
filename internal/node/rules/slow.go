package rules

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// maxSlowFraction bounds the nodes that can be marked slow to one in so many. If more
// seem slow, the rest could not take their work either.
const maxSlowFraction = 3

// MarkSlow records whether one incarnation of a node is slow.
func (s *State) MarkSlow(name round.NodeName, incarnation uint64, slow bool) *Change {
	i, known := s.IndexOf(name)
	if !known || s.Nodes[i].Incarnation != incarnation || s.Nodes[i].Slow == slow {
		return nil
	}
	marked := len(slices.DeleteFunc(slices.Clone(s.Nodes), func(n round.Node) bool { return !n.Slow || !n.Usable() }))
	if slow && (marked+1)*maxSlowFraction > len(s.UsableNodes()) {
		return nil
	}
	c := s.edit()
	c.Head.Nodes[i].Slow = slow
	return c
}
