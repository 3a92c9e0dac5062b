package control

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/rules/rulestest"
	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// never is how long a test waits, on a clock that jumps, for what should not happen. It outlasts timing.Idle.
const never = 90 * time.Second

var (
	kits       = roundtest.New()
	firstGroup = round.GroupID{Round: 1}
	errBroken  = errors.New("it is broken")
)

// cluster is a ledger whose first round is open. A test starts the nodes that it needs, and runs only
// the loops that it is about. Every node answers probes, and agrees that any deadline has come.
type cluster struct {
	*testing.T
	genesis policy.Genesis
	store   *ledgertest.Memory
	ledger  *ledger.Ledger
	answers sync.Map // a node's name to the func() *api.Health that takes its place; nil is no answer
	nodes   sync.Map // a node's name to its last *node, unless it is out of reach
}

// withCluster has two shards, eight banks, a quorum of one and a deadline of a minute, unless change says otherwise.
func withCluster(t *testing.T, nodes int, change func(*policy.Settings), test func(x *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		g := policy.Genesis{Settings: policy.Settings{Quorum: 1, Deadline: time.Minute, Key: round.Key{
			Residue: residue.Literal{
				Degree: 16, Primes: []uint64{1099511480321}, BodyBits: 16, MaskBits: 24, Ciphertexts: 2, MaxWeight: 1000,
			},
		}}}
		for i := range nodes {
			g.Nodes = append(g.Nodes, round.Node{Name: round.NodeName(rune('a' + i))})
		}
		for i := range 8 {
			g.Members = append(g.Members, policy.Member{Bank: round.Bank(fmt.Sprint("bank-", i)), Cap: 1})
		}
		if change != nil {
			change(&g.Settings)
		}
		x := &cluster{T: t, genesis: g, store: ledgertest.NewMemory()}
		x.ledger = ledger.New(x.store, kits.Policy(g), "", slog.New(slog.DiscardHandler))
		must.Do(x.ledger.Create(t.Context(), g))
		go x.ledger.Run(t.Context())
		x.step()
		test(x)
	})
}

func (x *cluster) Health(_ context.Context, of round.Node) (*api.Health, error) {
	answer, isSet := x.answers.Load(of.Name)
	if !isSet {
		state, _ := x.ledger.State()
		return &api.Health{Round: state.Newest, RoundAge: time.Hour}, nil
	}
	if health := answer.(func() *api.Health)(); health != nil {
		return health, nil
	}
	return nil, errBroken
}

// Testimony reaches a node only at its own address.
func (n *node) Testimony(_ context.Context, of round.Node, q *api.Inquiry) (*api.Testimony, error) {
	if other, ok := n.x.nodes.Load(of.Name); ok && other.(*node).View.Self.PeerURL == of.PeerURL {
		return other.(*node).Testify(n.self, q)
	}
	return nil, errBroken
}

func (n *node) Health(ctx context.Context, of round.Node) (*api.Health, error) {
	return n.x.Health(ctx, of)
}

func (x *cluster) answerFor(name round.NodeName, health *api.Health) {
	x.answers.Store(name, func() *api.Health { return health })
}

func (x *cluster) state() *rules.State { return must.Get(x.ledger.Sync(x.Context())) }

func (x *cluster) commit(rule ledger.Rule) {
	x.Helper()
	x.state()
	if must.Get(x.ledger.Update(x.Context(), rule)) == nil {
		x.Fatal("the test's rule had nothing to do")
	}
	synctest.Wait()
}

// step takes the cluster's next step, as if every deadline had passed.
func (x *cluster) step() {
	x.Helper()
	x.commit(func(s *rules.State) (*rules.Change, error) {
		return s.Next(rules.Clock{Now: time.Now().UTC(), SinceOpening: time.Hour})
	})
}

func (x *cluster) order(what policy.Instruction) {
	x.commit(rulestest.Order(kits, "ops", what, rules.Handover{}))
}

// forge changes the newest round's record, as any node can.
func (x *cluster) forge(change func(*round.Round)) {
	x.commit(func(s *rules.State) (*rules.Change, error) {
		r, head := *s.Rounds[s.Newest], s.Head
		change(&r)
		return &rules.Change{Head: &head, Rounds: []*round.Round{&r}}, nil
	})
}

