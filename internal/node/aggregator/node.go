// Package aggregator is the work of one node: it takes pieces and copies them,
// folds what the ledger has receipted, and moves rounds along.
//
// It keeps no truth of its own. Pieces on disk and the ledger are the truth,
// and one loop keeps the node in line with them: fetch what I should hold and
// lack, fold it, delete what nothing can need. A restart, an empty disk, bit
// rot and a replaced node are all that loop.
//
// The ledger, the disk and the network come in as interfaces, and no mutex is
// held across a call to them, so that a simulation can run this same code.
package aggregator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Disk keeps durable, immutable files. Package store has the real one.
type Disk interface {
	Put(name string, data []byte) error
	Get(name string, buf []byte) ([]byte, error)
	List(dir string) ([]string, error)
	Remove(name string) error
	Free() int64
	// Silence is how long the disk has had something to write, and finished nothing.
	Silence() time.Duration
}

// Peers calls other nodes. Each method is answered by the Node method of the
// same name.
type Peers interface {
	KeepCopy(ctx context.Context, to round.Node, p Piece) (round.Ack, error)
	File(ctx context.Context, from round.Node, n round.Number, shard int, hash round.Hash) ([]byte, error)
	ArchivedManifest(ctx context.Context, from round.Node, n round.Number) ([]byte, error)
	Health(ctx context.Context, of round.Node) (*api.Health, error)
}

// Config is all that a node needs.
type Config struct {
	// Self has the node's name and addresses.
	Self round.Node
	// AckKey signs acks. It must be new at every start.
	AckKey ed25519.PrivateKey
	Ledger *ledger.Ledger
	Disk   Disk
	Peers  Peers
	// Workers is how many folds may run at once.
	Workers int
	Log     *slog.Logger
}

const (
	// ledgerTimeout bounds what a request waits for the ledger. It covers an election.
	ledgerTimeout = 4 * time.Second
	// maxStaleness is how long a node may be out of touch with the ledger
	// before it calls itself unfit.
	maxStaleness = 5 * time.Second
	// maxSilence is how long a disk may finish nothing before it counts as hung.
	maxSilence = 10 * time.Second
	retryPause = 250 * time.Millisecond
	// maxFetches bounds repair traffic, which competes with the banks'.
	maxFetches = 4
	// maxRefills bounds the pieces that are in memory between a peer and the disk.
	maxRefills = 2 * maxFetches
)

// Node is one aggregator.
type Node struct {
	Config
	name        round.NodeName
	incarnation atomic.Uint64 // 0 until the node has joined
	workers     chan []byte   // one scratch buffer for each fold that may run
	fetches     chan struct{}
	refills     chan struct{}
	reportDue   signal
	stepDue     signal
	building    singleflight.Group
	scrubbed    round.Number // the last manifest that the scrub checked

	ingestBytes, repairs atomic.Int64
	stored               meter // of pieces made durable

	mu        sync.Mutex
	shards    map[shardID]*shard
	lagging   map[round.NodeName]int       // third copies under way
	hungAt    map[round.NodeName]time.Time // when a fetch from each peer last timed out
	manifests []*Manifest                  // the last few that were asked for
	archived  map[round.Number]bool        // unretired rounds whose manifest is on this disk
	doubted   map[string]bool              // files whose last write failed
	damaged   map[round.Number]bool        // manifests whose copy here could not be read
	owed      int                          // manifests that the archive should have and lacks
	wholeAmid []round.NodeName             // the usable nodes when the archive last lacked none
	rereadFor uint64                       // the last order to drain since which every manifest has been read
	opening   opening
	agreed    agreement
	miscount  error // why the closed round must not publish
	diskError error // the last write's failure
	diskProbe int   // that write's size
}

// New returns a node. It refuses everything until Run has joined the cluster.
func New(c Config) *Node {
	n := &Node{
		Config: c, name: c.Self.Name, workers: make(chan []byte, c.Workers), fetches: make(chan struct{}, maxFetches),
		refills: make(chan struct{}, maxRefills),
		stepDue: newSignal(), reportDue: newSignal(), shards: map[shardID]*shard{}, archived: map[round.Number]bool{}, doubted: map[string]bool{},
		lagging: map[round.NodeName]int{}, hungAt: map[round.NodeName]time.Time{}, damaged: map[round.Number]bool{},
	}
	for range c.Workers {
		n.workers <- nil
	}
	return n
}

// Run joins the cluster and does the node's background work until ctx ends.
// The caller runs the ledger.
func (n *Node) Run(ctx context.Context) {
	if n.join(ctx) != nil {
		return
	}
	var wg sync.WaitGroup
	for _, loop := range []func(context.Context){n.supervise, n.report, n.steer, n.watchDeadline, n.watchNeighbours, n.keepArchive, n.reread, n.sweep, n.scrub} {
		wg.Go(func() { loop(ctx) })
	}
	wg.Wait()
}

