// Package nodetest gives the tests of a node's loops a ledger, and nodes on it, on a clock that jumps.
package nodetest

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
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
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// Never is how long a test waits, on a clock that jumps, for what should not happen. It outlasts timing.Idle.
const Never = 90 * time.Second

var (
	Kits       = roundtest.New()
	FirstGroup = round.GroupID{Round: 1}
	ErrBroken  = errors.New("it is broken")
)

// Cluster is a ledger whose first round is open. A test starts the nodes that it needs, and runs only
// the loops that it is about.
type Cluster struct {
	*testing.T
	Genesis policy.Genesis
	Store   *ledgertest.Memory
	Ledger  *ledger.Ledger
}

// WithCluster has two shards, eight banks, a quorum of one and a deadline of a minute, unless change says otherwise.
func WithCluster(t *testing.T, nodes int, change func(*policy.Settings), test func(x *Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		g := policy.Genesis{Settings: policy.Settings{AlwaysCut: true, Quorum: 1, Deadline: time.Minute, Key: round.Key{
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
		x := &Cluster{T: t, Genesis: g, Store: ledgertest.NewMemory()}
		x.Ledger = ledger.New(x.Store, Kits.Policy(g), "", slog.New(slog.DiscardHandler))
		must.Do(x.Ledger.Create(t.Context(), g))
		go x.Ledger.Run(t.Context())
		x.Step()
		test(x)
	})
}

func (x *Cluster) State() *rules.State { return must.Get(x.Ledger.Sync(x.Context())) }

func (x *Cluster) Commit(rule ledger.Rule) {
	x.Helper()
	x.State()
	if must.Get(x.Ledger.Update(x.Context(), rule)) == nil {
		x.Fatal("the test's rule had nothing to do")
	}
	synctest.Wait()
}

// Step takes the cluster's next step, as if every deadline had passed.
func (x *Cluster) Step() {
	x.Helper()
	x.Commit(func(s *rules.State) (*rules.Change, error) {
		return s.Next(rules.Clock{Now: time.Now().UTC(), SinceOpening: time.Hour, Overdue: rulestest.Overdue(Kits, s)})
	})
}

func (x *Cluster) Order(what policy.Instruction) {
	x.Commit(rulestest.Order(Kits, "ops", what, rules.Handover{}))
}

// Forge changes the newest round's record, as any node can once the deadline has passed.
func (x *Cluster) Forge(change func(*round.Round)) {
	x.Commit(func(s *rules.State) (*rules.Change, error) {
		r, head := *s.Rounds[s.Newest], s.Head
		r.Overdue = rulestest.Overdue(Kits, s)
		change(&r)
		return &rules.Change{Head: &head, Rounds: []*round.Round{&r}}, nil
	})
}

// Receive gives some banks their receipts in the newest round.
func (x *Cluster) Receive(banks ...int) {
	for _, i := range banks {
		x.ReceiveFrom(Kits.Bank(round.Bank(fmt.Sprint("bank-", i))))
	}
}

// ReceiveFrom is Receive for one bank's key.
func (x *Cluster) ReceiveFrom(key *identity.Credentials) { x.enter(key, false) }

// ReceivePending gives a bank an entry that waits for a mark.
func (x *Cluster) ReceivePending(bank int) {
	x.enter(Kits.Bank(round.Bank(fmt.Sprint("bank-", bank))), true)
}

func (x *Cluster) enter(key *identity.Credentials, needsMark bool) {
	x.Commit(func(s *rules.State) (*rules.Change, error) {
		r, bank := s.Current(), round.Bank(key.Self().Name)
		claim := record.Claim{Key: r.Key.ID, Weight: 1, Pieces: make([]record.PieceClaim, r.Shards())}
		err := claim.Sign(key, s.Genesis, r.Number, s.Terms)
		return &rules.Change{Receipt: &record.Receipt{
			Round: r.Number, Group: s.GroupOf(r, bank).Group, Pieces: make([]round.Hash, r.Shards()),
			Entry: record.Entry{Bank: bank, Weight: 1, Digest: claim.Digest()}, Consent: claim.Consent, NeedsMark: needsMark,
		}}, err
	})
}

// Pass lets some time go by, and everybody finish what is due by then.
func Pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

// ExpectAfter wants something to come true in the ledger after just so long, or never.
func (x *Cluster) ExpectAfter(want time.Duration, what string, holds func(*rules.State) bool) {
	x.Helper()
	began := time.Now()
	for time.Since(began) < Never {
		state, changed := x.Ledger.State()
		if holds(state) {
			break
		}
		clock.Await(x.Context(), changed, nil, Never-time.Since(began))
	}
	if got := time.Since(began); got != want {
		x.Errorf("%s: after %v, want %v (where %v is never)", what, got, want, Never)
	}
	synctest.Wait()
}

// Line is one node's connection to the ledger.
type Line struct {
	ledger.KV
	IsCut, IsFull atomic.Bool
	Writes        atomic.Int64 // all that were tried
	// IsPatient makes a read wait for a cut to end, as it does when most voters are paused.
	IsPatient atomic.Bool
}

func (l *Line) Revision(ctx context.Context, key string) (int64, error) {
	for l.IsPatient.Load() && l.IsCut.Load() && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	if l.IsCut.Load() {
		return 0, ErrBroken
	}
	return l.KV.Revision(ctx, key)
}

func (l *Line) Txn(ctx context.Context, guards []ledger.Guard, ops []ledger.Op) (bool, error) {
	l.Writes.Add(1)
	if l.IsCut.Load() || l.IsFull.Load() {
		return false, ledger.ErrRejected
	}
	return l.KV.Txn(ctx, guards, ops)
}

// noManifests are nodes that send no file.
type noManifests struct{ blobs.Peers }

func (noManifests) ArchivedManifest(context.Context, round.Node, round.Number) ([]byte, error) {
	return nil, ErrBroken
}

// RunLoops starts some of a node's loops, and returns a function that stops them.
func (n *Node) RunLoops(loops ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(n.cluster.Context())
	for _, loop := range loops {
		go loop(ctx)
	}
	synctest.Wait()
	return func() { cancel(); synctest.Wait() }
}

func (n *Node) ExpectWrites(want int64, what string) {
	n.cluster.Helper()
	if got := n.Line.Writes.Load(); got != want {
		n.cluster.Errorf("%s: %s tried %d writes to the ledger, want %d", what, n.Name, got, want)
	}
}

func (n *Node) ExpectLogged(times int, text string) {
	n.cluster.Helper()
	if got := n.Logged.Count(text); got != times {
		n.cluster.Errorf("%s logged %q %d times, want %d:\n%s", n.Name, text, got, times, &n.Logged)
	}
}

// StoreResults has a node store the results of some shards of the newest round, as package fold does.
func (n *Node) StoreResults(change func(*round.Result), shards ...int) {
	s := n.cluster.State()
	for _, shard := range shards {
		data := fmt.Append(nil, shard)
		result := round.Result{Sum: round.HashOf(data), Aggregate: round.HashOf(data)}
		if change != nil {
			change(&result)
		}
		must.Do(n.Blobs.PutResult(blobs.Shard{Round: s.Newest, Index: shard}, result, s.Basis(s.Current()), data, data))
	}
}

func (x *Cluster) Abandon() {
	x.Order(policy.Instruction{Abandon: &policy.Abandonment{Round: x.State().Newest, Reason: "a test"}})
}

// Node has the parts on which a node's loops stand.
type Node struct {
	Name    round.NodeName
	View    *view.View
	Blobs   *blobs.Store
	Disk    *blobstest.Disk
	Line    *Line
	Logged  must.Log
	cluster *Cluster
}

// Prepare returns a node that has not joined yet.
func (x *Cluster) Prepare(name round.NodeName, disk *blobstest.Disk) *Node {
	n := &Node{Name: name, cluster: x, Disk: disk, Line: &Line{KV: x.Store}}
	quiet := slog.New(slog.DiscardHandler)
	l := ledger.New(n.Line, Kits.Policy(x.Genesis), name, quiet)
	go l.Run(x.Context())
	ackKey, _, _ := ed25519.GenerateKey(nil) // it cannot fail
	n.View = view.New(round.Node{Name: name, AckKey: ackKey}, l, n.Logged.Logger())
	n.Blobs = blobs.New(blobs.Config{
		Self: name, View: n.View, Disk: disk, Peers: noManifests{}, Log: quiet, Damage: durable.NewDamage(n.Logged.Logger()),
	})
	return n
}

// Join returns on a whole second, since loops that poll wake on those.
func (n *Node) Join(recall func(*rules.State)) {
	must.Do(n.View.Join(n.cluster.Context(), recall))
	n.Line.Writes.Store(0)
	Pass(clock.UntilTick(time.Second))
}

// DeleteReceipts takes all of the newest round's receipts out of the ledger, as any node can.
func (x *Cluster) DeleteReceipts() {
	x.Commit(func(s *rules.State) (*rules.Change, error) {
		return &rules.Change{Head: new(s.Head), Retire: []round.Number{s.Newest}}, nil
	})
}
