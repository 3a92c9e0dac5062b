// Package electorate decides which nodes have a vote in the ledger, and which of
// them leads. It is pure: the leader describes what it sees, and gets one move.
package electorate

import (
	"cmp"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

// Node is a peer with what the ledger knows of its health.
type Node struct {
	recovery.Peer
	Down     bool // it has been unresponsive for long enough that a spare may take its vote
	Draining bool // an operator is taking it out of service
	Slow     bool // it sits out, or its link or its disk is much slower than the others'
	// MayStandIn is set if it drains by an operator's order, and is not revoked.
	MayStandIn bool
}

// fewestVoters is how far a ledger of three shrinks when a voter's process has ended. That one could
// help to form no quorum, so two voters of two tolerate as much as two of three. Every write is
// still on two disks, and either can restart while the other runs.
const fewestVoters = 2

// mostVoters puts each write on three disks, even while two are away.
const mostVoters = recovery.ManyVoters

// WantedVoters is the number of voters for a number of nodes. Four voters commit with three, as five do.
func WantedVoters(nodes int) int { return min(nodes, mostVoters) }

// VoteIsDue reports whether a node that runs no member should expect to soon.
func VoteIsDue(name string, voters []string, nodes []Node) bool {
	s := State{Nodes: nodes}
	self, listed := s.Node(name)
	_, wanted := s.spares()
	return !listed || !self.Draining && (len(voters) < wanted || slices.Contains(voters, name))
}

// IsShort reports whether the ledger has fewer voters than it is about to have.
func IsShort(voters []string, nodes []Node) bool {
	_, wanted := State{Nodes: nodes}.spares()
	working := slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.Down || n.Draining })
	return len(voters) < min(wanted, len(working))
}

// Founders chooses a new ledger's voters, spread over zones. The order of nodes does not matter.
func Founders(nodes []recovery.Peer) []recovery.Peer {
	rest := slices.Clone(nodes)
	var founders []recovery.Peer
	for len(founders) < WantedVoters(len(nodes)) {
		next := emptiest(rest, founders)
		founders = append(founders, next)
		rest = slices.DeleteFunc(rest, func(p recovery.Peer) bool { return p == next })
	}
	return founders
}

func inZone(peers []recovery.Peer, zone string) int {
	n := 0
	for _, p := range peers {
		if p.Zone == zone {
			n++
		}
	}
	return n
}

// emptiest picks the candidate whose zone has the fewest voters.
func emptiest(candidates, voters []recovery.Peer) recovery.Peer {
	return slices.MinFunc(candidates, func(a, b recovery.Peer) int {
		return cmp.Or(cmp.Compare(inZone(voters, a.Zone), inZone(voters, b.Zone)),
			cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name)) // node2 before node10
	})
}

// Kind says what a Move does.
type Kind string

// The kinds of move.
const (
	Stay      Kind = ""
	Add       Kind = "add a learner"
	Promote   Kind = "promote"
	Remove    Kind = "remove"
	HandOver  Kind = "hand over leadership"
	Readdress Kind = "change the address"
)

// Move is one change of membership or of leader. A member to add has no ID yet.
type Move struct {
	Kind   Kind
	Member recovery.Member
}

// State is what the leader knows when it places votes.
type State struct {
	Leader     string
	Members    recovery.Members
	Nodes      []Node
	Live       map[string]recovery.Report // members seen just now, caught up and following the leader
	PassedOver map[string]bool            // nodes that lately failed to catch up as learners
	Ended      map[string]bool            // nodes whose hosts refuse calls, so that no process of theirs can wake
	// Doubtful has the nodes that are Down only because they have been silent to the voters for a few seconds.
	Doubtful map[string]bool
	// Bridge is a live voter that reaches another which the leader cannot, if there is one.
	Bridge string
}

// Node finds a node in the list.
func (s State) Node(name string) (Node, bool) {
	if i := slices.IndexFunc(s.Nodes, func(n Node) bool { return n.Name == name }); i >= 0 {
		return s.Nodes[i], true
	}
	return Node{}, false
}

// mayStay believes that a member is down only if the leader cannot see it either,
// because just after an outage of the ledger itself, every node is marked down.
func (s State) mayStay(name string) bool {
	n, listed := s.Node(name)
	return listed && !n.Draining && (!n.Down || s.isLive(name))
}

func (s State) isSlow(name string) bool {
	n, _ := s.Node(name)
	return n.Slow
}

func (s State) isLive(name string) bool {
	_, ok := s.Live[name]
	return ok
}

