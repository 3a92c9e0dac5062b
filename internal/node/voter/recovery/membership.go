package recovery

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

// Position names an entry of the Raft log. The zero position is an empty log.
type Position struct{ Term, Index uint64 }

// Genesis is the position of the first entry in a new ledger's Raft log. It has nothing to
// do with policy.Genesis, which is a federation's first roster and settings.
var Genesis = Position{Term: 1, Index: 1}

// A ledger's epoch is the first round of its latest restore or lossy override, or zero. It fills the high bits
// of every term, so Raft and this package compare it first, and a disk from before either is the older.
const (
	epochShift = 23
	// MaxEpoch is the highest that fits.
	MaxEpoch = 1 << 40
	// OverrideLeap is more elections than the voters that an override gives up can have held by
	// themselves. An epoch has room for 30 of these leaps, and the next override must begin a new one.
	OverrideLeap = 1 << (epochShift - 5)
)

// FirstTerm is the term that comes before the first election of an epoch.
func FirstTerm(epoch uint64) uint64 { return epoch << epochShift }

// EpochOf returns the epoch that a term lies in.
func EpochOf(term uint64) uint64 { return epochOf(term) }

func epochOf(term uint64) uint64 { return term >> epochShift }

// hasRoomToLeap reports whether an override from a term stays in its epoch, with room for elections after it.
func hasRoomToLeap(term uint64) bool { return epochOf(term+2*OverrideLeap) == epochOf(term) }

// Contradicts reports whether a log that ends at p cannot be known to continue one that had committed q.
// It is then behind q, or an override or a restore lies between them.
func (p Position) Contradicts(q Position) bool {
	return q.Index > Genesis.Index &&
		(p.Index < q.Index || p.Term < q.Term || p.Term/OverrideLeap != q.Term/OverrideLeap)
}

// After is Raft's "more up to date than".
func (p Position) After(q Position) bool {
	return p.Term > q.Term || p.Term == q.Term && p.Index > q.Index
}

// Peer holds the advertised ledger addresses of a node that votes or could.
// They may be those of proxies in front of its listen addresses.
type Peer struct{ Name, Zone, ClientURL, PeerURL string }

// Member is one member of the etcd cluster. A node is at most one member, and
// stays the same one across restarts. etcd does not record its zone.
type Member struct {
	ID uint64
	Peer
	Learner bool
}

// MemberOf converts from etcd's form, and Etcd converts back.
func MemberOf(m *membership.Member) Member {
	first := func(urls []string) string { return cmp.Or(urls...) }
	return Member{
		uint64(m.ID), Peer{Name: m.Name, ClientURL: first(m.ClientURLs), PeerURL: first(m.PeerURLs)}, m.IsLearner,
	}
}

// Etcd returns the member as etcd describes it.
func (m Member) Etcd() membership.Member {
	return membership.Member{
		ID:             types.ID(m.ID),
		RaftAttributes: membership.RaftAttributes{PeerURLs: []string{m.PeerURL}, IsLearner: m.Learner},
		Attributes:     membership.Attributes{Name: m.Name, ClientURLs: []string{m.ClientURL}},
	}
}

// Members is kept sorted by name, so that two lists can be compared.
type Members []Member

// Sorted sorts the list in place.
func (ms Members) Sorted() Members {
	slices.SortFunc(ms, func(a, b Member) int { return cmp.Compare(a.Name, b.Name) })
	return ms
}

// Named returns a node's member. Its ID is zero if there is none.
func (ms Members) Named(name string) Member {
	if i := slices.IndexFunc(ms, func(m Member) bool { return m.Name == name }); i >= 0 {
		return ms[i]
	}
	return Member{}
}

// Has reports whether a node is a member.
func (ms Members) Has(name string) bool { return ms.Named(name).ID != 0 }

// Index returns -1 if no member has the ID.
func (ms Members) Index(id uint64) int {
	return slices.IndexFunc(ms, func(m Member) bool { return m.ID == id })
}

// Voters leaves out the learners.
func (ms Members) Voters() Members {
	return slices.DeleteFunc(slices.Clone(ms), func(m Member) bool { return m.Learner })
}

// Peers returns the members' addresses.
func (ms Members) Peers() (peers []Peer) {
	for _, m := range ms {
		peers = append(peers, m.Peer)
	}
	return peers
}

// Membership is the list of members as of a committed entry. Every node
// remembers the newest that it has heard of. It uses that to find the voters,
// and to object if they try to restart from a log that lacks the entry.
type Membership struct {
	At      Position
	Members Members
	Grown   bool `json:",omitempty"` // the last change of the voters was a promotion
	// Paired says that this left two or four voters, and that their leader has since written that it counts them all.
	// Whatever the smaller quorum committed comes before that write.
	Paired bool `json:",omitempty"`
	// Origin is a random number, which tells a ledger from another that was founded with the same kits, or restored
	// with the same first round. Each founder draws one, and all of them then take the log with the highest,
	// or that of a member which already runs.
	// It is zero in a ledger that an older program founded.
	Origin uint64 `json:",omitempty"`
}

// Rivals reports whether two ledgers that have both been in use are different ones of one epoch.
// Their terms then say nothing of which is the newer.
func (m Membership) Rivals(other Membership) bool {
	return m.Origin != other.Origin && epochOf(m.At.Term) == epochOf(other.At.Term) &&
		min(m.At.Index, other.At.Index) > Genesis.Index
}

// Supersedes reports whether a node that knows of old should take another's word for m.
func (m Membership) Supersedes(old Membership) bool { return m.At.After(old.At) && !m.Rivals(old) }

// With returns the membership after at most one change.
func (m Membership) With(members Members) Membership {
	if before, now := len(m.Members.Voters()), len(members.Voters()); now != before {
		m.Grown, m.Paired = now > before, false
	}
	m.Members = members
	return m
}

// NewPair names the voters, if a promotion has made their number even and so their quorum larger, until they are
// Paired. It is otherwise empty.
func (m Membership) NewPair() string {
	var ids []any
	for _, voter := range m.Members.Voters() {
		ids = append(ids, voter.ID)
	}
	if len(ids)%2 == 0 && m.Grown && !m.Paired {
		return fmt.Sprint(ids...)
	}
	return ""
}

// Removes reports whether a member that started from a log ending at start has
// since been removed. An older membership may simply not include it yet.
func (m Membership) Removes(id uint64, start Position) bool {
	return m.At.After(start) && m.Members.Index(id) < 0
}
