package place

import (
	"cmp"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Spread returns the placements with idle nodes in place of the replicas that share a zone, and the nodes that
// have lost a shard. It is for a zone that has come back, whose nodes also get their part of the pieces.
//
// A shard loses one replica at most, and the other two stay. No node gets more than twice the mean number of
// shards, so the first node of a zone to come back leaves some for the others.
func Spread(h *round.Head, placements ...[]round.ReplicaSet) (_ [][]round.ReplicaSet, left []round.NodeName) {
	return newSpreader(h, slices.Concat(placements...)).spreadAll(placements)
}

// SpreadRetired is Spread for a retired round. Those are most of a disk, and are in no hurry.
// So while some nodes of a zone are still down, the others get only their own share.
func SpreadRetired(h *round.Head, placements ...[]round.ReplicaSet) (_ [][]round.ReplicaSet, left []round.NodeName) {
	sets := slices.Concat(placements...)
	s, size := newSpreader(h, sets), map[string]int{}
	staying := withoutVoters(slices.DeleteFunc(slices.Clone(h.Nodes), func(n round.Node) bool { return n.Draining }))
	for _, n := range staying {
		size[n.Zone]++
	}
	for _, n := range staying {
		for _, name := range s.idle[n.Zone] {
			if n.Down {
				s.share[name] = min((len(sets)+size[n.Zone]-1)/size[n.Zone], s.mostShards)
			}
		}
	}
	return s.spreadAll(placements)
}

func (s *spreader) spreadAll(placements [][]round.ReplicaSet) (_ [][]round.ReplicaSet, left []round.NodeName) {
	if len(s.idle) == 0 {
		return placements, nil
	}
	placements = slices.Clone(placements)
	for p := range placements {
		placements[p] = slices.Clone(placements[p])
		for shard := range placements[p] {
			if name, ok := s.spread(&placements[p][shard], p, len(placements)); ok && !slices.Contains(left, name) {
				left = append(left, name)
			}
		}
	}
	return placements, left
}

type spreader struct {
	head *round.Head
	// idle has, by zone, the nodes that take work and had none. zones lists its keys.
	idle  map[string][]round.NodeName
	zones []string
	// shards counts each node's, and active those of which it takes pieces.
	shards, active map[round.NodeName]int
	mostShards     int
	// share replaces mostShards for some nodes.
	share map[round.NodeName]int
}

func newSpreader(h *round.Head, sets []round.ReplicaSet) *spreader {
	s := &spreader{
		head: h, idle: map[string][]round.NodeName{}, shards: map[round.NodeName]int{}, active: map[round.NodeName]int{},
		share: map[round.NodeName]int{},
	}
	if !slices.ContainsFunc(h.Nodes, func(n round.Node) bool { return n.Zone != h.Nodes[0].Zone }) {
		return s
	}
	for _, replicas := range sets {
		s.count(replicas, 1)
	}
	working := withoutVoters(slices.DeleteFunc(slices.Clone(h.Nodes), func(n round.Node) bool { return !n.TakesWork() }))
	for _, n := range working {
		if s.shards[n.Name] > 0 {
			continue
		}
		if s.idle[n.Zone] == nil {
			s.zones = append(s.zones, n.Zone)
		}
		s.idle[n.Zone] = append(s.idle[n.Zone], n.Name)
	}
	s.mostShards = 2*round.Replicas*len(sets)/max(len(working), 1) + 1
	return s
}

func (s *spreader) count(replicas round.ReplicaSet, delta int) {
	for position, name := range replicas {
		s.shards[name] += delta
		if position < round.ActiveReplicas {
			s.active[name] += delta
		}
	}
}

// spread changes one shard of one of so many groups, if it should and can, and returns the node that has lost it.
func (s *spreader) spread(replicas *round.ReplicaSet, group, groups int) (round.NodeName, bool) {
	zones := zonesOf(s.head, *replicas)
	leaving := round.Replicas - 1
	for leaving > 0 && !slices.Contains(zones[:leaving], zones[leaving]) {
		leaving--
	}
	if leaving == 0 {
		return "", false
	}
	var candidates []round.NodeName
	for _, zone := range s.zones {
		// A node must follow each group that it serves, so each group has its own part of the idle ones.
		if idle := s.idle[zone]; !slices.Contains(zones[:], zone) {
			first := group * len(idle) / groups
			candidates = append(candidates, idle[first:max((group+1)*len(idle)/groups, first+1)]...)
		}
	}
	candidates = slices.DeleteFunc(candidates, func(name round.NodeName) bool {
		return s.shards[name] >= cmp.Or(s.share[name], s.mostShards)
	})
	if len(candidates) == 0 {
		return "", false
	}
	newcomer := slices.MinFunc(candidates, func(a, b round.NodeName) int { return cmp.Compare(s.shards[a], s.shards[b]) })
	name := replicas[leaving]
	s.count(*replicas, -1)
	replicas[leaving] = newcomer
	busier := 0
	if s.active[replicas[1]] > s.active[replicas[0]] {
		busier = 1
	}
	if replicas.Standby() == newcomer && s.active[newcomer] < s.active[replicas[busier]] {
		replicas.MakeStandby(busier)
	}
	s.count(*replicas, 1)
	return name, true
}

func zonesOf(h *round.Head, replicas round.ReplicaSet) (zones [round.Replicas]string) {
	for i, name := range replicas {
		node, _ := h.Node(name)
		zones[i] = node.Zone
	}
	return zones
}

// ZonesOf counts the zones of some replicas.
func ZonesOf(h *round.Head, replicas round.ReplicaSet) int {
	zones := zonesOf(h, replicas)
	slices.Sort(zones[:])
	return len(slices.Compact(zones[:]))
}

// WorkingZones counts the zones that a shard's replicas could be in now.
func WorkingZones(h *round.Head) int {
	zones := make([]string, 0, round.Replicas)
	for _, n := range h.Nodes {
		if len(zones) < round.Replicas && n.TakesWork() && !slices.Contains(zones, n.Zone) {
			zones = append(zones, n.Zone)
		}
	}
	return len(zones)
}

// keepCopiesApart has the standby take pieces in place of the spare at position i, if that would
// put both copies in one zone.
func keepCopiesApart(h *round.Head, replicas *round.ReplicaSet, i int, load map[round.NodeName]int) {
	zones := zonesOf(h, *replicas)
	standby, known := h.Node(replicas.Standby())
	isBetter := zones[0] == zones[1] && zones[1] != zones[2]
	if isBetter && known && standby.TakesWork() {
		swapWithStandby(replicas, i, load)
	}
}

func swapWithStandby(replicas *round.ReplicaSet, i int, load map[round.NodeName]int) {
	moved := loadAt(i) - loadAt(round.ActiveReplicas)
	load[replicas[i]] -= moved
	load[replicas.Standby()] += moved
	replicas.MakeStandby(i)
}
