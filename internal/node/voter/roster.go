package voter

import (
	"cmp"
	"context"
	"hash/fnv"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
)

// position names an entry of the Raft log. The zero position is an empty log.
type position struct{ Term, Index uint64 }

// after is Raft's "more up to date than".
func (p position) after(q position) bool {
	return p.Term > q.Term || p.Term == q.Term && p.Index > q.Index
}

// seat is one etcd member. A node holds at most one, and keeps it across restarts.
type seat struct {
	ID                       uint64
	Name, ClientURL, PeerURL string
	Learner                  bool
}

func seatOf(m *membership.Member) seat {
	s := seat{ID: uint64(m.ID), Name: m.Name, Learner: m.IsLearner}
	if len(m.ClientURLs) > 0 {
		s.ClientURL = m.ClientURLs[0]
	}
	if len(m.PeerURLs) > 0 {
		s.PeerURL = m.PeerURLs[0]
	}
	return s
}

func (s seat) member() membership.Member {
	return membership.Member{
		ID:             types.ID(s.ID),
		RaftAttributes: membership.RaftAttributes{PeerURLs: []string{s.PeerURL}, IsLearner: s.Learner},
		Attributes:     membership.Attributes{Name: s.Name, ClientURLs: []string{s.ClientURL}},
	}
}

func (s seat) peer() Peer { return Peer{Name: s.Name, ClientURL: s.ClientURL, PeerURL: s.PeerURL} }

// newSeat has an ID that no earlier seat of the node had.
func newSeat(p Peer) seat {
	return seat{ID: rand.Uint64()>>1 | 1, Name: p.Name, ClientURL: p.ClientURL, PeerURL: p.PeerURL}
}

type seats []seat

func (ss seats) named(name string) (seat, bool) {
	if i := slices.IndexFunc(ss, func(s seat) bool { return s.Name == name }); i >= 0 {
		return ss[i], true
	}
	return seat{}, false
}

func (ss seats) index(id uint64) int {
	return slices.IndexFunc(ss, func(s seat) bool { return s.ID == id })
}

func (ss seats) voters() seats {
	return slices.DeleteFunc(slices.Clone(ss), func(s seat) bool { return s.Learner })
}

func (ss seats) sorted() seats {
	slices.SortFunc(ss, func(a, b seat) int { return cmp.Compare(a.Name, b.Name) })
	return ss
}

// roster is the membership as of a committed entry. Every node remembers the
// newest that it has heard of, to find the voters and to bear witness against
// a log that is older.
type roster struct {
	At    position
	Seats seats
}

func (r roster) voterNames() []string {
	var names []string
	for _, s := range r.Seats.voters() {
		names = append(names, s.Name)
	}
	return names
}

// learn adopts r if it is newer than what the node knows.
func (v *Voter) learn(r roster) {
	v.saving.Lock()
	defer v.saving.Unlock()
	v.mu.Lock()
	old := v.roster
	newer := r.At.after(old.At)
	if newer {
		v.roster = r
	}
	v.mu.Unlock()
	if !newer || slices.Equal(old.Seats, r.Seats) {
		return
	}
	v.pointConn(r)
	signal(v.news)
	if err := v.disk.saveRoster(r); err != nil {
		v.log.Warn("could not save the list of ledger voters", "error", err)
	}
}

func (v *Voter) knownRoster() roster {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.roster
}

// likelyVoters falls back on the founders while no roster is known.
func (v *Voter) likelyVoters(r roster) []Peer {
	if len(r.Seats) == 0 {
		return Founders(v.cfg.Seeds)
	}
	var peers []Peer
	for _, s := range r.Seats.voters() {
		peers = append(peers, s.peer())
	}
	return peers
}

// pointConn makes the connection prefer this node's own member, or else one
// chosen by the node's name so that the others spread out.
func (v *Voter) pointConn(r roster) {
	voters := v.likelyVoters(r)
	if len(voters) == 0 {
		voters = []Peer{v.cfg.Self}
	}
	home := slices.IndexFunc(voters, func(p Peer) bool { return p.Name == v.cfg.Self.Name })
	if home < 0 {
		home = int(hashOf(v.cfg.Self.Name) % uint64(len(voters)))
	}
	var urls []string
	for i := range voters {
		urls = append(urls, voters[(home+i)%len(voters)].ClientURL)
	}
	if err := v.conn.setEndpoints(urls); err != nil {
		v.log.Warn("could not connect to a ledger voter", "error", err)
	}
}

func hashOf(s string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(s))
	return h.Sum64()
}

// others lists every other node known from any source, at its newest address.
func (v *Voter) others(extra seats) []Peer {
	v.mu.Lock()
	defer v.mu.Unlock()
	byName := map[string]Peer{}
	for _, p := range slices.Concat(v.cfg.Seeds, v.remembered) {
		byName[p.Name] = p
	}
	for _, s := range slices.Concat(extra, v.roster.Seats) {
		byName[s.Name] = s.peer()
	}
	for _, n := range v.nodes {
		byName[n.Name] = n.Peer
	}
	delete(byName, v.cfg.Self.Name)
	return slices.Collect(maps.Values(byName))
}

// rememberNodes saves the node list, so that after a restart the node can ask
// nodes that joined after its kit was dealt.
func (v *Voter) rememberNodes(ctx context.Context) {
	for saved := v.remembered; clock.Sleep(ctx, time.Second); {
		var peers []Peer
		for _, n := range v.nodeList() {
			peers = append(peers, n.Peer)
		}
		slices.SortFunc(peers, func(a, b Peer) int { return cmp.Compare(a.Name, b.Name) })
		if len(peers) == 0 || slices.Equal(peers, saved) {
			continue
		}
		if err := v.disk.writeJSON(nodesFile, peers); err != nil {
			v.log.Warn("could not save the list of nodes", "error", err)
			continue
		}
		saved = peers
	}
}

func (v *Voter) nodeList() []Node {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.nodes
}

// followRoster keeps the roster fresh. A member in touch with the leader has it
// at hand. Any other node asks one voter, the same while that works, and
// otherwise all of them and a few other nodes.
func (v *Voter) followRoster(ctx context.Context) {
	const (
		calm, searching = time.Second, 200 * time.Millisecond
		strangers       = 3
	)
	var source []Peer
	for pause := time.Duration(0); clock.Sleep(ctx, pause); {
		pause = searching
		if m := v.running(); m != nil && m.serving.Load() && m.votes() && m.leaderName() != "" {
			v.learn(m.roster())
			continue
		}
		if source == nil {
			others := v.others(nil)
			rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
			source = append(v.likelyVoters(v.knownRoster()), others[:min(strangers, len(others))]...)
		}
		reports, leader := v.survey(ctx, source, false), ""
		source = nil
		for _, r := range reports {
			if s, ok := r.Roster.Seats.named(r.Name); ok && !s.Learner && r.Leader != "" {
				source, leader, pause = []Peer{r.from}, r.Leader, calm
			}
		}
		v.mu.Lock()
		v.leader = leader
		v.mu.Unlock()
	}
}
