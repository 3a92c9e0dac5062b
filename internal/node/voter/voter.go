// Package voter runs the ledger: etcd embedded in three or five of the nodes,
// and every node's connection to it.
//
// Raft trusts a member to remember what it acknowledged and how it voted. A
// restarted node cannot tell that its disk is old or empty, so this package
// never starts etcd on a log merely because the log is there. It first gets a
// log that is known to keep all of the node's earlier promises:
//
//   - If the other voters have a quorum, they commit an empty entry without
//     this node, and it takes a copy of their database that includes the entry.
//   - If they have none, it waits until every voter has described its log, and
//     takes the newest one, with the highest term that any of them has seen.
//
// Until then it is, to Raft, simply a member that is down. Elections and
// commits are etcd's own, and a restart changes no membership.
// journal/ledger-voters.md gives the argument and its limits.
package voter

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.uber.org/zap"
)

// Peer holds the advertised ledger addresses of a node that votes or could.
// They may be those of proxies in front of its listen addresses.
type Peer struct{ Name, Zone, ClientURL, PeerURL string }

// Node is a Peer with what the ledger knows of its health.
type Node struct {
	Peer
	Down     bool // it has been unresponsive for long enough to lose its vote
	Draining bool // an operator is taking it out of service
}

// Config describes one node to Start.
type Config struct {
	Self                     Peer
	ListenClient, ListenPeer string // host:port
	Dir                      string // this node's ledger folder
	Seeds                    []Peer // all nodes known when the kit was dealt

	// CertFile and KeyFile hold the node's certificate, and are read again at
	// every handshake. CAFile holds the authority that signs only nodes.
	CertFile, KeyFile, CAFile string

	Logger *slog.Logger
}

// The roles that Status reports.
const (
	RoleLeader  = "leader"
	RoleVoter   = "voter"
	RoleLearner = "learner" // about to be given a vote
	RoleNone    = "none"    // only a client of the ledger
	RoleWaiting = "waiting" // not yet allowed to vote; see Status.Reason
)

// Status is a node's own view of the ledger's voters.
type Status struct {
	Role    string
	Leader  string // empty if unknown
	Term    uint64
	Voters  []string
	DBBytes int64  // zero unless this node runs etcd
	Reason  string // why it is waiting, in plain words
	Repairs int64  // how often it has replaced a damaged copy of the ledger
}

// Voter is one node's part in the ledger, whether or not it has a vote now.
type Voter struct {
	cfg    Config
	log    *slog.Logger
	zap    *zap.Logger
	tls    transport.TLSInfo
	boot   string // distinguishes this run of the node from every other
	disk   disk
	conn   *Conn
	asker  *http.Client
	server *http.Server
	door   *door
	guests guests

	stop      context.CancelFunc
	done      chan struct{} // closed when the background work has ended
	broken    chan struct{} // closed when etcd has met a fatal error
	failed    chan error
	failOnce  sync.Once
	closeOnce sync.Once
	news      chan struct{} // signalled when the roster's seats change

	// slack, a time.Duration, lengthens the wait for peers' answers as a rejoin
	// drags on. Peers too busy to answer in time would otherwise never count.
	slack   atomic.Int64
	damaged atomic.Bool // its copy of the ledger awaits a repair
	repairs atomic.Int64

	// files is held for reading while the log is being sent to a peer, and for
	// writing while it is replaced, or etcd is started or stopped on it.
	files sync.RWMutex
	// saving orders writes of the roster file.
	saving sync.Mutex

	// remembered is the node list as the last run left it.
	remembered []Peer

	mu       sync.Mutex
	member   *member // etcd, while it runs
	stored   *stored // the log on disk, while etcd does not run; nil until read
	roster   roster  // the newest heard of
	leader   string  // as last heard from a peer
	nodes    []Node
	reason   string
	override bool
}

