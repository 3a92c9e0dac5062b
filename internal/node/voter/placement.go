package voter

import (
	"cmp"
	"slices"
	"time"
)

// fewestVoters is how far the ledger shrinks when no spare node can take a
// vote. Two voters of two tolerate as much as two of three, every write is
// still on two disks, and either can restart without waiting for the third.
const fewestVoters = 2

func wantedVoters(nodes int) int {
	if nodes >= 5 {
		return 5
	}
	return min(nodes, 3)
}

func awaitsVote(name string, status Status, nodes []Node) bool {
	if status.Role != RoleNone {
		return status.Role == RoleWaiting || status.Role == RoleLearner
	}
	s := situation{nodes: nodes}
	self, listed := s.node(name)
	_, wanted := s.spares()
	return !listed || !self.Draining && (len(status.Voters) < wanted || slices.Contains(status.Voters, name))
}

// Founders chooses a new ledger's voters: three, or five from five nodes up,
// spread over zones. The order of nodes does not matter.
func Founders(nodes []Peer) []Peer {
	rest := slices.Clone(nodes)
	var founders []Peer
	for len(founders) < wantedVoters(len(nodes)) {
		next := emptiest(rest, founders)
		founders = append(founders, next)
		rest = slices.DeleteFunc(rest, func(p Peer) bool { return p == next })
	}
	return founders
}

func inZone(peers []Peer, zone string) int {
	n := 0
	for _, p := range peers {
		if p.Zone == zone {
			n++
		}
	}
	return n
}

// emptiest picks the candidate whose zone has the fewest voters.
func emptiest(candidates, voters []Peer) Peer {
	return slices.MinFunc(candidates, func(a, b Peer) int {
		return cmp.Or(cmp.Compare(inZone(voters, a.Zone), inZone(voters, b.Zone)),
			cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name)) // node2 before node10
	})
}

type moveKind string

const (
	stay      moveKind = ""
	add       moveKind = "add a learner"
	promote   moveKind = "promote"
	remove    moveKind = "remove"
	handOver  moveKind = "hand over leadership"
	readdress moveKind = "change the address"
)

// move is one change of membership or of leader.
type move struct {
	kind moveKind
	seat seat
}

// situation is what the leader knows when it places votes.
type situation struct {
	leader  string
	seats   seats
	nodes   []Node
	live    map[string]report // members seen just now, caught up and following the leader
	shunned map[string]bool   // nodes that lately failed to take up a seat
}

func (s situation) node(name string) (Node, bool) {
	if i := slices.IndexFunc(s.nodes, func(n Node) bool { return n.Name == name }); i >= 0 {
		return s.nodes[i], true
	}
	return Node{}, false
}

// fit believes that a member is down only if the leader cannot see it either:
// just after the ledger itself was out, every node looks down.
func (s situation) fit(name string) bool {
	n, listed := s.node(name)
	return listed && !n.Draining && (!n.Down || s.isLive(name))
}

func (s situation) isLive(name string) bool {
	_, ok := s.live[name]
	return ok
}

// nextMove returns the one thing to do now, if any.
func (s situation) nextMove() move {
	next := s.placeVotes()
	leaving := next.kind == remove && next.seat.Name == s.leader // its successor removes it
	if heir, ok := s.heir(); ok && (leaving || next.kind == stay && s.slowerThan(heir)) {
		return move{handOver, heir}
	}
	if leaving {
		return move{}
	}
	return next
}

// heir is the live voter best placed to lead: one that is staying, with the fastest disk.
func (s situation) heir() (seat, bool) {
	others := slices.DeleteFunc(s.seats.voters(), func(c seat) bool { return c.Name == s.leader || !s.isLive(c.Name) })
	if staying := slices.DeleteFunc(slices.Clone(others), func(c seat) bool { return !s.fit(c.Name) }); len(staying) > 0 {
		others = staying
	}
	if len(others) == 0 {
		return seat{}, false
	}
	return slices.MinFunc(others, func(a, b seat) int { return cmp.Compare(s.worstSync(a), s.worstSync(b)) }), true
}