// receive gives some banks their receipts in the newest round.
func (x *cluster) receive(banks ...int) {
	for _, i := range banks {
		x.commit(func(s *rules.State) (*rules.Change, error) {
			r, bank := s.Current(), round.Bank(fmt.Sprint("bank-", i))
			claim := record.Claim{Key: r.Key.ID, Weight: 1, Pieces: make([]record.PieceClaim, r.Shards())}
			err := claim.Sign(kits.Bank(bank), s.Genesis, r.Number, s.Terms)
			return &rules.Change{Receipt: &record.Receipt{
				Round: r.Number, Group: s.GroupOf(r, bank).Group, Pieces: make([]round.Hash, r.Shards()),
				Entry: record.Entry{Bank: bank, Weight: 1, Digest: claim.Digest()}, Consent: claim.Consent,
			}}, err
		})
	}
}

// pass lets some time go by, and everybody finish what is due by then.
func pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

// expectAfter wants something to come true in the ledger after just so long, or never.
func (x *cluster) expectAfter(want time.Duration, what string, holds func(*rules.State) bool) {
	x.Helper()
	began := time.Now()
	for time.Since(began) < never {
		state, changed := x.ledger.State()
		if holds(state) {
			break
		}
		clock.Await(x.Context(), changed, nil, never-time.Since(began))
	}
	if got := time.Since(began); got != want {
		x.Errorf("%s: after %v, want %v (where %v is never)", what, got, want, never)
	}
	synctest.Wait()
}

// line is one node's connection to the ledger.
type line struct {
	ledger.KV
	isCut, isFull atomic.Bool
	writes        atomic.Int64 // all that were tried
}

func (l *line) Revision(ctx context.Context, key string) (int64, error) {
	if l.isCut.Load() {
		return 0, errBroken
	}
	return l.KV.Revision(ctx, key)
}

func (l *line) Txn(ctx context.Context, guards []ledger.Guard, ops []ledger.Op) (bool, error) {
	l.writes.Add(1)
	if l.isCut.Load() || l.isFull.Load() {
		return false, ledger.ErrRejected
	}
	return l.KV.Txn(ctx, guards, ops)
}

type node struct {
	*Controller
	x    *cluster
	disk *blobstest.Disk
	line *line
	log  must.Log
}

// noManifests are nodes that send no file.
type noManifests struct{ blobs.Peers }

func (noManifests) ArchivedManifest(context.Context, round.Node, round.Number) ([]byte, error) {
	return nil, errBroken
}

// prepare returns a node that has not joined yet.
func (x *cluster) prepare(name round.NodeName, disk *blobstest.Disk) *node {
	n := &node{x: x, disk: disk, line: &line{KV: x.store}}
	l := ledger.New(n.line, kits.Policy(x.genesis), name, slog.New(slog.DiscardHandler))
	go l.Run(x.Context())
	ackKey, _, _ := ed25519.GenerateKey(nil) // it cannot fail
	v := view.New(round.Node{Name: name, AckKey: ackKey}, l, slog.New(slog.DiscardHandler))
	n.Controller = New(Config{
		View: v, Peers: n, Signer: kits.Node(name), Log: n.log.Logger(),
		Blobs: blobs.New(blobs.Config{
			Self: name, View: v, Disk: disk, Peers: noManifests{}, Log: slog.New(slog.DiscardHandler),
		}),
	})
	x.nodes.Store(name, n)
	return n
}

// join returns on a whole second, since loops that poll wake on those.
func (n *node) join() *node {
	must.Do(n.View.Join(n.x.Context(), n.Recall))
	n.line.writes.Store(0)
	pass(clock.UntilTick(time.Second))
	return n
}

func (x *cluster) start(name round.NodeName) *node { return x.prepare(name, blobstest.New()).join() }

// run starts some of a node's loops, and returns a function that stops them.
func (n *node) run(loops ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(n.x.Context())
	for _, loop := range loops {
		go loop(ctx)
	}
	synctest.Wait()
	return func() { cancel(); synctest.Wait() }
}

// hang starts a write or a read that does not end for some time.
func (n *node) hang(hanging blobstest.Operation, d time.Duration) {
	n.disk.Intercept(func(op blobstest.Operation, _ string) error {
		if op == hanging {
			clock.Sleep(n.x.Context(), d)
		}
		return nil
	})
	if hanging == blobstest.Put {
		go n.Blobs.WriteNote("note", 1)
	} else {
		go n.Blobs.ReadNote("note", new(int))
	}
	synctest.Wait()
}

func (n *node) expectWrites(want int64, what string) {
	n.x.Helper()
	if got := n.line.writes.Load(); got != want {
		n.x.Errorf("%s: %s tried %d writes to the ledger, want %d", what, n.self, got, want)
	}
}

func (n *node) expectLogged(times int, text string) {
	n.x.Helper()
	if got := n.log.Count(text); got != times {
		n.x.Errorf("%s logged %q %d times, want %d:\n%s", n.self, text, got, times, &n.log)
	}
}
