package voter

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// journal/ledger-failover.md measures what these give.
const (
	// The leader holds a follower's probe until the next tick of this period, and the follower sends another at once.
	// So its death ends a call that is under way, and all the followers miss an answer at the same moment.
	leaderProbeEvery, quietLeaderProbeEvery = 100 * time.Millisecond, 400 * time.Millisecond
	// An answer may be overdue by four times as much as the slowest of the recent ones, within these bounds.
	// The longer is Raft's own timeout.
	shortestPatience, longestPatience = 200 * time.Millisecond, electionTicks * heartbeat
	// lateAnswer is the patience with a new leader. An answer that takes longer counts as a timeout, even if it comes.
	lateAnswer = 500 * time.Millisecond
	// firstTurn lets the other followers notice too, before the first stands for election.
	firstTurn = 50 * time.Millisecond
	// A leader is late once so many more of its recent probes have timed out than not.
	lateProbes = 4
)

// watchLeader starts an election as soon as the leader's process stops answering.
// Raft's own timeout must outlast a slow fsync, which holds heartbeats up. The
// leader's answer needs no disk, so its absence shows a death or a pause sooner.
//
// A wrong guess is harmless. The next heartbeat makes this member a follower
// again, and Raft's pre-vote lets it win only if a majority has lost the leader too.
func (v *Voter) watchLeader(ctx context.Context, s *server) {
	var answered uint64 // the leader that answered the previous probe
	var late leaderTimeouts
	var pace answerTimes // of late.leader
	var standing sync.WaitGroup
	defer standing.Wait()
	for pause := time.Duration(0); clock.Sleep(ctx, pause); {
		leader, before := s.leader(), answered
		if leader.ID != 0 && leader.ID != late.leader {
			late, pace = leaderTimeouts{leader: leader.ID}, nil
		}
		if leader.ID == 0 || s.leads() || !s.votes() {
			answered, pause = 0, 0
			v.activity.Sleep(ctx, leaderProbeEvery, quietPause)
			continue
		}
		began, turn := time.Now(), pace.turn()
		suspect := sync.OnceFunc(func() {
			v.activity.Note()
			// A leader that was never reachable this way may still be sending heartbeats.
			if before == leader.ID {
				standing.Go(func() { s.standInTurn(ctx, leader.ID, turn) })
			}
		})
		took, err := v.probeLeader(ctx, leader.Peer, pace.patience(), suspect)
		answered, pause = leader.ID, leaderProbeEvery/4-time.Since(began)
		if err != nil {
			suspect()
			answered, pause = 0, leaderProbeEvery
		}
		if err == nil && before == leader.ID || errors.Is(err, context.DeadlineExceeded) { // A first answer has a handshake.
			pace.note(took)
		}
		s.lateLeader.Store(late.note(int(took / lateAnswer)))
	}
}

// standInTurn gives up on a leader. The followers stand one after another, so that they do not split the vote.
func (s *server) standInTurn(ctx context.Context, leader uint64, turn time.Duration) {
	if s.etcd.Lead() != leader {
		return
	}
	s.tellRaft(ctx, raftpb.MsgForgetLeader)
	followers := s.votersBut(leader)
	if clock.Sleep(ctx, firstTurn+time.Duration(followers.Index(s.id()))*turn) && s.etcd.Lead() == 0 {
		s.tellRaft(ctx, raftpb.MsgHup)
	}
}

func (s *server) votersBut(id uint64) recovery.Members {
	return slices.DeleteFunc(s.db.Members().Voters(), func(m recovery.Member) bool { return m.ID == id })
}

// probeLeader asks the leader once whether it is there. It calls overdue if the answer takes too long,
// and then still waits for it, since a call that is cut short costs its connection and measures nothing.
// It returns how long that took, apart from being held.
func (v *Voter) probeLeader(
	ctx context.Context, leader Peer, patience time.Duration, overdue func(),
) (time.Duration, error) {
	began, period, url := time.Now(), leaderProbeEvery, leader.PeerURL+holdPath
	if v.activity.IsQuiet() {
		period, url = quietLeaderProbeEvery, url+"?quiet"
	}
	ctx, cancel := context.WithTimeout(ctx, period+max(patience, lateAnswer))
	defer cancel()
	defer clock.AfterAwake(period, patience, overdue)()
	held := period
	err := v.getFrom(ctx, leader.Name, url, func(_ *x509.Certificate, body io.Reader) error {
		return json.NewDecoder(io.LimitReader(body, 32)).Decode(&held)
	})
	return max(time.Since(began)-min(max(held, 0), period), 0), err
}

// serveHold answers a follower's probe at the next tick, and says how long it meant to hold that.
func (v *Voter) serveHold(w http.ResponseWriter, req *http.Request) error {
	if s := v.running(); s != nil && s.syncs.hung() {
		return errDiskHangs
	}
	hold := clock.UntilTick(leaderProbeEvery)
	if req.URL.Query().Has("quiet") {
		hold = clock.UntilTick(quietLeaderProbeEvery)
	}
	if !clock.Sleep(req.Context(), hold) {
		v.activity.Note() // The follower has hung up, and may be dead.
	}
	return json.NewEncoder(w).Encode(hold)
}

