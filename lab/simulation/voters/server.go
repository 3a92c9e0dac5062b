package voters

import (
	"encoding/binary"
	"encoding/json"
	"io"
	"log"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sealedsum/sealedsum/internal/node/voter/electorate"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

const (
	heartbeat     = 100 * time.Millisecond
	electionTicks = 15
)

var quiet = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// server stands for etcd: the real Raft, and a database that lists the writes.
type server struct {
	p           *process
	w           *world
	id          uint64
	raft        *raft.RawNode
	storage     *raft.MemoryStorage
	start       recovery.Log
	db          database
	startWrites []uint64
	waiting     map[uint64]func() // by write, what to do once it is applied here
	heardAt     time.Duration     // when a leader was last heard, or an election begun
	caughtUp    bool              // it has applied a write that it proposed itself
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func (p *process) startServer() {
	c := *p.idle
	s := &server{p: p, w: p.w, storage: raft.NewMemoryStorage(), start: c.log, db: c.db, waiting: map[uint64]func(){}}
	s.id, s.heardAt = c.log.Summarize(c.db.applied).Members.Named(p.Name).ID, p.w.now-electionTicks*heartbeat
	base := &raftpb.SnapshotMetadata{
		Term: &c.log.Base.Term, Index: &c.log.Base.Index, ConfState: c.db.applied.Members.ConfState(),
	}
	check(s.storage.ApplySnapshot(&raftpb.Snapshot{Metadata: base}))
	check(s.storage.Append(c.log.Entries))
	check(s.storage.SetHardState(&raftpb.HardState{Term: &c.log.Term, Vote: &s.id, Commit: &c.log.Commit}))
	var err error
	s.raft, err = raft.NewRawNode(&raft.Config{
		ID: s.id, Storage: s.storage, Applied: c.log.Base.Index, Logger: quiet, ElectionTick: electionTicks, HeartbeatTick: 1,
		PreVote: true, CheckQuorum: true, MaxInflightMsgs: 16, MaxSizePerMsg: pick[uint64](p.w, 50, 1<<20),
	})
	check(err)
	p.server, p.idle, p.leftAs, p.awaits, s.startWrites = s, nil, 0, nil, writesOf(c.db.writes, c.log.Entries)
	p.w.note("start Raft", p)
	s.tick()
}

func (s *server) stop() {
	if s.p.disk.db.rotten {
		s.p.wholeLog = s.log().Summarize(s.db.applied)
	}
	s.p.learn(s.db.applied)
	s.p.disk, s.p.server = s.p.diskNow(), nil
}

func (s *server) leave() {
	s.stop()
	s.p.cluster = 0
	s.p.next(recovery.Input{})
}

func (s *server) inTouch() bool { return s.p.votes() && s.lead() != 0 }

func (s *server) watchCluster() {
	if s.inTouch() {
		return
	}
	p, reports := s.p, []recovery.Report(nil)
	isSelf := func(m recovery.Peer) bool { return m.Name == p.Name }
	others := slices.DeleteFunc(s.db.applied.Members.Voters().Peers(), isSelf)
	for _, m := range others {
		p.call(s.w.node(m.Name), func(q *process, reply func(func())) {
			r := q.report()
			reply(func() { reports = append(reports, r) })
		})
	}
	p.after(heartbeat, func() {
		if s.running() && !s.inTouch() && recovery.MustLeave(p.cluster, others, reports) {
			s.w.note("leave the cluster", p)
			if s.caughtUp {
				p.leftAs = s.id
			}
			s.leave()
		}
	})
}

func (s *server) running() bool { return s.p.process == s.p && s.p.server == s }
func (s *server) lead() uint64  { return s.raft.BasicStatus().Lead }
func (s *server) leads() bool   { return s.lead() == s.id }
func (s *server) isVoter() bool { return s.db.applied.Members.Voters().Index(s.id) >= 0 }

// votes is false for a nil process.
func (p *process) votes() bool {
	return p != nil && p.server != nil && p.server.caughtUp && p.server.isVoter()
}

func (s *server) log() recovery.Log {
	state, _, _ := s.storage.InitialState()
	l := recovery.Log{Base: s.start.Base, Term: state.GetTerm(), Commit: state.GetCommit()}
	if last, _ := s.storage.LastIndex(); last > l.Base.Index {
		entries, err := s.storage.Entries(l.Base.Index+1, last+1, math.MaxUint64)
		check(err)
		l.Entries = slices.Clone(entries)
	}
	return l
}

func (s *server) describe(r *recovery.Report) {
	r.IsRunning = true
	if s.db.applied.At.After(r.Membership.At) {
		r.Membership = s.db.applied
	}
	if i := s.db.applied.Members.Index(s.lead()); i >= 0 {
		r.Leader = s.db.applied.Members[i].Name
	}
	if s.caughtUp {
		r.MemberID = s.id
	}
	if !s.leads() && (s.lead() == 0 || !s.isVoter()) {
		r.Log = s.log().Summarize(s.db.applied)
	}
}

// tick times a follower's elections itself, because Raft draws its timeouts from
// a source that no seed controls.
func (s *server) tick() {
	if !s.running() {
		return
	}
	p, w := s.p, s.w
	if p.membership.Removes(s.id, s.start.Last()) || p.disk.db.rotten && w.oneIn(20) { // The scrub takes a while.
		s.leave()
		return
	}
	w.after(heartbeat, s.tick)
	if p.paused {
		return
	}
	s.watchCluster()
	switch silence := w.now - s.heardAt; {
	case s.leads():
		s.heardAt = w.now
		s.raft.Tick()
		s.placeVotes()
	case !s.isVoter(): // It never stands, but after a silence it gives its vote to one that does.
		s.raft.Tick()
	case silence > electionTicks*heartbeat:
		_ = s.raft.ForgetLeader()
		if w.oneIn(electionTicks/2) || silence >= 2*electionTicks*heartbeat { // Raft waits no longer than that.
			s.heardAt = w.now - electionTicks*heartbeat/2
			_ = s.raft.Campaign()
		}
	}
	if w.oneIn(5) {
		s.propose(func() { s.caughtUp = true })
	}
	if w.oneIn(3) && !p.disk.db.rotten {
		p.disk.db = s.db
	}
	if w.forgetful == p.node && p.votes() && !p.disk.db.rotten {
		w.forgetful = nil
	}
	s.flush()
}

// step hands Raft a message from its own process.
func (s *server) step(m *raftpb.Message) {
	check(s.raft.Step(m))
	s.flush()
}

// propose makes a write, which Raft may drop. A leader's also names the voters, until they are paired.
func (s *server) propose(applied func()) {
	write := s.w.newID()
	s.waiting[write] = applied
	data := binary.BigEndian.AppendUint64(nil, write)
	if s.leads() {
		data = append(data, s.db.applied.NewPair()...)
	}
	_ = s.raft.Propose(data)
	s.flush()
}

// flush syncs the log, and then sends and applies what Raft has ready.
func (s *server) flush() {
	for s.running() && s.raft.HasReady() {
		ready := s.raft.Ready()
		check(s.storage.Append(ready.Entries))
		if !raft.IsEmptyHardState(ready.HardState) {
			check(s.storage.SetHardState(ready.HardState))
		}
		for _, m := range ready.Messages {
			s.send(m)
		}
		for _, e := range ready.CommittedEntries {
			s.apply(e)
		}
		s.raft.Advance(ready)
	}
}

func (s *server) send(m *raftpb.Message) {
	members := s.db.applied.Members
	if members.Index(m.GetTo()) < 0 { // A learner can be addressed before it has applied the leader's joining.
		members = s.p.membership.Members
	}
	i := members.Index(m.GetTo())
	if i < 0 {
		return
	}
	to, db, cluster := s.w.route(s.p.node, s.w.node(members[i].Name)), s.db, s.p.cluster
	if s.w.noRaft == to || s.w.noRaft == s.p.node {
		return
	}
	stamp := s.stampFor(to, m)
	db.rotten = s.p.disk.db.rotten
	if m.GetType() == raftpb.MsgSnap {
		s.w.after(time.Second, func() { s.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFinish) })
	}
	s.w.send(s.p.node, to, func() {
		if q := to.process; q != nil && q.listensTo(s.p.node) && q.server != nil && q.server.id == m.GetTo() &&
			q.cluster == cluster {
			if s.w.isTaken(q, q.server.startWrites, stamp, m.Entries) {
				s.w.note("lose the vote to a twin", q)
				q.server.leave()
				return
			}
			q.server.receive(proto.CloneOf(m), db)
		}
	})
}

func (s *server) receive(m *raftpb.Message, sendersDB database) {
	if m.GetType() != raftpb.MsgSnap {
		_ = s.raft.Step(m)
		// As in Raft, a request for a vote from a leader that has stepped down does not put off an election.
		if m.GetFrom() == s.lead() && (m.GetType() == raftpb.MsgApp || m.GetType() == raftpb.MsgHeartbeat) {
			s.heardAt = s.w.now
		}
		s.flush()
		return
	}
	if sendersDB.rotten || !sendersDB.applied.At.After(s.db.applied.At) {
		return
	}
	p := s.p
	s.w.note("snapshot", p)
	s.stop()
	if p.readDisk() == nil && !p.disk.db.rotten &&
		p.install(ledgerCopy{sendersDB, p.idle.log.From(sendersDB.applied.At)}, 0) == nil {
		p.startServer()
	} else {
		p.cluster = 0
		p.next(recovery.Input{Err: errFailed})
	}
}

func (s *server) apply(e *raftpb.Entry) {
	s.db.applied.At = recovery.Position{Term: e.GetTerm(), Index: e.GetIndex()}
	if e.GetType() == raftpb.EntryConfChange {
		s.applyChange(e)
	} else if len(e.Data) > 0 && !s.w.isStolen(s.db.applied.At) {
		w, write, place := s.w, writeIn(e), len(s.db.writes)
		if place > len(w.history) || place > 0 && w.history[place-1] != s.db.lastWrite() {
			w.violate("%s goes on with a ledger from before a restore or an override", s.p.Name)
			return
		} else if place == len(w.history) {
			w.history, w.Writes = append(w.history, write), w.Writes+1
		} else if w.history[place] != write {
			w.violate("%d acknowledged writes are lost: %s applied another in their place", len(w.history)-place, s.p.Name)
		}
		s.db.writes = w.history[:place+1]
		if pair := string(e.Data[8:]); pair != "" && pair == s.db.applied.NewPair() {
			s.db.applied.Paired = true
		}
		if s.waiting[write] != nil {
			s.waiting[write]()
		}
	}
}

func writeIn(e *raftpb.Entry) uint64 { return binary.BigEndian.Uint64(e.Data) }

func (s *server) applyChange(e *raftpb.Entry) {
	var change raftpb.ConfChange
	check(proto.Unmarshal(e.Data, &change))
	before := s.db.applied
	before.At.Index--
	after := recovery.Log{Entries: []*raftpb.Entry{e}, Commit: e.GetIndex()}.Summarize(before).Members
	if !slices.Equal(after, before.Members) { // etcd refuses a change that no longer makes sense.
		s.db.applied = s.db.applied.With(after)
		s.raft.ApplyConfChange(&change)
		s.p.learn(s.db.applied)
	}
}

// placeVotes sees at a glance who is live, where the real leader has to ask.
func (s *server) placeVotes() {
	if !s.w.oneIn(5) {
		return
	}
	state := electorate.State{Leader: s.p.Name, Members: s.db.applied.Members, Live: map[string]recovery.Report{}}
	state.Ended = map[string]bool{}
	for _, n := range s.w.nodes {
		n = s.w.route(s.p.node, n)
		state.Ended[n.Name] = n.process == nil
		q := n.process
		reachable := s.w.reaches(s.p.node, n)
		// A voter that only the leader cannot reach keeps its vote.
		bridge := slices.IndexFunc(s.w.nodes, func(via *node) bool {
			return via.process.votes() && s.w.reaches(s.p.node, via) && s.w.reaches(via, n)
		})
		othersReach := state.Members.Voters().Has(n.Name) && bridge >= 0
		if othersReach && !reachable {
			state.Bridge = s.w.nodes[bridge].Name
		}
		state.Nodes = append(state.Nodes, electorate.Node{
			Peer: n.Peer, Draining: n.draining, Down: !reachable && !othersReach && s.w.oneIn(4),
		})
		if reachable && q.server != nil && q.server.caughtUp &&
			q.server.lead() == s.id && state.Members.Index(q.server.id) >= 0 {
			state.Live[n.Name] = recovery.Report{}
		}
	}
	move, kind := state.NextMove(), raftpb.ConfChangeAddNode
	switch move.Kind {
	case electorate.Stay:
		return
	case electorate.HandOver:
		s.raft.TransferLeader(move.Member.ID)
		return
	case electorate.Add:
		kind, move.Member.ID, move.Member.Learner = raftpb.ConfChangeAddLearnerNode, s.w.newID(), true
	case electorate.Remove:
		kind = raftpb.ConfChangeRemoveNode
	}
	s.w.note(string(move.Kind), move.Member.Name)
	detail, err := json.Marshal(move.Member.Etcd())
	check(err)
	_ = s.raft.ProposeConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &move.Member.ID, Context: detail})
}
