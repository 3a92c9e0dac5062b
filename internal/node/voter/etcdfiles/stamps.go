package etcdfiles

import (
	"context"
	"crypto/sha256"
	"maps"
	"math"
	"reflect"
	"slices"
	"sync"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Raft takes two logs for the same if they agree in one entry's term and index, and a revoked node can forge those.
// So a member that leads, or asks to, stamps its messages with a hash of each seal in its log. A member
// that has applied a seal drops those messages if the stamp lacks it.
//
// That holds up no sound ledger. A seal that was applied is committed, so Raft itself would not elect or follow
// a member whose log lacks it. Answers have no stamp, so a member that is only behind still votes and catches up.

// stampBytes is the length of one seal's hash. Whoever does not know the seal has to guess it.
const stampBytes = 8

func stampOf(seal string) []byte {
	hash := sha256.Sum256([]byte("stamp " + seal))
	return hash[:stampBytes]
}

func claimsToLead(m *raftpb.Message) bool {
	switch m.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgTimeoutNow,
		raftpb.MsgReadIndexResp:
		return true
	}
	return false // A snapshot comes another way, and is checked as a copy.
}

// raftField gives a field of etcd's Raft node, for which etcd has no method.
func (b *Backend) raftField(name string) reflect.Value {
	return exposed(reflect.ValueOf(b.Server).Elem().FieldByName("r").FieldByName(name))
}

func exposed(field reflect.Value) reflect.Value {
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
}

func (b *Backend) raftStorage() raft.Storage {
	return b.raftField("raftStorage").Interface().(raft.Storage)
}

// useStamps comes before etcd starts.
func (b *Backend) useStamps() {
	field := b.raftField("transport")
	transport := field.Interface().(*rafthttp.Transport)
	transport.RemoveAllPeers() // Each has kept the old receiver.
	b.checker = &stampChecker{Raft: b.Server, db: b, seals: b.Seals, lacks: map[uint64]bool{}}
	transport.Raft = b.checker
	for _, m := range b.Server.Cluster().Members() {
		if m.ID != b.Server.MemberID() {
			transport.AddPeer(m.ID, m.PeerURLs)
		}
	}
	field.Set(reflect.ValueOf(stamper{transport, b, b.raftStorage()}))
}

type stamper struct {
	rafthttp.Transporter
	db  *Backend
	log raft.Storage
}

// Send puts the stamp in the fields for a snapshot and a vote, which these messages do not use.
// Besides the seals, it says which process last took the receiver's vote: see takings.go.
func (s stamper) Send(messages []*raftpb.Message) {
	stamp := sync.OnceValues(s.stamp)
	for _, m := range messages {
		if claimsToLead(m) {
			seals, takings := stamp()
			t := takings[m.GetTo()]
			m.Snapshot = &raftpb.Snapshot{Data: seals}
			if t.At.Index != 0 {
				m.Vote, m.Snapshot.Metadata = &t.Process, &raftpb.SnapshotMetadata{Term: &t.At.Term, Index: &t.At.Index}
			}
		}
	}
	s.Transporter.Send(messages)
}

// stamp covers the entries that are not applied yet, since a new leader may not know that they are committed.
func (s stamper) stamp() (stamp []byte, takings map[uint64]Taking) {
	first, _ := s.log.FirstIndex()
	last, _ := s.log.LastIndex()
	var entries []*raftpb.Entry
	if first = max(first, s.db.Applied().Index); first <= last {
		entries, _ = s.log.Entries(first, last+1, math.MaxUint64) // If they were just compacted, they are applied.
	}
	for _, seal := range slices.Concat(s.db.Seals(), withSealsOf(nil, entries, last)) {
		stamp = append(stamp, stampOf(seal)...)
	}
	if state := s.db.sealed.Load(); state != nil {
		isKnown, hash := state.stamps()
		stamp = slices.Concat(stamp, isKnown, hash)
	}
	takings = map[uint64]Taking{}
	maps.Copy(takings, s.db.Takings())
	for _, e := range entries {
		if member, taking := takingIn(e); member != 0 && taking.At.After(takings[member].At) {
			takings[member] = taking
		}
	}
	return stamp, takings
}

type stampChecker struct {
	rafthttp.Raft
	db    *Backend
	seals func() []string

	mu sync.Mutex
	// lacks says of each member whether its last stamp lacked the seal. That stands for the appends
	// that etcd sends in a short form, with no stamp. A stream never begins with one of those.
	lacks map[uint64]bool
	// leaders is the last stamp that a leader has got through.
	leaders []byte
}

// Process leaves a removed member to etcd, which tells it so.
func (c *stampChecker) Process(ctx context.Context, m *raftpb.Message) error {
	stamped := stampedTaking(m)
	if claimsToLead(m) && !c.IsIDRemoved(m.GetFrom()) && c.lacksSeal(m) {
		return nil
	}
	if c.db != nil && !c.IsIDRemoved(m.GetFrom()) && !c.db.admits(m, stamped) {
		return nil
	}
	return c.Raft.Process(ctx, m)
}

// lacksSeal also takes the stamp off.
func (c *stampChecker) lacksSeal(m *raftpb.Message) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if m.Snapshot != nil {
		seals := c.seals()
		c.lacks[m.GetFrom()] = len(seals) > 0 && !hasStamp(m.Snapshot.Data, stampOf(seals[len(seals)-1])) ||
			c.hadOtherRecords(m)
		if !c.lacks[m.GetFrom()] && !asksForVote(m) {
			c.leaders = m.Snapshot.Data
		}
		m.Snapshot, m.Vote = nil, nil
	}
	return c.lacks[m.GetFrom()]
}

// hadOtherRecords reports whether the sender's records or this member's were forged before the last seal.
//
// This member gives up its own only to the leader that wrote the seal, or that had applied it first (see
// noteSealedState). That leader could as well send it a snapshot. Any other may be the one that was misled.
func (c *stampChecker) hadOtherRecords(m *raftpb.Message) bool {
	if c.db == nil {
		return false
	}
	own := c.db.sealed.Load()
	if !own.differsFrom(m.Snapshot.Data) {
		return false
	}
	if m.GetTerm() == own.At.Term && !asksForVote(m) {
		c.db.setDamage(errForged)
	}
	return true
}

func asksForVote(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgPreVote || m.GetType() == raftpb.MsgVote
}

func (c *stampChecker) leadersStamp() []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.leaders
}

func hasStamp(stamps, wanted []byte) bool {
	for stamp := range slices.Chunk(stamps, stampBytes) {
		if slices.Equal(stamp, wanted) {
			return true
		}
	}
	return false
}
