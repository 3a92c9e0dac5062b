package voter

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	leaderProbeEvery   = timing.RoundTrip / 2
	leaderProbeTimeout = 2 * timing.RoundTrip
)

// watchLeader starts an election as soon as the leader's process stops answering.
// Raft's own timeout must outlast a slow fsync, which holds heartbeats up. The
// leader's report needs no disk, so its absence shows a death or a pause sooner.
//
// A wrong guess is harmless. The next heartbeat makes this member a follower
// again, and Raft's pre-vote lets it win only if a majority has lost the leader too.
func (v *Voter) watchLeader(ctx context.Context, s *server) {
	var answered uint64 // the leader that answered the previous probe
	every(ctx, leaderProbeEvery, func() {
		leader, before := s.leader(), answered
		if answered = 0; leader.ID == 0 || s.leads() || !s.votes() {
			return
		}
		if _, err := v.ask(ctx, leader.Peer, false, leaderProbeTimeout); err == nil {
			answered = leader.ID
		}
		// A leader that was never reachable this way may still be sending heartbeats.
		if answered != 0 || before != leader.ID || s.etcd.Lead() != leader.ID {
			return
		}
		s.tellRaft(ctx, raftpb.MsgForgetLeader)
		// The followers stand one after another, so that they do not split the vote.
		followers := slices.DeleteFunc(s.db.Members().Voters(), func(m recovery.Member) bool { return m.ID == leader.ID })
		if clock.Sleep(ctx, time.Duration(1+followers.Index(s.id()))*leaderProbeEvery) && s.etcd.Lead() == 0 {
			s.tellRaft(ctx, raftpb.MsgHup)
		}
	})
}

// tellRaft steps a local message, for which etcd has no call of its own. Raft
// accepts those only from a local sender. If it fails, Raft's own timeout applies.
func (s *server) tellRaft(ctx context.Context, kind raftpb.MessageType) {
	_ = s.etcd.Process(ctx, &raftpb.Message{Type: &kind, From: new(raft.LocalAppendThread), To: new(s.id())})
}
