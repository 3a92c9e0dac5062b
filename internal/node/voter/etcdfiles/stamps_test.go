package etcdfiles

import (
	"context"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

// wire is both the sender's transport and the receiver's Raft.
type wire struct {
	rafthttp.Transporter
	rafthttp.Raft
	taken *raftpb.Message
}

func (*wire) Send([]*raftpb.Message)  {}
func (*wire) IsIDRemoved(uint64) bool { return false }

func (w *wire) Process(_ context.Context, m *raftpb.Message) error {
	w.taken = m
	return nil
}

// senderWith has applied some seals, and has others only in its log.
func senderWith(t *testing.T, applied []string, logged ...string) stamper {
	db, log := &Backend{}, raft.NewMemoryStorage()
	db.seals.Store(&applied)
	db.membership.Store(&recovery.Membership{})
	for i, seal := range logged {
		data, err := proto.Marshal(&pb.InternalRaftRequest{Put: &pb.PutRequest{Key: []byte(SealKey), Value: []byte(seal)}})
		if err == nil {
			err = log.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(i + 1)), Data: data}})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return stamper{&wire{}, db, log}
}

func TestWhomAMemberWithASealLetsLeadIt(t *testing.T) {
	t.Parallel()
	own, to := []string{"earlier", "true"}, &wire{}
	receiver := &stampChecker{Raft: to, seals: func() []string { return own }, lacks: map[uint64]bool{}}
	takes := func(kind raftpb.MessageType, send func([]*raftpb.Message)) bool {
		m := &raftpb.Message{Type: &kind, From: new(uint64(2))}
		send([]*raftpb.Message{m})
		to.taken = nil
		if err := receiver.Process(t.Context(), m); err != nil || to.taken.GetSnapshot() != nil {
			t.Fatalf("Raft was given %v: %v", to.taken, err)
		}
		return to.taken != nil
	}
	for name, tc := range map[string]struct {
		sender  stamper
		mayLead bool
	}{
		"it has the seal":          {senderWith(t, own), true},
		"it has a later one too":   {senderWith(t, []string{"true", "later"}, "last"), true},
		"it has yet to apply it":   {senderWith(t, []string{"earlier"}, "true", "later"), true},
		"it has only an older one": {senderWith(t, []string{"earlier"}), false},
		"it has none":              {senderWith(t, nil), false},
		"a forgery":                {senderWith(t, []string{"earlier", "forged"}, "another"), false},
	} {
		for _, kind := range []raftpb.MessageType{raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgHeartbeat, raftpb.MsgApp} {
			if takes(kind, tc.sender.Send) != tc.mayLead {
				t.Errorf("%s: its %v should be taken: %v", name, kind, tc.mayLead)
			}
		}
		if takes(raftpb.MsgApp, func([]*raftpb.Message) {}) != tc.mayLead {
			t.Errorf("%s: its next append, in the short form, should be taken: %v", name, tc.mayLead)
		}
		if !takes(raftpb.MsgVoteResp, tc.sender.Send) || !takes(raftpb.MsgAppResp, tc.sender.Send) {
			t.Errorf("%s: its answers are dropped, so it could not catch up", name)
		}
	}
	if own = nil; !takes(raftpb.MsgApp, senderWith(t, nil).Send) {
		t.Error("a member with no seal refuses a leader")
	}
}