// NextMove returns the one thing to do now, if any.
func (s State) NextMove() Move {
	next := s.placeVotes()
	// A leader that must go hands over first, and its successor removes it.
	leaving := next.Kind == Remove && next.Member.Name == s.Leader
	if successor, ok := s.successor(); ok && (leaving || next.Kind == Stay && s.leadsBetter(successor)) {
		return Move{HandOver, successor}
	}
	if leaving {
		return Move{}
	}
	return next
}

// leadsBetter compares a voter with the leader. One that is draining may have been revoked, and still sees itself live.
func (s State) leadsBetter(successor recovery.Member) bool {
	// Of three voters, only the bridge can bring a receipt to the third log.
	isBridge := successor.Name == s.Bridge && len(s.Members.Voters()) == recovery.LogsPerReceipt && s.mayStay(s.Bridge)
	return isBridge || s.slowerThan(successor) || s.isSlow(s.Leader) && !s.isSlow(successor.Name) ||
		!s.mayStay(s.Leader) && s.mayStay(successor.Name) && s.canLose(s.Members.Named(s.Leader))
}

// successor is the live voter best placed to lead: one that is staying, with the fastest disk.
func (s State) successor() (recovery.Member, bool) {
	others := slices.DeleteFunc(s.Members.Voters(), func(c recovery.Member) bool {
		return c.Name == s.Leader || !s.isLive(c.Name)
	})
	staying := slices.DeleteFunc(slices.Clone(others), func(c recovery.Member) bool { return !s.mayStay(c.Name) })
	if len(staying) > 0 {
		others = staying
	}
	quick := slices.DeleteFunc(slices.Clone(others), func(c recovery.Member) bool { return s.isSlow(c.Name) })
	if len(quick) > 0 {
		others = quick
	}
	if len(others) == 0 {
		return recovery.Member{}, false
	}
	bySync := func(a, b recovery.Member) int { return cmp.Compare(s.worstSync(a), s.worstSync(b)) }
	return slices.MinFunc(others, bySync), true
}

func (s State) worstSync(of recovery.Member) time.Duration {
	return max(s.Live[of.Name].FastestSync, s.Live[of.Name].SlowestSync)
}

// slowerThan reports whether the leader's disk is holding the ledger back. Every
// write waits for the leader's fsync, and for only the faster of the others'.
func (s State) slowerThan(successor recovery.Member) bool {
	// A leader that syncs within this time is left alone, since a change of leader costs more than it could save.
	const slow, factor = 150 * time.Millisecond, 5
	own, other := s.Live[s.Leader].FastestSync, s.worstSync(successor)
	return own > slow && other > 0 && own > factor*other && s.mayStay(successor.Name) && !s.isSlow(successor.Name)
}

// placeVotes returns one step towards the wanted voters. A voter that still works is removed only after its
// replacement is promoted. One that is away keeps its vote until a spare has caught up, or an operator drains it:
// fewer voters would put each write on fewer disks, and could stop at the next fault though this one had healed.
func (s State) placeVotes() Move {
	spares, wanted := s.spares()
	// Four voters with one away would stop at the next fault. Three do not, and a receipt still waits for three logs.
	// But two lost disks then need an operator, so a doubt is not enough.
	isAway := func(n Node) bool { return !n.Draining && !s.mayStay(n.Name) && !s.Doubtful[n.Name] }
	if wanted <= recovery.LogsPerReceipt || wanted < mostVoters && slices.ContainsFunc(s.Nodes, isAway) {
		s.Nodes = s.withStandIn()
		spares, wanted = s.spares()
		wanted = min(wanted, recovery.LogsPerReceipt)
	}
	var keep, away []recovery.Peer
	var leaving, learners recovery.Members
	for _, m := range s.Members {
		n, listed := s.Node(m.Name)
		switch {
		case listed && n.PeerURL != m.PeerURL:
			m.PeerURL = n.PeerURL
			return Move{Readdress, m}
		case m.Learner && (!s.mayStay(m.Name) || s.PassedOver[m.Name]):
			return Move{Remove, m}
		case m.Learner:
			learners = append(learners, m)
		case s.mayStay(m.Name):
			keep = append(keep, n.Peer)
		case listed && !n.Draining && !(s.Ended[m.Name] && wanted == fewestVoters+1):
			away = append(away, n.Peer)
		case !s.isLive(m.Name) && s.canLose(m):
			return Move{Remove, m}
		default:
			leaving = append(leaving, m)
		}
	}
	// A voter whose process has ended could help no quorum on its return, so any zone may take its vote.
	ended := slices.DeleteFunc(slices.Clone(away), func(p recovery.Peer) bool { return !s.Ended[p.Name] })
	tipsZones := func(spare recovery.Peer) bool { return len(ended) == 0 && givesAZoneTheMajority(spare, keep, away) }
	firstToGo := away
	if len(ended) > 0 {
		firstToGo = ended
	}
	staying, next := len(keep)+len(away), Move{}
	if len(learners) > 0 {
		learner := learners[0]
		n, _ := s.Node(learner.Name)
		switch {
		case !s.isLive(learner.Name):
			return Move{}
		case tipsZones(n.Peer):
			return Move{Remove, learner}
		}
		keep, staying, next = append(keep, n.Peer), staying+1, Move{Promote, learner}
	}
	// The removal comes before the promotion, since one more voter would need a larger quorum.
	if len(away) > 0 && staying > wanted {
		if m := s.Members.Named(s.mostCrowded(firstToGo, slices.Concat(keep, away)).Name); s.canLose(m) {
			return Move{Remove, m}
		}
	}
	if next.Kind != Stay {
		return next
	}
	spares = slices.DeleteFunc(spares, tipsZones)
	if len(keep) < wanted && len(spares) > 0 && len(s.Members) <= wanted {
		return Move{Add, recovery.Member{Peer: emptiest(spares, keep)}}
	}
	for _, m := range leaving {
		_, listed := s.Node(m.Name)
		if (!listed || len(s.Members) > wanted) && s.canLose(m) {
			return Move{Remove, m}
		}
	}
	if len(keep) == 0 {
		return Move{}
	}
	crowded := s.mostCrowded(keep, keep)
	if m := s.Members.Named(crowded.Name); len(keep) > wanted && s.canLose(m) {
		return Move{Remove, m}
	}
	if len(spares) > 0 && len(s.Members) == wanted {
		if spare := emptiest(spares, keep); inZone(keep, spare.Zone)+1 < inZone(keep, crowded.Zone) {
			return Move{Add, recovery.Member{Peer: spare}}
		}
	}
	return Move{}
}

