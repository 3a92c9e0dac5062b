package rules

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// spread gives a zone that has come back its part of the open round. Otherwise the loss of
// another zone would take two replicas of some shards, and the round would wait for those to be replaced.
// It then gets its copy of each retired round, so that a result is in every zone again.
func (s *State) spread() *Change {
	if r := s.Current(); r != nil && r.Phase == round.Open {
		if c := s.spreadRound(r); c != nil {
			return c
		}
	}
	zones := place.WorkingZones(&s.Head)
	var newest *Change
	for _, r := range s.Rounds {
		// This is asked at every change of the ledger, so it looks only at the last shard, which is the last to be spread.
		isCrowded := func(placement []round.ReplicaSet) bool {
			return len(placement) > 0 && place.ZonesOf(&s.Head, placement[len(placement)-1]) < zones
		}
		if r.Phase != round.Retired || !isCrowded(r.ResultReplicas) && !slices.ContainsFunc(r.Groups, isCrowded) {
			continue
		}
		if c := s.spreadRound(r); c != nil && (newest == nil || r.Number > newest.Rounds[0].Number) {
			newest = c
		}
	}
	return newest
}

func (s *State) spreadRound(r *round.Round) *Change {
	spread := place.Spread
	if r.Phase == round.Retired {
		spread = place.SpreadRetired
	}
	groups, leftGroups := spread(s.headFor(r), r.Groups...)
	results, leftResults := spread(s.headFor(r), r.ResultReplicas)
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
