package etcdfiles

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

// Bug 192.
func TestWhatStopsAProcessWhoseVoteIsTaken(t *testing.T) {
	t.Parallel()
	const member, own, other = 1, 7, 8
	at := func(term uint64) recovery.Position { return recovery.Position{Term: term, Index: 1} }
	entry := func(of, process, term uint64) []*raftpb.Entry {
		data, err := proto.Marshal(&pb.InternalRaftRequest{DeleteRange: TakingRequest(of, process)})
		must(t, err)
		return []*raftpb.Entry{{Term: &term, Index: new(uint64(1)), Data: data}}
	}
	for name, tc := range map[string]struct {
		kind            raftpb.MessageType
		applied         Taking
		logged, carried []*raftpb.Entry
		stops           bool
	}{
		"a candidate has applied it":     {kind: raftpb.MsgVote, applied: Taking{other, at(3)}, stops: true},
		"a candidate has only logged it": {kind: raftpb.MsgVote, logged: entry(member, other, 3), stops: true},
		"a heartbeat":                    {kind: raftpb.MsgHeartbeat, applied: Taking{other, at(3)}, stops: true},
		"an append":                      {kind: raftpb.MsgApp, carried: entry(member, other, 3), stops: true},
		"a proposal":                     {kind: raftpb.MsgProp, carried: entry(member, other, 0), stops: true},
		"its own":                        {kind: raftpb.MsgApp, applied: Taking{own, at(3)}, carried: entry(member, own, 4)},
		"one that it started from":       {kind: raftpb.MsgVote, applied: Taking{other, at(2)}},
		"one from an earlier term":       {kind: raftpb.MsgApp, carried: entry(member, other, 1)},
		"another member's":               {kind: raftpb.MsgApp, logged: entry(3, other, 3), carried: entry(3, other, 3)},
	} {
		sender, log := senderWith(t, nil), raft.NewMemoryStorage()
		must(t, log.Append(tc.logged))
		sender.log = log
		sender.db.takings.Store(&map[uint64]Taking{member: tc.applied})
		db, to := &Backend{seat: seat{member, own, at(2)}, changed: func() {}}, &wire{}
		receiver := &stampChecker{Raft: to, db: db, seals: func() []string { return nil }, lacks: map[uint64]bool{}}
		m := &raftpb.Message{Type: &tc.kind, From: new(uint64(2)), To: new(uint64(member)), Entries: tc.carried}
		sender.Send([]*raftpb.Message{m})
		must(t, receiver.Process(t.Context(), m))
		if db.IsSupplanted() != tc.stops || (to.taken == nil) != tc.stops || to.taken.GetVote() != 0 {
			t.Errorf("%s: it should stop: %v; Raft was given %v", name, tc.stops, to.taken)
		}
		snapshot := &Copy{Header: Header{Takings: sender.db.Takings()}}
		if tc.applied.Process != 0 && db.IsSupplantedIn(snapshot) != tc.stops {
			t.Errorf("%s: in a snapshot, it should stop: %v", name, tc.stops)
		}
	}
}
