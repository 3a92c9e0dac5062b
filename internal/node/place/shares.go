package place

import (
	"cmp"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A node's share of a round follows its speed, so that a cluster does what its machines can do together.
// journal/shares-by-speed.md has the runs behind these numbers.
const (
	// standbyWork is what standing by for a shard costs, as a part of taking its pieces.
	// In a huge round the standby gets the pieces too, and only does not add them up.
	standbyWork, hugeStandbyWork = 0.15, 0.8
	// leastGain is the part of the busiest node's work that must be at stake before anything moves.
	leastGain = 0.08
	// moveCost keeps a shard where it is unless a move takes it from a node that has this much more to do, in shards.
	moveCost = 0.1
	// mostPasses bounds the search, which ends after a few.
	mostPasses = 16
)

// Balance returns a round's groups with each node's share nearer to its speed, and whether that is worth it.
//
// A shard keeps both the nodes that have its pieces. One of them may become the standby, and the
// standby may give way to another node. No shard gets fewer zones, so no speed brings two copies together.
func Balance(nodes []round.Node, r *round.Round) (_ [][]round.ReplicaSet, isBetter bool) {
	if !hasSpeeds(nodes) && len(r.Former) == 0 {
		return r.Groups, false
	}
	isHuge := sizeOf(r) == huge
	// A huge round's sums take too long to copy, so they move only before there are any.
	for _, mayReplace := range []bool{!isHuge || r.Revision == 0, false} {
		d := newDealer(nodes, r.Groups, isHuge)
		before, dealt := d.busiest(), *r
		dealt.Groups = d.deal(r.Groups, mayReplace)
		if sizeOf(&dealt) == sizeOf(r) && d.busiest() < (1-leastGain)*before {
			return dealt.Groups, true
		}
	}
	return r.Groups, false
}

// WorkForPieces is how many times as much work a node has in a round, which may be nil, as the pieces that it stores
// show. The rest is the sums that it copies as a standby, which are much of a slow node's work.
func WorkForPieces(r *round.Round, name round.NodeName) float64 {
	if r == nil || sizeOf(r) == huge {
		return 1
	}
	var active, standby float64
	for _, replicas := range slices.Concat(r.Groups...) {
		if replicas.Standby() == name {
			standby++
		} else if replicas.Has(name) {
			active++
		}
	}
	if active == 0 {
		return 1
	}
	return 1 + standbyWork*standby/active
}

func hasSpeeds(nodes []round.Node) bool {
	return slices.ContainsFunc(nodes, func(n round.Node) bool { return n.Speed != 0 })
}

// dealer counts the work of the nodes that take any.
type dealer struct {
	nodes   map[round.NodeName]round.Node
	work    map[round.NodeName]float64
	standby float64
	// idle has those that may be given work and have none.
	idle []round.NodeName
}

func newDealer(nodes []round.Node, groups [][]round.ReplicaSet, isHuge bool) *dealer {
	d := &dealer{nodes: map[round.NodeName]round.Node{}, work: map[round.NodeName]float64{}, standby: standbyWork}
	if isHuge {
		d.standby = hugeStandbyWork
	}
	for _, replicas := range slices.Concat(groups...) {
		d.count(replicas, 1)
	}
	working := slices.DeleteFunc(slices.Clone(nodes), func(n round.Node) bool { return !n.TakesWork() })
	for _, n := range working {
		d.nodes[n.Name] = n
	}
	for _, n := range withoutVoters(working) {
		if d.work[n.Name] == 0 {
			d.idle = append(d.idle, n.Name)
		}
	}
	return d
}

func (d *dealer) workAt(position int) float64 {
	if position < round.ActiveReplicas {
		return 1
	}
	return d.standby
}

func (d *dealer) count(replicas round.ReplicaSet, sign float64) {
	for position, name := range replicas {
		d.work[name] += sign * d.workAt(position)
	}
}

// busiest is how long the node that takes longest needs for its work.
func (d *dealer) busiest() (longest float64) {
	for name, n := range d.nodes {
		longest = max(longest, d.work[name]/n.RelativeSpeed())
	}
	return longest
}

// price is what a shard adds to the sum of work²/speed, which is least if each node's work follows its speed.
func (d *dealer) price(replicas round.ReplicaSet) (price float64) {
	for position, name := range replicas {
		more := d.workAt(position)
		price += more * (d.work[name] + more/2) / d.nodes[name].RelativeSpeed()
	}
	return price
}

// deal has each shard in turn take the cheapest of its choices, until none changes.
func (d *dealer) deal(groups [][]round.ReplicaSet, mayReplace bool) [][]round.ReplicaSet {
	dealt := make([][]round.ReplicaSet, len(groups))
	for group, placement := range groups {
		var spares []round.NodeName
		if mayReplace {
			spares = d.sparesFor(placement, group, len(groups))
		}
		dealt[group] = slices.Clone(placement)
		for pass, hasChanged := 0, true; hasChanged && pass < mostPasses; pass++ {
			hasChanged = false
			for shard, now := range dealt[group] {
				d.count(now, -1)
				best := d.cheapest(placement[shard], spares)
				d.count(best, 1)
				dealt[group][shard], hasChanged = best, hasChanged || best != now
			}
		}
	}
	return dealt
}

// sparesFor returns a group's own nodes and its part of the idle ones, since each further group costs a node.
func (d *dealer) sparesFor(placement []round.ReplicaSet, group, groups int) []round.NodeName {
	spares := slices.Clone(d.idle[group*len(d.idle)/groups : (group+1)*len(d.idle)/groups])
	for _, replicas := range placement {
		spares = append(spares, replicas[:]...)
	}
	slices.Sort(spares)
	return slices.DeleteFunc(slices.Compact(spares), func(name round.NodeName) bool { return !d.takesWork(name) })
}

func (d *dealer) takesWork(name round.NodeName) bool {
	_, does := d.nodes[name]
	return does
}

func (d *dealer) cheapest(was round.ReplicaSet, spares []round.NodeName) round.ReplicaSet {
	if !d.takesWork(was[0]) || !d.takesWork(was[1]) || !d.takesWork(was[2]) {
		return was // ReplaceUnfit has the last word on it.
	}
	best, least := was, d.price(was)
	consider := func(replicas round.ReplicaSet, moves float64) {
		price := d.price(replicas) + moves*moveCost
		if price < least && d.zones(replicas[:]) >= d.zones(was[:]) && d.zones(replicas.Active()) >= d.zones(was.Active()) {
			best, least = replicas, price
		}
	}
	withStandby := func(standby round.NodeName, moves float64) {
		consider(round.ReplicaSet{was[0], was[1], standby}, moves)
		consider(round.ReplicaSet{standby, was[1], was[0]}, moves+1)
		consider(round.ReplicaSet{was[0], standby, was[1]}, moves+1)
	}
	withStandby(was.Standby(), 0)
	for _, spare := range spares {
		if !was.Has(spare) {
			withStandby(spare, 1)
		}
	}
	return best
}

func (d *dealer) zones(names []round.NodeName) (zones int) {
	for i, name := range names {
		isMate := func(other round.NodeName) bool { return d.nodes[other].Zone == d.nodes[name].Zone }
		if !slices.ContainsFunc(names[:i], isMate) {
			zones++
		}
	}
	return zones
}

// spreadSpeeds reorders a ring that is to be cut into groups, so that each has about the same speed in all, as it has
// the same number of banks. Only nodes of one zone change places, and voters only with voters.
func spreadSpeeds(ring []round.Node, groups int) []round.Node {
	if groups < 2 || !hasSpeeds(ring) {
		return ring
	}
	ring = slices.Clone(ring)
	groupAt, speeds := groupsAt(len(ring), groups), make([]float64, groups)
	for i, n := range ring {
		speeds[groupAt[i]] += n.RelativeSpeed()
	}
	for range round.Replicas {
		for i := range ring {
			best, most := i, 0.0
			for j, other := range ring {
				given := ring[i].RelativeSpeed() - other.RelativeSpeed()
				gain := given * (speeds[groupAt[i]] - speeds[groupAt[j]] - given)
				if other.Zone == ring[i].Zone && other.Votes == ring[i].Votes && gain > cmp.Or(most, 1e-9) {
					best, most = j, gain
				}
			}
			given := ring[i].RelativeSpeed() - ring[best].RelativeSpeed()
			speeds[groupAt[i]] -= given
			speeds[groupAt[best]] += given
			ring[i], ring[best] = ring[best], ring[i]
		}
	}
	return ring
}

// groupsAt returns the group of each place in a ring.
func groupsAt(places, groups int) []int {
	groupAt := make([]int, places)
	for group := range groups {
		for i := group * places / groups; i < (group+1)*places/groups; i++ {
			groupAt[i] = group
		}
	}
	return groupAt
}
