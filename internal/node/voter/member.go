package voter

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
)

const (
	heartbeat = 100 * time.Millisecond
	// A follower stands for election after one to two times this many missed
	// heartbeats. One slow fsync on the leader delays them all.
	electionTicks = 15

	quotaBytes      = 4 << 30
	maxRequestBytes = 4 << 20
	maxTxnOps       = 4096
)

// member is etcd while it runs in this process.
type member struct {
	srv         *etcdserver.EtcdServer
	raft        http.Handler
	dir         string
	began       *stored
	db          *checkedBackend
	snapshots   chan *stored // those that a leader has sent
	serving     atomic.Bool  // it has caught up with a leader, and answers clients
	dbBytes     atomic.Int64
	syncTime    atomic.Int64              // a time.Duration
	slowestSync atomic.Int64              // a time.Duration
	syncing     atomic.Pointer[time.Time] // when the sync that is being timed began
}

func (v *Voter) etcdConfig(dir string) (config.ServerConfig, error) {
	clientURLs, err := types.NewURLs([]string{v.cfg.Self.ClientURL})
	if err != nil {
		return config.ServerConfig{}, err
	}
	peerURLs, err := types.NewURLs([]string{v.cfg.Self.PeerURL})
	return config.ServerConfig{
		Name: v.cfg.Self.Name, ClientURLs: clientURLs, PeerURLs: peerURLs, PeerTLSInfo: v.tls, DataDir: dir,

		TickMs: uint(heartbeat.Milliseconds()), ElectionTicks: electionTicks,
		InitialElectionTickAdvance: true, PreVote: true,
		// etcd's own check refuses changes for 5 s after any reconnection.
		// nextMove makes the same check from fresh reports.
		StrictReconfigCheck: false, MaxLearners: 1,

		SnapshotCount: 2000, SnapshotCatchUpEntries: 5000, MaxSnapFiles: 2, MaxWALFiles: 2,
		QuotaBackendBytes: quotaBytes, BackendFreelistType: bolt.FreelistMapType,
		MaxRequestBytes: maxRequestBytes, MaxTxnOps: maxTxnOps, MaxConcurrentStreams: math.MaxUint32,

		Logger: v.zap, WarningApplyDuration: time.Second, WarningUnaryRequestDuration: 5 * time.Second,
		BcryptCost:        uint(bcrypt.DefaultCost), // unused, but etcd warns without it
		V2Deprecation:     config.V2DeprDefault,
		ServerFeatureGate: features.NewDefaultServerFeatureGate(v.cfg.Self.Name, v.zap),
	}, err
}

// serve runs etcd on the log that rejoin left, until the node closes, loses its
// seat, finds damage, or is sent a snapshot, which it returns.
func (v *Voter) serve(ctx context.Context) (snapshot *stored, err error) {
	m, err := v.startMember()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var users sync.WaitGroup
	users.Go(func() { v.serveClients(ctx, m) })
	users.Go(func() { v.steer(ctx, m) })
	users.Go(func() { v.tidy(ctx, m) })
	users.Go(func() { m.timeDisk(ctx, v.disk.path(pulseFile)) })
	users.Go(func() { m.scrub(ctx) })
	users.Go(func() { m.keepHeadroom(ctx) })
	release := sync.OnceFunc(func() {
		cancel()
		users.Wait()
		v.files.Lock()
		defer v.files.Unlock()
		v.mu.Lock()
		defer v.mu.Unlock()
		v.member, v.reason = nil, "reading its disk"
	})
	// etcd also stops by itself, when peers say that it was removed. It waits
	// for attached goroutines before it closes the database.
	m.srv.GoAttach(func() {
		<-m.srv.StoppingNotify()
		release()
	})
	for snapshot == nil && clock.Sleep(ctx, heartbeat) {
		if r := v.knownRoster(); r.At.after(m.began.log.last()) && r.Seats.index(m.id()) < 0 {
			break
		}
		if err := m.db.err(); err != nil {
			v.log.Error("stopping the ledger's member, to replace its copy of the ledger", "error", err)
			v.damaged.Store(true)
			m.handOver(m.roster().Seats)
			break
		}
		select {
		case snapshot = <-m.snapshots:
		default:
		}
	}
	v.learn(m.roster()) // If its log is lost, it can still object to an older one.
	m.srv.HardStop()
	release()
	return snapshot, nil
}

func (v *Voter) newMember(dir string, s seal) (*member, error) {
	cfg, err := v.etcdConfig(dir)
	if err != nil {
		return nil, err
	}
	db, err := newCheckedServer(cfg, s)
	if err != nil {
		return nil, err
	}
	return &member{srv: db.srv, db: db, dir: dir, snapshots: make(chan *stored)}, nil
}

