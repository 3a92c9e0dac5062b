package place

import (
	"cmp"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Spread returns the placements with a node of another zone in place of a replica that shares its zone, wherever a
// shard lacks a zone that works, and the nodes that have lost a shard. The newcomers also get their part of the pieces.
// A shard loses one replica at most, and the other two stay.
//
// A zone's nodes come back one by one, and a retired round is never dealt again. So while isReturning, the first
// of them leave the others' shares, unless a shard is in one zone alone.
func Spread(
	h *round.Head, isReturning bool, placements ...[]round.ReplicaSet,
) (_ [][]round.ReplicaSet, left []round.NodeName) {
	s := newSpreader(h, slices.Concat(placements...), isReturning)
	placements = slices.Clone(placements)
	for p := range placements {
		placements[p] = slices.Clone(placements[p])
		for shard := range placements[p] {
			if name, ok := s.spread(placements[p], shard, p, len(placements)); ok && !slices.Contains(left, name) {
				left = append(left, name)
			}
		}
	}
	return placements, left
}

type spreader struct {
	head *round.Head
	// working has, by zone, the nodes that take work, and idle those of them that had none. zones lists its keys.
	working, idle map[string][]round.NodeName
	zones         []string
	// shards counts each node's, and active those of which it takes pieces.
	shards, active map[round.NodeName]int
	// share has the most shards for a node of a zone that is not all back.
	share map[string]int
}

func newSpreader(h *round.Head, sets []round.ReplicaSet, isReturning bool) *spreader {
	s := &spreader{
		head: h, working: map[string][]round.NodeName{}, idle: map[string][]round.NodeName{},
		shards: map[round.NodeName]int{}, active: map[round.NodeName]int{}, share: map[string]int{},
	}
	for _, replicas := range sets {
		s.count(replicas, 1)
	}
	staying := slices.DeleteFunc(slices.Clone(h.Nodes), func(n round.Node) bool { return n.Draining })
	preferred, size := withoutVoters(staying), map[string]int{}
	for _, n := range preferred {
		size[n.Zone]++
		s.offer(n)
	}
	for _, n := range preferred {
		if isReturning && !n.TakesWork() {
			s.share[n.Zone] = (len(sets) + size[n.Zone] - 1) / size[n.Zone]
		}
	}
	for _, n := range staying {
		if s.working[n.Zone] == nil { // Its voters are all that the zone has.
			s.offer(n)
		}
	}
	return s
}

func (s *spreader) offer(n round.Node) {
	if !n.TakesWork() {
		return
	}
	if s.working[n.Zone] == nil {
		s.zones = append(s.zones, n.Zone)
	}
	s.working[n.Zone] = append(s.working[n.Zone], n.Name)
	if s.shards[n.Name] == 0 {
		s.idle[n.Zone] = append(s.idle[n.Zone], n.Name)
	}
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
func (s *spreader) spread(placement []round.ReplicaSet, shard, group, groups int) (round.NodeName, bool) {
	replicas := &placement[shard]
	zones := zonesOf(s.head, *replicas)
	leaving := round.Replicas - 1
	for leaving > 0 && !slices.Contains(zones[:leaving], zones[leaving]) {
		leaving--
	}
	if leaving == 0 {
		return "", false
	}
	isInOneZone := ZonesOf(s.head, *replicas) == 1
	var candidates []round.NodeName
	for _, zone := range s.zones {
		if slices.Contains(zones[:], zone) {
			continue
		}
		for _, name := range s.candidatesIn(zone, placement, group, groups) {
			if share := s.share[zone]; share == 0 || s.shards[name] < share || isInOneZone {
				candidates = append(candidates, name)
			}
		}
	}
	if len(candidates) == 0 && isInOneZone {
		candidates = s.slowNodesOutside(zones[0])
	}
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
	node, _ := s.head.Node(newcomer)
	if replicas.Standby() == newcomer && node.TakesWork() && s.active[newcomer] < s.active[replicas[busier]] {
		replicas.MakeStandby(busier)
	}
	s.count(*replicas, 1)
	return name, true
}

// candidatesIn returns the nodes of a zone that a group should use. A node must follow each group that it serves,
// so those are the group's own and its part of the idle ones, or else its part of them all.
func (s *spreader) candidatesIn(zone string, placement []round.ReplicaSet, group, groups int) []round.NodeName {
	partOf := func(names []round.NodeName) []round.NodeName {
		first := group * len(names) / groups
		return names[first:min(max((group+1)*len(names)/groups, first+1), len(names))]
	}
	idle := partOf(s.idle[zone])
	own := slices.DeleteFunc(slices.Clone(s.working[zone]), func(name round.NodeName) bool {
		serves := func(replicas round.ReplicaSet) bool { return replicas.Has(name) }
		return !slices.Contains(idle, name) && !slices.ContainsFunc(placement, serves)
	})
	if len(own) == 0 {
		return partOf(s.working[zone])
	}
	return own
}

// slowNodesOutside returns those that ReplaceUnfit would leave in a shard whose other replicas are in one zone.
func (s *spreader) slowNodesOutside(zone string) (names []round.NodeName) {
	if !needsSecondZone(s.head.Nodes, []round.Node{{Zone: zone}}) {
		return nil
	}
	for _, n := range s.head.Nodes {
		if n.Zone != zone && n.Usable() && !n.Quiet {
			names = append(names, n.Name)
		}
	}
	return names
}

// IsCrowded returns a test for a placement that Spread may change. That is much cheaper than Spread.
func IsCrowded(h *round.Head) func([]round.ReplicaSet) bool {
	usable := slices.DeleteFunc(slices.Clone(h.Nodes), func(n round.Node) bool { return !n.Usable() })
	wanted := max(WorkingZones(h), min(countZones(usable), round.ActiveReplicas))
	return func(placement []round.ReplicaSet) bool {
		return wanted > 1 && slices.ContainsFunc(placement, func(r round.ReplicaSet) bool { return ZonesOf(h, r) < wanted })
	}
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
