package rules

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// MarkCramped records that a node has no room for the sums of this model's round n. Its shards of
// that round then move, if other nodes can take them, while it stays in service for the other models.
func (s *State) MarkCramped(n round.Number, node round.NodeName) *Change {
	r := s.Rounds[n]
	if r == nil || r.IsPublished() || slices.Contains(r.Cramped, node) {
		return nil
	}
	c := s.edit()
	c.editRound(r).Cramped = append(slices.Clone(r.Cramped), node)
	return c
}

// headFor returns the head by which a round's replicas are replaced. A node that is cramped counts as down in it.
func (s *State) headFor(r *round.Round) *round.Head {
	if len(r.Cramped) == 0 {
		return &s.Head
	}
	h, roomy := s.Head, 0
	h.Nodes = slices.Clone(h.Nodes)
	for i, node := range h.Nodes {
		h.Nodes[i].Down = node.Down || slices.Contains(r.Cramped, node.Name)
		if h.Nodes[i].Usable() {
			roomy++
		}
	}
	if roomy < round.Replicas {
		return &s.Head // A cramped node may have room again, and is then better than a dead one.
	}
	return &h
}