// Start is called on every node. It returns at once and works in the background.
func Start(cfg Config) (*Voter, error) {
	if cfg.Logger == nil {
		cfg.Logger = slog.Default()
	}
	v := &Voter{
		cfg: cfg, log: cfg.Logger, boot: rand.Text(), disk: disk(cfg.Dir),
		tls:  transport.TLSInfo{CertFile: cfg.CertFile, KeyFile: cfg.KeyFile, TrustedCAFile: cfg.CAFile},
		done: make(chan struct{}), broken: make(chan struct{}),
		failed: make(chan error, 1), news: make(chan struct{}, 1),
		reason: "reading its disk",
	}
	v.zap = etcdLogger(v.log, v.fail)
	clientTLS, err := v.tls.ClientConfig()
	if err != nil {
		return nil, fmt.Errorf("reading the node's certificate: %w", err)
	}
	if v.override, err = v.disk.open(); err != nil {
		return nil, fmt.Errorf("opening the ledger folder: %w", err)
	}
	for name, value := range map[string]any{rosterFile: &v.roster, nodesFile: &v.remembered} {
		if err := v.disk.readJSON(name, value); errors.Is(err, errDamaged) {
			v.log.Warn("ignoring a damaged list; the other nodes will supply a new one", "error", err)
		} else if err != nil {
			return nil, fmt.Errorf("reading the ledger folder: %w", err)
		}
	}
	clients, err := net.Listen("tcp", cfg.ListenClient)
	if err != nil {
		return nil, fmt.Errorf("listening for ledger clients: %w", err)
	}
	clientTLS.VerifyConnection = v.guests.checkHost
	v.asker = newAsker(clientTLS)
	v.conn = newConn(clientTLS)
	v.pointConn(v.roster)
	if err := v.servePeers(); err != nil {
		return nil, errors.Join(fmt.Errorf("listening for ledger peers: %w", err), clients.Close(), v.conn.Close())
	}
	v.door = newDoor(clients)

	ctx, stop := context.WithCancel(context.Background())
	v.stop = stop
	go func() {
		defer close(v.done)
		var wg sync.WaitGroup
		wg.Go(func() { v.run(ctx) })
		wg.Go(func() { v.followRoster(ctx) })
		wg.Go(func() { v.rememberNodes(ctx) })
		wg.Go(func() { v.keepBallast(ctx) })
		wg.Wait()
	}()
	return v, nil
}

// SetNodes gives the ledger's current list of nodes. The leader moves votes off
// those that are down, draining or no longer listed.
func (v *Voter) SetNodes(nodes []Node) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.nodes = slices.Clone(nodes)
}

// Status is cheap and uses no network.
func (v *Voter) Status() Status {
	v.mu.Lock()
	m, r := v.member, v.roster
	s := Status{Role: RoleNone, Leader: v.leader, Term: r.At.Term, Voters: r.voterNames(), Reason: v.reason, Repairs: v.repairs.Load()}
	v.mu.Unlock()
	if m == nil {
		if s.Reason != "" {
			s.Role = RoleWaiting
		}
		return s
	}
	r = m.roster()
	s = Status{Role: RoleVoter, Leader: m.leaderName(), Term: r.At.Term, Voters: r.voterNames(), DBBytes: m.dbBytes.Load(), Repairs: s.Repairs}
	switch self, _ := r.Seats.named(v.cfg.Self.Name); {
	case !m.serving.Load():
		s.Role, s.Reason = RoleWaiting, "its log can be trusted; waiting to hear from a leader"
	case m.leads():
		s.Role = RoleLeader
	case self.Learner:
		s.Role = RoleLearner
	}
	return s
}

// AwaitsVote reports whether the node lacks a vote that it is due. Until it has
// that, the ledger can lose fewer nodes than it seems to.
func (v *Voter) AwaitsVote() bool { return awaitsVote(v.cfg.Self.Name, v.Status(), v.nodeList()) }

// Conn returns the node's connection to the ledger. Close closes it.
func (v *Voter) Conn() *Conn { return v.conn }

// Failed delivers an error if etcd cannot go on, for instance after a failed
// write to disk. The process should then exit; starting it again is safe.
func (v *Voter) Failed() <-chan error { return v.failed }

// Close hands over leadership, if this node has it, and stops.
func (v *Voter) Close() error {
	var err error
	v.closeOnce.Do(func() {
		if m := v.running(); m != nil && !v.isBroken() {
			m.handOver(m.roster().Seats)
		}
		v.stop()
		err = errors.Join(v.conn.Close(), v.server.Close(), v.door.Close())
		select {
		case <-v.done:
		case <-v.broken: // a goroutine of etcd's is parked for good
		}
		v.asker.CloseIdleConnections()
	})
	return err
}

func (v *Voter) fail(err error) {
	v.failOnce.Do(func() {
		v.failed <- err
		close(v.broken)
	})
}

func (v *Voter) isBroken() bool {
	select {
	case <-v.broken:
		return true
	default:
		return false
	}
}

func (v *Voter) running() *member {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.member
}

// signal wakes whoever waits on c, now or next.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
