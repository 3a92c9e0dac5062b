package voter

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// With these, the next write takes 0.3 s after the leader is killed, and 0.8 s after it is paused,
	// where it took 2 s or more (journal/ledger-failover.md).
	leaderProbeEvery   = 125 * time.Millisecond
	leaderProbeTimeout = 500 * time.Millisecond
	// An idle leader holds each probe this long, so that there are fewer. Having no load, it gets
	// the rest of the usual time to answer, and a pause is noticed no later. Its death ends the call at once.
	leaderProbeHold = 375 * time.Millisecond
	// A leader is late once so many more of its recent probes have timed out than not.
	lateProbes = 4
)

// watchLeader starts an election as soon as the leader's process stops answering.
// Raft's own timeout must outlast a slow fsync, which holds heartbeats up. The
// leader's report needs no disk, so its absence shows a death or a pause sooner.
//
// A wrong guess is harmless. The next heartbeat makes this member a follower
// again, and Raft's pre-vote lets it win only if a majority has lost the leader too.
func (v *Voter) watchLeader(ctx context.Context, s *server) {
	var answered uint64 // the leader that answered the previous probe
	var late leaderTimeouts
	for pause := leaderProbeEvery; clock.Sleep(ctx, pause); {
		leader, before := s.leader(), answered
		answered, pause = 0, leaderProbeEvery
		if leader.ID == 0 || s.leads() || !s.votes() {
			v.activity.Sleep(ctx, 0, quietPause)
			continue
		}
		var err error
		pause, err = v.probeLeader(ctx, leader.Peer)
		if err == nil {
			answered = leader.ID
		}
		s.lateLeader.Store(late.note(leader.ID, errors.Is(err, context.DeadlineExceeded)))
		// A leader that was never reachable this way may still be sending heartbeats.
		if answered != 0 || before != leader.ID || s.etcd.Lead() != leader.ID {
			continue
		}
		s.tellRaft(ctx, raftpb.MsgForgetLeader)
		// The followers stand one after another, so that they do not split the vote.
		followers := slices.DeleteFunc(s.db.Members().Voters(), func(m recovery.Member) bool { return m.ID == leader.ID })
		if clock.Sleep(ctx, time.Duration(1+followers.Index(s.id()))*leaderProbeEvery) && s.etcd.Lead() == 0 {
			s.tellRaft(ctx, raftpb.MsgHup)
		}
	}
}

// probeLeader asks the leader once whether it is there, and says how long to wait before asking again.
func (v *Voter) probeLeader(ctx context.Context, leader Peer) (pause time.Duration, err error) {
	began, hold := time.Now(), time.Duration(0)
	if v.activity.IsQuiet() {
		hold = leaderProbeHold
		held, cancel := context.WithTimeout(ctx, leaderProbeEvery+leaderProbeTimeout)
		defer cancel()
		err = v.get(held, leader.PeerURL+holdPath, func(io.Reader) error { return nil })
	} else {
		_, err = v.ask(ctx, leader, withoutLog, leaderProbeTimeout)
	}
	took := time.Since(began)
	// Over a slow link, a held probe would leave too little time for the answer.
	if err != nil || took > hold+125*time.Millisecond {
		v.activity.Note()
	}
	if err == nil && hold > 0 {
		return leaderProbeEvery - took, nil
	}
	if err == nil {
		return clock.UntilTick(leaderProbeEvery), nil
	}
	return leaderProbeEvery, err
}

// serveHold answers a follower's probe, late if there is nothing to do.
func (v *Voter) serveHold(_ http.ResponseWriter, req *http.Request) error {
	if s := v.running(); s != nil && s.syncs.hung() {
		return errDiskHangs
	}
	if !v.activity.Sleep(req.Context(), 0, leaderProbeHold) {
		v.activity.Note() // The follower has hung up, and may be dead.
	}
	return nil
}

// leaderTimeouts counts how many more of one leader's recent probes have timed out than not.
type leaderTimeouts struct {
	leader   uint64
	timeouts int
}

// note returns the leader's id if it is late, and otherwise 0.
func (l *leaderTimeouts) note(leader uint64, timedOut bool) uint64 {
	if l.leader != leader {
		*l = leaderTimeouts{leader: leader}
	}
	if !timedOut {
		l.timeouts = max(l.timeouts-1, 0)
	} else {
		l.timeouts = min(l.timeouts+1, 2*lateProbes)
		if l.timeouts >= lateProbes {
			return leader
		}
	}
	return 0
}

// replaceLateLeader takes over from a leader whose link has become very slow. Its heartbeats still trickle
// out, so Raft holds no election, but it can commit next to nothing. In particular it cannot commit
// the mark that says it is slow, or hand over. This member acts only if a majority answer it promptly and
// find the same, so neither one bad link nor a busy cluster changes the leader. Any election is safe.
func (v *Voter) replaceLateLeader(ctx context.Context, s *server) {
	v.whileBusy(ctx, timing.Retry, func() {
		leader, voters := s.leader(), s.db.Members().Voters()
		if leader.ID == 0 || s.lateLeader.Load() != leader.ID {
			return
		}
		var others []Peer
		for _, m := range voters {
			if m.ID != leader.ID && m.ID != s.id() {
				others = append(others, m.Peer)
			}
		}
		agreeing := []string{v.cfg.Self.Name}
		for _, r := range v.survey(ctx, others, withoutLog, timing.RoundTrip) {
			if r.LeaderIsLate && r.Leader == leader.Name {
				agreeing = append(agreeing, r.Name)
			}
		}
		// They stand one after another, so that they do not split the vote.
		slices.Sort(agreeing)
		turn := time.Duration(slices.Index(agreeing, v.cfg.Self.Name)) * timing.ProbeEvery
		if len(agreeing) > len(voters)/2 && clock.Sleep(ctx, turn) &&
			s.etcd.Lead() == leader.ID && s.lateLeader.Load() == leader.ID {
			v.log.Warn("standing for election, because the ledger's leader is too slow to answer", "leader", leader.Name)
			s.tellRaft(ctx, raftpb.MsgTimeoutNow)
			clock.Sleep(ctx, timing.Election)
		}
	})
}

// tellRaft steps a local message, for which etcd has no call of its own. Raft
// accepts those only from a local sender. If it fails, Raft's own timeout applies.
func (s *server) tellRaft(ctx context.Context, kind raftpb.MessageType) {
	_ = s.etcd.Process(ctx, &raftpb.Message{Type: &kind, From: new(raft.LocalAppendThread), To: new(s.id())})
}