// join renews the node's incarnation. Whatever this disk once promised, and
// may have lost, counts for nothing from then on.
func (n *Node) join(ctx context.Context) error {
	self := n.Self
	self.AckKey = n.AckKey.Public().(ed25519.PublicKey)
	for ; ctx.Err() == nil; clock.Sleep(ctx, retryPause) {
		_, err := n.Ledger.Update(ctx, func(s *round.State) (*round.Change, error) {
			if s.HeadRevision == 0 {
				return nil, errors.New("the ledger is empty; run `sealedsumd init` on the founding nodes")
			}
			return s.Join(self), nil
		})
		if err != nil {
			n.Log.Debug("not joined yet", "reason", err)
			continue
		}
		state, err := n.Ledger.Sync(ctx)
		if err != nil {
			return err
		}
		if me, _ := state.Node(n.name); self.AckKey.Equal(me.AckKey) {
			n.recallOpening(state)
			n.incarnation.Store(me.Incarnation)
			n.Log.Info("joined", "incarnation", me.Incarnation, "newest_round", state.Newest)
			return nil
		}
	}
	return ctx.Err()
}

// Joined reports whether the node has caught up with the ledger since it started.
func (n *Node) Joined() bool { return n.incarnation.Load() != 0 }

// view returns the node's view of the ledger, which may be a little old.
func (n *Node) view() (*round.State, error) {
	if !n.Joined() {
		return nil, refusal.New(refusal.Unavailable, "%s is starting; try another node", n.name)
	}
	state, _ := n.Ledger.State()
	return state, nil
}

// Fresh returns a view with everything that was committed before the call.
func (n *Node) Fresh(ctx context.Context) (*round.State, error) {
	return n.freshSince(ctx, n.Ledger.Now())
}

func (n *Node) freshSince(ctx context.Context, mark ledger.Mark) (*round.State, error) {
	ctx, cancel, err := n.ledgerContext(ctx)
	if err != nil {
		return nil, err
	}
	defer cancel()
	return n.Ledger.SyncSince(ctx, mark)
}

// Update commits a rule, within the time that a request may wait.
func (n *Node) Update(ctx context.Context, rule ledger.Rule) (*round.Change, error) {
	ctx, cancel, err := n.ledgerContext(ctx)
	if err != nil {
		return nil, err
	}
	defer cancel()
	return n.Ledger.Update(ctx, rule)
}

// ledgerContext lets a node that has long been cut off say so sooner, so that
// banks move on to another.
func (n *Node) ledgerContext(ctx context.Context) (context.Context, context.CancelFunc, error) {
	if _, err := n.view(); err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, max(ledgerTimeout-n.Ledger.Staleness()/2, ledgerTimeout/8))
	return ctx, cancel, nil
}

// decide runs check on the view, and again on a fresh one before it believes
// a refusal, which may only mean that the view is behind.
func (n *Node) decide(ctx context.Context, check func(*round.State) error) error {
	state, err := n.view()
	if err != nil || check(state) == nil {
		return err
	}
	if state, err = n.Fresh(ctx); err != nil {
		return err
	}
	return check(state)
}

// problem says why the node is unfit to hold shards, or returns "".
func (n *Node) problem() string {
	silence := n.Disk.Silence()
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case !n.Joined():
		return "it is starting, and has not caught up with the ledger"
	case silence > maxSilence:
		return fmt.Sprintf("its disk hangs: it has finished no write for %s", silence.Round(time.Second))
	case n.Ledger.Staleness() > maxStaleness:
		return "it cannot reach a majority of the ledger"
	case n.diskError != nil:
		return fmt.Sprintf("it cannot write: %v", n.diskError)
	}
	return ""
}

// signal wakes one loop. Wake-ups that come while it is busy merge into one.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// await returns when the ledger changes, the signal is raised, d has passed or
// ctx ends. Either channel may be nil.
func await(ctx context.Context, changed <-chan struct{}, s signal, d time.Duration) {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-changed:
	case <-s:
	case <-timer.C:
	case <-ctx.Done():
	}
}

// awaitHead returns when the head is newer than that of s, d has passed or ctx ends.
func (n *Node) awaitHead(ctx context.Context, s *round.State, d time.Duration) {
	for until := time.Now().Add(d); ctx.Err() == nil && time.Now().Before(until); {
		now, changed := n.Ledger.Head()
		if now.HeadRevision != s.HeadRevision {
			return
		}
		await(ctx, changed, nil, time.Until(until))
	}
}

// Authorize refuses a caller whom the ledger has revoked or does not know.
func (n *Node) Authorize(ctx context.Context, caller identity.Identity) error {
	// A revocation is for good, so a view of any age is right to refuse.
	state, _ := n.Ledger.State()
	if err := state.CheckRevoked(string(caller.Role), caller.Name, caller.Serial); err != nil {
		return err
	}
	if caller.Role != identity.Bank {
		return nil
	}
	return n.decide(ctx, func(s *round.State) error { return s.CheckEnrolled(round.Bank(caller.Name)) })
}