// withStandIn counts one draining node as staying, if a receipt would otherwise have no third log.
func (s State) withStandIn() []Node {
	nodes, working, standIn := slices.Clone(s.Nodes), 0, -1
	for i, n := range nodes {
		switch {
		case n.Down && !(s.Members.Has(n.Name) && s.isLive(n.Name)) || s.PassedOver[n.Name]:
		case !n.Draining:
			working++
		case n.MayStandIn && (standIn < 0 || s.Members.Has(n.Name)):
			standIn = i
		}
	}
	if working < recovery.LogsPerReceipt && standIn >= 0 {
		nodes[standIn].Draining = false
	}
	return nodes
}

// spares lists the nodes that could take a vote, and how many votes there should be.
func (s State) spares() (spares []recovery.Peer, wanted int) {
	staying := 0
	for _, n := range s.Nodes {
		if n.Draining {
			continue
		}
		staying++
		if !s.Members.Has(n.Name) && !n.Down && !s.PassedOver[n.Name] {
			spares = append(spares, n.Peer)
		}
	}
	return spares, WantedVoters(staying)
}

// givesAZoneTheMajority reports whether a spare would do so by taking one of five votes from another zone.
// The ledger would then stop if the spare's zone went silent just after the other had returned.
func givesAZoneTheMajority(spare recovery.Peer, keep, away []recovery.Peer) bool {
	voters := slices.Concat(keep, away)
	hasMajority := func(p recovery.Peer) bool { return inZone(voters, p.Zone) > mostVoters/2 }
	return len(voters) == mostVoters && len(away) > 0 && inZone(away, spare.Zone) == 0 &&
		inZone(keep, spare.Zone) == mostVoters/2 && !slices.ContainsFunc(voters, hasMajority)
}

// mostCrowded picks the candidate to give up: from the zone with the most voters, one that is not
// live if possible, and the leader last.
func (s State) mostCrowded(candidates, voters []recovery.Peer) recovery.Peer {
	rank := func(p recovery.Peer) int {
		switch {
		case !s.isLive(p.Name):
			return 2
		case p.Name != s.Leader:
			return 1
		}
		return 0
	}
	return slices.MaxFunc(candidates, func(a, b recovery.Peer) int {
		return cmp.Or(cmp.Compare(inZone(voters, a.Zone), inZone(voters, b.Zone)), cmp.Compare(rank(a), rank(b)))
	})
}

// canLose reports whether the other voters would have a live quorum.
func (s State) canLose(leaving recovery.Member) bool {
	left, live := 0, 0
	for _, m := range s.Members.Voters() {
		if m.ID == leaving.ID {
			continue
		}
		left++
		if s.isLive(m.Name) {
			live++
		}
	}
	return left >= fewestVoters && live > left/2
}
