package rules

import (
	"cmp"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/custody"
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

// CrampedIn returns the rounds in which a node has that mark, the newest first.
func (s *State) CrampedIn(node round.NodeName) (marked []*round.Round) {
	for _, r := range s.Rounds {
		if r.Params != nil && slices.Contains(r.Cramped, node) {
			marked = append(marked, r)
		}
	}
	slices.SortFunc(marked, func(a, b *round.Round) int { return cmp.Compare(b.Number, a.Number) })
	return marked
}

// WorksFor reports whether a node is up, and has room for a round. The round may be nil.
func WorksFor(r *round.Round, node round.Node) bool {
	return !node.Down && (!heedsMarks(r) || !slices.Contains(r.Cramped, node.Name))
}

// heedsMarks is false once a round has retired. It needs room only for results then.
func heedsMarks(r *round.Round) bool { return r != nil && r.Phase != round.Retired }

func (s *State) countNodes(counts func(round.Node) bool) (n int) {
	for _, node := range s.Nodes {
		if counts(node) {
			n++
		}
	}
	return n
}

func (s *State) workingFor(r *round.Round, except round.NodeName) int {
	return s.countNodes(func(node round.Node) bool { return WorksFor(r, node) && node.Name != except })
}

// CannotDoWithout reports whether a round has yet to publish, and too few other nodes work for it.
func (s *State) CannotDoWithout(r *round.Round, node round.NodeName) bool {
	return !r.IsPublished() && s.workingFor(r, node) < round.VouchersNeeded
}

// headFor returns the head by which a round's replicas are replaced. A node that is cramped or quiet counts as down
// in it, unless that leaves too few: it may have recovered, and is then better than a dead one.
func (s *State) headFor(r *round.Round) *round.Head {
	isQuiet := func(n round.Node) bool { return n.Quiet && heedsMarks(r) }
	if len(r.Cramped) == 0 && !slices.ContainsFunc(s.Nodes, isQuiet) || s.Outlook(r) != custody.OnThree {
		return &s.Head
	}
	h := s.Head
	h.Nodes = slices.Clone(h.Nodes)
	isCramped := func(n round.Node) bool { return slices.Contains(r.Cramped, n.Name) }
	isSpared := s.countNodes(func(n round.Node) bool { return n.Usable() && !isCramped(n) }) >= round.Replicas
	for i, node := range h.Nodes {
		if heedsMarks(r) {
			h.Nodes[i].Down = !WorksFor(r, node) || node.Quiet
		} else if isCramped(node) { // Its mark may be true, so it keeps results only while fewer than three others can.
			h.Nodes[i].Down, h.Nodes[i].Slow = node.Down || isSpared, true
		}
	}
	return &h
}