func (s situation) worstSync(of seat) time.Duration {
	return max(s.live[of.Name].SyncTime, s.live[of.Name].SlowestSync)
}

// slowerThan reports whether the leader's disk is holding the ledger back. Every
// write waits for the leader's fsync, and for only the faster of the others'.
func (s situation) slowerThan(heir seat) bool {
	const slow, factor = 150 * time.Millisecond, 5
	own, other := s.live[s.leader].SyncTime, s.worstSync(heir)
	return own > slow && other > 0 && own > factor*other && s.fit(heir.Name)
}

// placeVotes returns one step towards the wanted voters. A voter that still works
// is removed only after its replacement is promoted. A dead one goes first: while
// it has a seat, one restart of another voter could need an operator.
func (s situation) placeVotes() move {
	var keep []Peer
	var unfit seats
	for _, seat := range s.seats {
		n, listed := s.node(seat.Name)
		switch {
		case listed && n.PeerURL != seat.PeerURL:
			seat.PeerURL = n.PeerURL
			return move{readdress, seat}
		case seat.Learner && (!s.fit(seat.Name) || s.shunned[seat.Name]):
			return move{remove, seat}
		case seat.Learner && s.isLive(seat.Name):
			return move{promote, seat}
		case seat.Learner:
			return move{}
		case s.fit(seat.Name):
			keep = append(keep, n.Peer)
		case !s.isLive(seat.Name) && s.canLose(seat):
			return move{remove, seat}
		default:
			unfit = append(unfit, seat)
		}
	}
	spares, wanted := s.spares()
	if len(keep) < wanted && len(spares) > 0 && len(s.seats) <= wanted {
		return move{add, seat{Name: emptiest(spares, keep).Name}}
	}
	for _, seat := range unfit {
		if s.canLose(seat) {
			return move{remove, seat}
		}
	}
	if len(keep) == 0 {
		return move{}
	}
	crowded := s.mostCrowded(keep)
	if seat, _ := s.seats.named(crowded.Name); len(keep) > wanted && s.canLose(seat) {
		return move{remove, seat}
	}
	if len(spares) > 0 && len(s.seats) == wanted {
		if spare := emptiest(spares, keep); inZone(keep, spare.Zone)+1 < inZone(keep, crowded.Zone) {
			return move{add, seat{Name: spare.Name}}
		}
	}
	return move{}
}

// spares lists the nodes that could take a vote, and how many votes there should be.
func (s situation) spares() (spares []Peer, wanted int) {
	staying := 0
	for _, n := range s.nodes {
		if n.Draining {
			continue
		}
		staying++
		if _, seated := s.seats.named(n.Name); !seated && !n.Down && !s.shunned[n.Name] {
			spares = append(spares, n.Peer)
		}
	}
	return spares, wantedVoters(staying)
}

// mostCrowded picks the voter to give up: from the fullest zone, one that is not
// live if possible, and the leader last.
func (s situation) mostCrowded(voters []Peer) Peer {
	rank := func(p Peer) int {
		switch {
		case !s.isLive(p.Name):
			return 2
		case p.Name != s.leader:
			return 1
		}
		return 0
	}
	return slices.MaxFunc(voters, func(a, b Peer) int {
		return cmp.Or(cmp.Compare(inZone(voters, a.Zone), inZone(voters, b.Zone)), cmp.Compare(rank(a), rank(b)))
	})
}

// canLose reports whether the other voters would have a live quorum.
func (s situation) canLose(leaving seat) bool {
	left, live := 0, 0
	for _, seat := range s.seats.voters() {
		if seat.ID == leaving.ID {
			continue
		}
		left++
		if s.isLive(seat.Name) {
			live++
		}
	}
	return left >= fewestVoters && live > left/2
}
