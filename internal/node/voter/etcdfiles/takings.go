package etcdfiles

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

// A node keeps its member when it restarts. If its earlier process was only frozen, two processes have one vote,
// and two majorities need have nobody else in common. So the entry that lets a process take the vote names it.
//
// A member stops, before Raft sees the message, when it is shown that another process has taken its vote since it
// started. So it never acknowledges that entry, or any after it. Nor does it vote for a candidate that has the entry,
// since the candidate's stamp tells of it. And once the entry is committed, no other candidate can win.
//
// No member ever refuses another for this. One that has stopped recovers as after any restart, so an
// entry that is late or forged costs it only time.

// Taking says which process took a member's vote, and in which entry.
type Taking struct {
	Process uint64
	At      recovery.Position
}

const (
	takingPrefix = "sealedsum/taken/"
	takingFormat = takingPrefix + "%x/%x"
)

// TakingRequest is the entry by which a process takes a member's vote. It deletes a key
// that is never there, so it makes no revision, and is allowed when the database is over its quota.
func TakingRequest(member, process uint64) *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: fmt.Appendf(nil, takingFormat, member, process)}
}

func parseTaking(request *pb.DeleteRangeRequest) (member, process uint64, ok bool) {
	if !bytes.HasPrefix(request.GetKey(), []byte(takingPrefix)) {
		return 0, 0, false
	}
	_, err := fmt.Sscanf(string(request.Key), takingFormat, &member, &process)
	return member, process, err == nil
}

// takingIn returns the member whose vote an entry takes, or 0.
func takingIn(e *raftpb.Entry) (uint64, Taking) {
	var request pb.InternalRaftRequest
	if e.GetType() == raftpb.EntryNormal && bytes.Contains(e.Data, []byte(takingPrefix)) &&
		proto.Unmarshal(e.Data, &request) == nil {
		if member, process, ok := parseTaking(request.GetDeleteRange()); ok {
			return member, Taking{process, recovery.Position{Term: e.GetTerm(), Index: e.GetIndex()}}
		}
	}
	return 0, Taking{}
}

// Takings returns the last that etcd has applied for each member. The caller must not change the map.
func (b *Backend) Takings() map[uint64]Taking {
	if takings := b.takings.Load(); takings != nil {
		return *takings
	}
	return nil
}

// noteTakings comes before etcd starts. Such an entry writes no record, so it must be seen on its way in.
func (b *Backend) noteTakings(h Header) {
	// In a forged header one could lie beyond every log, and would stop its member again and again.
	takings := maps.Clone(h.Takings)
	maps.DeleteFunc(takings, func(_ uint64, t Taking) bool { return t.At.After(h.At) })
	b.takings.Store(&takings)
	field := exposed(reflect.ValueOf(b.Server).Elem().FieldByName("uberApply"))
	field.Set(reflect.ValueOf(takingNoter{field.Interface().(apply.UberApplier), b}))
}

type takingNoter struct {
	apply.UberApplier
	db *Backend
}

// Apply leaves the header to LockInsideApply, which etcd calls for this same entry.
func (n takingNoter) Apply(r *apply.InternalRaftRequestWrapper, isNew membership.ShouldApplyV3) *apply.Result {
	if member, process, ok := parseTaking(r.GetDeleteRange()); ok && isNew == membership.ApplyBoth {
		takings, members := map[uint64]Taking{}, n.db.Members()
		maps.Copy(takings, n.db.Takings())
		takings[member] = Taking{process, n.db.applying()}
		maps.DeleteFunc(takings, func(id uint64, _ Taking) bool { return members.Index(id) < 0 })
		n.db.takings.Store(&takings)
	}
	seals := n.db.seals.Load()
	result := n.UberApplier.Apply(r, isNew)
	if n.db.seals.Load() != seals && len(n.db.Seals()) > 0 {
		n.db.noteSealedState()
	}
	return result
}

// seat is one process's hold on a member's vote.
type seat struct {
	member, process uint64
	since           recovery.Position // the end of the log that it started from
}

func (s seat) isLostTo(t Taking) bool { return t.Process != s.process && t.At.After(s.since) }

// stampedTaking is zero if the sender knows of none for the receiver.
func stampedTaking(m *raftpb.Message) Taking {
	at := m.GetSnapshot().GetMetadata()
	if !claimsToLead(m) {
		return Taking{}
	}
	return Taking{m.GetVote(), recovery.Position{Term: at.GetTerm(), Index: at.GetIndex()}}
}

// isLostIn looks at a message's entries, since an append in the short form has no stamp.
func (s seat) isLostIn(m *raftpb.Message) bool {
	for _, e := range m.Entries {
		// A leader's own log counts towards a commit, so it must not even append a proposal.
		if member, taking := takingIn(e); member == s.member && taking.Process != s.process &&
			(m.GetType() == raftpb.MsgProp || s.isLostTo(taking)) {
			return true
		}
	}
	return false
}

// IsSupplanted reports whether another process has taken this member's vote. It then takes no more messages.
func (b *Backend) IsSupplanted() bool { return b.supplanted.Load() }

// IsSupplantedIn is IsSupplanted for a leader's snapshot, which passes over entries.
func (b *Backend) IsSupplantedIn(snapshot *Copy) bool {
	return b.seat.isLostTo(snapshot.Header.Takings[b.seat.member])
}

// admits reports whether Raft may see a message.
func (b *Backend) admits(m *raftpb.Message, stamped Taking) bool {
	if m.GetTo() == b.seat.member && (b.seat.isLostTo(stamped) || b.seat.isLostIn(m)) {
		b.supplanted.Store(true)
		b.changed()
	}
	return !b.IsSupplanted()
}
