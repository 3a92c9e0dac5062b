package rules

import (
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A quiet node sits out the rounds under way, and spares take its places. The mark is safe whoever is wrong: the node
// keeps its files, no retired round moves, and it never lets two disks do for three (journal/stand-ins.md).

const (
	// A quiet node must be fit for firstProbation before it works again. That doubles each time that it is marked
	// again within relapseWithin, so that one which flaps stays out.
	firstProbation, relapseWithin = 2 * time.Second, 10 * time.Minute
	mostLapses                    = 6
	// A restart clears the mark, unless the node has lapsed more often than this.
	lapsesForgiven = 2
)

// Probation is for how long a quiet node must be fit before its mark is cleared.
func Probation(n round.Node) time.Duration {
	return firstProbation << (min(max(n.Lapses, 1), mostLapses) - 1)
}

// MarkQuiet marks some incarnations of nodes, and in the same step moves the newest round off them.
func (s *State) MarkQuiet(nodes []round.Node, now time.Time) *Change {
	c := s.editNodes(nodes, func(n *round.Node, _ round.Node) {
		if n.Quiet {
			return
		}
		if now.Sub(time.UnixMilli(n.QuietAt)) > relapseWithin {
			n.Lapses = 0
		}
		n.Quiet, n.QuietAt, n.Lapses = true, now.UnixMilli(), min(n.Lapses+1, mostLapses)
	})
	if c == nil {
		return nil
	}
	marked := *s
	marked.Head = *c.Head
	if moved := marked.replace(); moved != nil {
		return moved
	}
	return c
}

// ClearQuiet lets some incarnations of nodes work again, unless they have been marked anew.
func (s *State) ClearQuiet(nodes []round.Node) *Change {
	c := s.editNodes(nodes, func(n *round.Node, as round.Node) { n.Quiet = n.Quiet && n.QuietAt != as.QuietAt })
	if c != nil {
		s.giveBack(c)
	}
	return c
}

// giveBack adds to c a share of the open round for the nodes that return, while most of its work is still to come.
func (s *State) giveBack(c *Change) {
	if r := s.Current(); r != nil && 2*s.ReceiptCount(r) < r.Banks {
		s.balanceOpenRound(c)
	}
}

// MarkDown records whether one incarnation of a node is down.
func (s *State) MarkDown(name round.NodeName, incarnation uint64, down bool) *Change {
	return s.MarkAll([]round.Node{{Name: name, Incarnation: incarnation}}, down)
}

// MarkAll is MarkDown for several nodes in one step. It also records which of those that are down are only full.
func (s *State) MarkAll(nodes []round.Node, down bool) *Change {
	return s.editNodes(nodes, func(n *round.Node, as round.Node) { n.Down, n.Full = down, down && as.Full })
}

// editNodes changes the records of those nodes that have not restarted since. It returns nil if all stay the same.
func (s *State) editNodes(nodes []round.Node, change func(record *round.Node, as round.Node)) *Change {
	c, isChanged := s.edit(), false
	for _, node := range nodes {
		if i, known := s.IndexOf(node.Name); known && s.Nodes[i].Incarnation == node.Incarnation {
			was, n := s.Nodes[i], &c.Head.Nodes[i]
			change(n, node)
			isChanged = isChanged || n.Down != was.Down || n.Full != was.Full || n.Quiet != was.Quiet || n.Slow != was.Slow
		}
	}
	if !isChanged {
		return nil
	}
	return c
}

// CanSpare reports whether three nodes take work without some others.
func (s *State) CanSpare(nodes ...round.Node) bool {
	return s.countNodes(func(n round.Node) bool {
		return n.TakesWork() && !slices.ContainsFunc(nodes, func(other round.Node) bool { return other.Name == n.Name })
	}) >= round.Replicas
}

// Laggards returns the records of some awaited replicas, if their lateness is one fault that spares can make up for:
// they are one node or in one zone, and no other has been away in this round, whose work they may have taken over.
func (s *State) Laggards(awaited []round.NodeName, r *round.Round) []round.Node {
	nodes := slices.DeleteFunc(slices.Clone(s.Nodes), func(n round.Node) bool { return !slices.Contains(awaited, n.Name) })
	isApart := func(n round.Node) bool { return n.Zone == "" || n.Zone != nodes[0].Zone }
	isAway := func(n round.Node) bool { return wasAway(n, r) }
	if len(nodes) == 0 || slices.ContainsFunc(nodes[1:], isApart) || slices.ContainsFunc(s.Nodes, isAway) ||
		!s.CanSpare(nodes...) {
		return nil
	}
	return nodes
}

// MayRest reports whether some slow nodes of one zone may sit out. If another zone's node has been away in this round,
// they may be slow only for having taken over its work. And no shard is left in one zone for the sake of speed.
func (s *State) MayRest(slow []round.Node) bool {
	r := s.Rounds[s.Newest]
	return len(slow) > 0 && r != nil && s.CanSpare(slow...) && !place.HasOneZoneWithout(s.Nodes, slow) &&
		!slices.ContainsFunc(s.Nodes, func(n round.Node) bool {
			return (n.Zone == "" || n.Zone != slow[0].Zone) && wasAway(n, r)
		})
}

// wasAway does not go by the times alone, since a wrong clock may have dated the round before every mark.
func wasAway(n round.Node, r *round.Round) bool {
	return n.Quiet && !n.Down || n.QuietAt > r.OpenedAt.UnixMilli() && slices.Contains(r.Former, n.Name)
}

// withQuietDown is for the placement of a round under way, to which a quiet node is of less use than any other.
func withQuietDown(nodes []round.Node) []round.Node {
	nodes = slices.Clone(nodes)
	for i, node := range nodes {
		nodes[i].Down = node.Down || node.Quiet
	}
	return nodes
}