// answerTimes has how long the last answers to a follower's probes took, apart from being held.
// That is the round trip, and whatever the load on the two machines has added.
type answerTimes []time.Duration

// At the busy pace, it remembers half a minute, and knows nothing until half a second has passed.
const keptAnswers, fewAnswers = 300, 5

func (a *answerTimes) note(took time.Duration) {
	*a = append((*a)[max(len(*a)+1-keptAnswers, 0):], took)
}

func (a answerTimes) patience() time.Duration {
	if len(a) < fewAnswers {
		return lateAnswer
	}
	return min(max(4*slices.Max(a), shortestPatience), longestPatience)
}

// turn outlasts an election, which is two and a half round trips and two syncs.
func (a answerTimes) turn() time.Duration {
	if len(a) == 0 {
		return 2 * firstTurn
	}
	return 3*firstTurn/2 + 3*min(slices.Min(a), timing.RoundTrip)
}

// leaderTimeouts counts how many more of one leader's recent probes have timed out than not.
type leaderTimeouts struct {
	leader   uint64
	timeouts int
}

// note takes the timeouts that one probe was worth. It returns the leader's id if that is late, and otherwise 0.
func (l *leaderTimeouts) note(timeouts int) uint64 {
	if timeouts == 0 {
		l.timeouts = max(l.timeouts-1, 0)
		return 0
	}
	// However long one probe took, it may have been this process that was paused.
	if l.timeouts = min(l.timeouts+min(timeouts, lateProbes-1), 2*lateProbes); l.timeouts < lateProbes {
		return 0
	}
	return l.leader
}

// replaceLateLeader takes over from a leader whose link has become very slow. Its heartbeats still trickle
// out, so Raft holds no election, but it can commit next to nothing. In particular it cannot commit
// the mark that says it is slow, or hand over. This member acts only if a majority answer it promptly and
// find the same, so neither one bad link nor a busy cluster changes the leader. Any election is safe.
func (v *Voter) replaceLateLeader(ctx context.Context, s *server) {
	v.whileBusy(ctx, timing.QuickRetry, func() {
		leader, began := s.leader(), time.Now()
		if !s.findsLate(leader.ID) || !s.votes() {
			return
		}
		followers := s.votersBut(leader.ID)
		if !v.mostFindLate(ctx, leader, followers) {
			return
		}
		// They stand one after another, so that they do not split the vote.
		turn := answerTimes{time.Since(began)}.turn()
		switch {
		case !clock.Sleep(ctx, firstTurn+time.Duration(followers.Index(s.id()))*turn):
		case s.etcd.Lead() == 0: // An earlier one has lost, since the leader had sent it less.
			s.tellRaft(ctx, raftpb.MsgHup)
		case s.etcd.Lead() == leader.ID && s.findsLate(leader.ID):
			v.log.Warn("standing for election, because the ledger's leader is too slow to answer", "leader", leader.Name)
			s.tellRaft(ctx, raftpb.MsgTimeoutNow)
			clock.Sleep(ctx, timing.Election)
		}
	})
}

// mostFindLate reports whether a majority of the voters do so, with this one.
func (v *Voter) mostFindLate(ctx context.Context, leader recovery.Member, followers recovery.Members) bool {
	agrees := func(ctx context.Context, m recovery.Member) (bool, error) {
		if m.Name == v.cfg.Self.Name {
			return true, nil
		}
		r, err := v.ask(ctx, m.Peer, withoutLog, timing.RoundTrip)
		return err == nil && r.LeaderIsLate && r.Leader == leader.Name, err
	}
	lacking := (len(followers)+1)/2 + 1
	for answer := range peers.All(ctx, followers, agrees) {
		if answer.Value {
			lacking--
		}
		if lacking == 0 {
			return true
		}
	}
	return false
}

// FindSlow says that a node moves bytes far more slowly than the others. If most voters say so of their leader,
// another takes its place.
func (v *Voter) FindSlow(name string) {
	if s := v.running(); s != nil { // It may just have forgotten its leader.
		s.foundSlow.Store(s.db.Members().Named(name).ID, time.Now())
		v.activity.Note()
	}
}

// findsLate reports whether a leader has lately been slow to answer this member's probes, or to move bytes.
func (s *server) findsLate(leader uint64) bool {
	at, isFound := s.foundSlow.Load(leader)
	isSlow := isFound && time.Since(at.(time.Time)) < timing.MaxStaleness // That outlasts one attempt at the mark.
	return leader != 0 && leader != s.id() && (isSlow || s.lateLeader.Load() == leader)
}

// tellRaft steps a local message, for which etcd has no call of its own. Raft
// accepts those only from a local sender. If it fails, Raft's own timeout applies.
func (s *server) tellRaft(ctx context.Context, kind raftpb.MessageType) {
	_ = s.etcd.Process(ctx, &raftpb.Message{Type: &kind, From: new(raft.LocalAppendThread), To: new(s.id())})
}