func (v *Voter) startMember() (*member, error) {
	v.files.Lock()
	defer v.files.Unlock()
	generation, err := v.disk.generation()
	if err != nil {
		return nil, err
	}
	m, err := v.newMember(v.disk.dataDir(generation), v.idleLog().applied)
	if err != nil {
		return nil, err
	}
	m.began = v.idleLog()
	m.raft = etcdhttp.NewPeerHandler(v.zap, m.srv)
	v.mu.Lock()
	defer v.mu.Unlock()
	m.srv.Start()
	v.member, v.stored, v.reason = m, nil, ""
	return m, nil
}

// serveClients opens the client port once the member has caught up with a leader.
func (v *Voter) serveClients(ctx context.Context, m *member) {
	for m.srv.Lead() == 0 || m.sync(ctx) != nil {
		if !clock.Sleep(ctx, heartbeat/10) {
			return
		}
	}
	tlsConfig, err := v.tls.ServerConfig()
	if err != nil {
		v.fail(fmt.Errorf("reading the node's certificate: %w", err))
		return
	}
	listener, tlsConfig := v.guests.guard(v.door.open(m.db.err), tlsConfig)
	server := v3rpc.Server(m.srv, tlsConfig, nil, grpc.WaitForHandlers(true), grpc.ConnectionTimeout(stallTimeout),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveTime / 2, PermitWithoutStream: true}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 2 * keepaliveTime, Timeout: keepaliveTime}))
	defer server.Stop()
	go func() { _ = server.Serve(listener) }() // it fails only when stopped
	m.dbBytes.Store(m.srv.Backend().Size())
	m.serving.Store(true)
	v.log.Info("the ledger's member is serving", "leader", m.leaderName())
	<-ctx.Done()
}

func (m *member) id() uint64  { return uint64(m.srv.MemberID()) }
func (m *member) leads() bool { return m.srv.Lead() == m.id() }

// votes avoids etcd's IsLearner, which panics once the member has been removed.
func (m *member) votes() bool {
	own := m.srv.Cluster().Member(m.srv.MemberID())
	return own != nil && !own.IsLearner
}

func (m *member) leaderName() string {
	if leader := m.srv.Cluster().Member(m.srv.Leader()); leader != nil {
		return leader.Name
	}
	return ""
}

// roster reads the position first, so that it never claims too much.
func (m *member) roster() roster {
	r := roster{At: position{m.srv.Term(), m.srv.AppliedIndex()}}
	if !r.At.after(m.began.applied.At) {
		r.At = m.began.applied.At
	}
	r.Seats = seatsOf(m.srv)
	return r
}

func seatsOf(srv *etcdserver.EtcdServer) (ss seats) {
	for _, each := range srv.Cluster().Members() {
		ss = append(ss, seatOf(each))
	}
	return ss.sorted()
}

// describe completes a report. A member without a leader has written to its log
// everything that it ever sent, so the log is read only after seeing that. A
// learner never forgets its leader, but neither can it lead.
func (m *member) describe(r *report, withLog bool) error {
	applied := m.roster()
	if applied.At.after(r.Roster.At) {
		r.Roster = applied
	}
	if m.serving.Load() {
		r.Seat = m.id()
	}
	r.SyncTime, r.SlowestSync = time.Duration(m.syncTime.Load()), time.Duration(m.slowestSync.Load())
	r.Leader, r.Log = m.leaderName(), nil
	if !withLog || m.leads() || m.srv.Lead() != 0 && m.votes() {
		return nil
	}
	log, err := readWAL(walPath(m.dir), applied.At)
	r.Log = new(log.summarize(applied))
	return err
}

// barrier commits and applies an entry that changes nothing but the seal's
// position. Deleting an absent key is such an entry, and is allowed even when
// the database is over its quota.
func (m *member) barrier(ctx context.Context) error {
	if _, err := m.srv.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte("sealedsum/barrier")}); err != nil {
		return err
	}
	return m.sync(ctx)
}

// sync returns once the member has applied all that was committed before the call.
func (m *member) sync(ctx context.Context) error {
	_, err := m.srv.MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	return err
}

// snapshot holds everything applied so far.
func (m *member) snapshot() backend.Snapshot {
	m.srv.KV().Commit()
	return m.srv.Backend().Snapshot()
}

// handOver offers leadership to each of the candidates in turn.
func (m *member) handOver(candidates seats) {
	for _, s := range candidates.voters() {
		if s.ID == m.id() || !m.leads() {
			continue
		}
		ctx, cancel := context.WithTimeout(context.Background(), 5*heartbeat)
		_ = m.srv.MoveLeader(ctx, m.id(), s.ID) // if none takes it, they hold an election
		cancel()
	}
}
