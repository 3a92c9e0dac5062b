package rules

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// spread puts each shard in as many zones as work, in the open round first, and then in the newest retired one.
// Otherwise the loss of one zone would take two replicas of some shards, or all three.
func (s *State) spread(clock Clock) *Change {
	if clock.IsSpread {
		return nil
	}
	isCrowded := place.IsCrowded(&s.Head)
	for _, r := range slices.Backward(s.SortedRounds()) {
		if r.Phase != round.Open && r.Phase != round.Retired ||
			!isCrowded(r.ResultReplicas) && !slices.ContainsFunc(r.Groups, isCrowded) {
			continue
		}
		if c := s.spreadRound(r, clock.IsZoneReturning); c != nil {
			return c
		}
	}
	return nil
}

func (s *State) spreadRound(r *round.Round, isReturning bool) *Change {
	groups, leftGroups := place.Spread(s.headFor(r), isReturning, r.Groups...)
	results, leftResults := place.Spread(s.headFor(r), isReturning, r.ResultReplicas)
	if len(leftGroups)+len(leftResults) == 0 {
		return nil
	}
	c := s.edit()
	edited := c.editRound(r)
	edited.Groups, edited.ResultReplicas, edited.Former = groups, results[0], slices.Clone(r.Former)
	if r.Phase == round.Open {
		leftResults = nil // they have no result to hand over
	}
	for _, name := range slices.Concat(leftGroups, leftResults) {
		if !slices.Contains(edited.Former, name) {
			edited.Former = append(edited.Former, name)
		}
	}
	return c
}

// AreEnoughCopies reports whether a piece is safe on some different replicas of its shard. Two in one zone are not
// enough while the cluster has three zones and a replica in another is in service: they could be lost together.
// With two zones, that rule would stop all receipts whenever one zone is away.
func (s *State) AreEnoughCopies(replicas round.ReplicaSet, holders []round.NodeName) bool {
	if len(holders) < round.AcksNeeded {
		return false
	}
	first, _ := s.Node(holders[0])
	isElsewhere := func(name round.NodeName) bool { n, _ := s.Node(name); return n.Zone != first.Zone }
	couldHold := func(name round.NodeName) bool {
		n, known := s.Node(name)
		return known && n.Usable() && !n.Slow && isElsewhere(name)
	}
	if slices.ContainsFunc(holders, isElsewhere) || !slices.ContainsFunc(replicas[:], couldHold) {
		return true
	}
	zones := map[string]bool{}
	for _, n := range s.Nodes {
		zones[n.Zone] = true
	}
	return len(zones) < round.Replicas
}
