package rules

import (
	"cmp"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/custody"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Outlook says on how many disks a round, which may be nil, can have something new.
// A node that is slow, quiet or draining can still take a copy.
func (s *State) Outlook(r *round.Round) custody.Outlook {
	staying := s.countNodes(func(node round.Node) bool { return !node.Draining })
	return custody.OutlookOf(staying, s.countNodes(func(node round.Node) bool { return WorksFor(r, node) }))
}

// IsSameRun reports whether a node has not restarted since it said something. If it has, its disk may be another.
func (s *State) IsSameRun(name round.NodeName, incarnation uint64) bool {
	node, known := s.Node(name)
	return known && node.Incarnation == incarnation
}

// awaitedOf reports whether too few replicas hold something for it to be safe, and names another.
func (s *State) awaitedOf(
	r *round.Round, replicas round.ReplicaSet, holds func(round.NodeName) bool,
) (awaited round.NodeName, isAwaited bool) {
	var holders []round.NodeName
	for _, name := range replicas {
		if holds(name) {
			holders = append(holders, name)
		} else {
			awaited = cmp.Or(awaited, name)
		}
	}
	return awaited, !custody.Of(s.Outlook(r), holders...).AreSafe()
}

// UnsafeResult returns the first shard of a closed round whose result is not on enough disks,
// and a replica that has yet to report it.
func (s *State) UnsafeResult(r *round.Round) (shard int, awaited round.NodeName, found bool) {
	for shard, replicas := range r.ResultReplicas {
		agreed, _ := s.Agreement(r, shard)
		holders := s.holdersOfResult(r, shard, agreed)
		awaited, found = s.awaitedOf(r, replicas, func(name round.NodeName) bool { return slices.Contains(holders, name) })
		if found {
			return shard, awaited, true
		}
	}
	return 0, "", false
}
