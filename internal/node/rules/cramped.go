package rules

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// MarkCramped records that a node has no room for the sums of this model's round n. Its shards of
// that round then move, if other nodes can take them, while it stays in service for the other models.
func (s *State) MarkCramped(n round.Number, node round.NodeName) *Change {
	if !s.MayBecomeCramped(n, node) {
		return nil
	}
	r, c := s.Rounds[n], s.edit()
	c.editRound(r).Cramped = append(slices.Clone(r.Cramped), node)
	return c
}

// MayBecomeCramped reports whether MarkCramped would change anything.
func (s *State) MayBecomeCramped(n round.Number, node round.NodeName) bool {
	r := s.Rounds[n]
	return r != nil && r.Phase != round.Retired && !slices.Contains(r.Cramped, node)
}

// MarkRoomy takes that mark back.
func (s *State) MarkRoomy(n round.Number, node round.NodeName) *Change {
	r := s.Rounds[n]
	if r == nil || !slices.Contains(r.Cramped, node) {
		return nil
	}
	c := s.edit()
	c.editRound(r).Cramped = slices.DeleteFunc(slices.Clone(r.Cramped), func(n round.NodeName) bool { return n == node })
	return c
}

// WorksFor reports whether a node is up, and has room for a round. The round may be nil.
func WorksFor(r *round.Round, node round.Node) bool {
	return !node.Down && (r == nil || !slices.Contains(r.Cramped, node.Name))
}

func (s *State) workingFor(r *round.Round, except round.NodeName) (working int) {
	for _, node := range s.Nodes {
		if WorksFor(r, node) && node.Name != except {
			working++
		}
	}
	return working
}

// CannotDoWithout reports whether a round has yet to publish, and too few other nodes work for it.
func (s *State) CannotDoWithout(r *round.Round, node round.NodeName) bool {
	return !r.IsPublished() && s.workingFor(r, node) < round.VouchersNeeded
}

// headFor returns the head by which a round's replicas are replaced. A node that is cramped counts as down in it,
// unless that leaves too few: it may have room again, and is then better than a dead one.
func (s *State) headFor(r *round.Round) *round.Head {
	if len(r.Cramped) == 0 || s.HasNoThirdDisk(r) {
		return &s.Head
	}
	h := s.Head
	h.Nodes = slices.Clone(h.Nodes)
	for i, node := range h.Nodes {
		h.Nodes[i].Down = !WorksFor(r, node)
	}
	return &h
}
