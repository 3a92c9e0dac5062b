package ingest

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/rules/rulestest"
	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

var (
	kits      = roundtest.New()
	errBroken = errors.New("it is broken")
)

// outcome is what becomes of a write or a copy.
type outcome string

const (
	succeeds    outcome = ""
	fails       outcome = "fails"
	takesEffect outcome = "fails but takes effect"
)

var outcomes = []outcome{succeeds, fails, takesEffect}

func (o outcome) of(work func() error) error {
	switch o {
	case fails:
		return errBroken
	case takesEffect:
		return errors.Join(work(), errBroken)
	}
	return work()
}

// cluster is the three replicas of the one shard of round 1. Banks call a, which copies to b. c stands by.
type cluster struct {
	*testing.T
	ledger     *ledger.Ledger
	nodes      map[round.NodeName]*node
	a, b, c    *node
	suspicions atomic.Int64
}

type node struct {
	*Service
	disk    disk
	line    line
	witness witness
	// copies is what becomes of those that are sent to this node, and delay how long they are on the way.
	copies          outcome
	delay           time.Duration
	offered, stored atomic.Int64
}

type disk struct {
	*blobstest.Disk
	writes outcome
}

func (d *disk) PutAll(names []string, data [][]byte) error {
	return d.writes.of(func() error { return d.Disk.PutAll(names, data) })
}

// line is a node's connection to the ledger.
type line struct {
	ledger.KV
	writes     outcome
	failsReads atomic.Bool
}

func (l *line) Revision(ctx context.Context, key string) (int64, error) {
	if l.failsReads.Load() {
		return 0, errBroken
	}
	return l.KV.Revision(ctx, key)
}

func (l *line) Txn(ctx context.Context, guards []ledger.Guard, ops []ledger.Op) (ok bool, err error) {
	err = l.writes.of(func() error { ok, err = l.KV.Txn(ctx, guards, ops); return err })
	return ok && err == nil, err
}

type witness struct {
	notes     outcome
	sawClosed bool
	seen      sync.Map // of banks
}

func (w *witness) HasSeenClosed(round.Number) bool { return w.sawClosed }

func (w *witness) Witness(_ context.Context, _ *rules.State, r *record.Receipt) error {
	return w.notes.of(func() error { w.seen.Store(r.Bank, true); return nil })
}

func withCluster(t *testing.T, test func(x *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for late copies to end
		g := policy.Genesis{
			Nodes: []round.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}},
			Settings: policy.Settings{AlwaysCut: true, Quorum: 1, Deadline: time.Hour, Key: round.Key{Residue: residue.Literal{
				Degree: 16, Primes: []uint64{1099511480321}, BodyBits: 16, MaskBits: 24, Ciphertexts: 1, MaxWeight: 1000,
			}}},
		}
		for i := range 100 {
			g.Members = append(g.Members, policy.Member{Bank: bankName(i), Cap: 1})
		}
		store, log := ledgertest.NewMemory(), slog.New(slog.DiscardHandler)
		x := &cluster{T: t, ledger: ledger.New(store, kits.Policy(g), "", log), nodes: map[round.NodeName]*node{}}
		must.Do(x.ledger.Create(t.Context(), g))
		go x.ledger.Run(t.Context())
		for _, self := range g.Nodes {
			n := &node{disk: disk{Disk: blobstest.New()}, line: line{KV: store}}
			l := ledger.New(&n.line, kits.Policy(g), self.Name, log)
			go l.Run(t.Context())
			public, private, _ := ed25519.GenerateKey(nil) // it cannot fail
			self.AckKey = public
			v := view.New(self, l, log)
			must.Do(v.Join(t.Context(), func(*rules.State) {}))
			n.Service = New(Config{
				View: v, Peers: x, AckKey: private, Witness: &n.witness, PushBytes: -1,
				Pace:  peers.NewPace(self.Name, func() int { return 2 }, func(round.NodeName) { x.suspicions.Add(1) }),
				Blobs: blobs.New(blobs.Config{Self: self.Name, View: v, Disk: &n.disk, Peers: files{x: x}, Log: log}),
				AwaitSaved: func(_ context.Context, entry *record.Receipt) *rules.State { // as if three disks had it
					x.state()
					must.Get(x.ledger.Update(t.Context(), func(*rules.State) (*rules.Change, error) {
						return &rules.Change{Save: entry}, nil
					}))
					return must.Get(l.Sync(t.Context()))
				},
				RoundAge: func(*rules.State) time.Duration { return 0 },
				Stored:   func(_ round.Number, _ round.Hash, _ []byte, release func()) { n.stored.Add(1); release() },
			})
			x.nodes[self.Name] = n
		}
		x.step()
		replicas := x.state().Rounds[1].Groups[0][0]
		x.a, x.b, x.c = x.nodes[replicas[0]], x.nodes[replicas[1]], x.nodes[replicas[2]]
		test(x)
	})
}

func bankName(i int) round.Bank { return round.Bank(fmt.Sprintf("bank-%02d", i)) }

func (x *cluster) state() *rules.State { return must.Get(x.ledger.Sync(x.Context())) }

// step takes the cluster's next step, as if every deadline had passed.
func (x *cluster) step() {
	x.state()
	must.Get(x.ledger.Update(x.Context(), func(s *rules.State) (*rules.Change, error) {
		return s.Next(rules.Clock{Now: time.Now().UTC(), SinceOpening: 2 * time.Hour, Overdue: rulestest.Overdue(kits, s)})
	}))
	synctest.Wait()
}

func (x *cluster) KeepCopy(ctx context.Context, to round.Node, run Run) (ack record.Ack, err error) {
	n := x.nodes[to.Name]
	n.offered.Add(1)
	if !clock.Sleep(ctx, n.delay) {
		return ack, ctx.Err()
	}
	err = n.copies.of(func() error { ack, err = n.KeepCopy(ctx, run); return err })
	return ack, err
}

type files struct {
	blobs.Peers
	x *cluster
}

func (f files) File(_ context.Context, from round.Node, n round.Number, shard int, hash round.Hash) ([]byte, error) {
	return f.x.nodes[from.Name].Blobs.File(n, shard, hash)
}

// upload is one bank's update, which is one piece.
type upload struct {
	x *cluster
	record.Header
	Piece
	releases atomic.Int64
}

func (x *cluster) upload(bank int) *upload {
	r := x.state().Rounds[1]
	body, row := make([]byte, r.Params.UploadBytes()), slices.Repeat([]uint64{1 << 30}, r.Key.Residue.Degree)
	r.Params.PackUpload(body, [][]uint64{row, row})
	h := record.Header{
		Key: r.Key.ID, Round: 1, Bank: bankName(bank), Weight: 1, Span: r.Span(0),
		Fingerprint: must.Get(r.Params.Check(0, body)),
	}
	data := append(h.Bytes(), body...)
	retain := func() func() { return func() {} }
	return &upload{x: x, Header: h, Piece: Piece{Hash: round.HashOf(data), Data: data, Retain: retain}}
}

func (u *upload) release() { u.releases.Add(1) }

func (u *upload) sendTo(n *node) ([]record.Ack, error) {
	return n.Accept(u.x.Context(), u.Bank, Run{Round: 1, Pieces: []Piece{u.Piece}}, u.release)
}

func (u *upload) commitAt(n *node, acks []record.Ack) (record.Entry, error) {
	s := u.x.state()
	claim := record.Claim{
		Key: u.Key, Weight: 1, Pieces: []record.PieceClaim{{Hash: u.Hash, Fingerprint: u.Fingerprint, Acks: acks}},
	}
	must.Do(claim.Sign(kits.Bank(u.Bank), s.Genesis, 1, s.Terms))
	return n.Commit(u.x.Context(), 1, u.Bank, claim)
}

// expectAcks wants acks of just some nodes, each of which has the piece on its disk.
func (u *upload) expectAcks(acks []record.Ack, from ...*node) {
	u.x.Helper()
	var got, want []string
	for _, ack := range acks {
		got = append(got, string(ack.Node))
	}
	for _, n := range from {
		want = append(want, string(n.self))
		if data, _ := n.Blobs.File(1, 0, u.Hash); !slices.Equal(data, u.Data) {
			u.x.Errorf("%s does not have the piece", n.self)
		}
	}
	slices.Sort(got)
	if slices.Sort(want); !slices.Equal(got, want) {
		u.x.Errorf("the acks are of %q, want %q", strings.Join(got, " "), strings.Join(want, " "))
	}
}

func (x *cluster) expectRefusal(what string, err error, code refusal.Code) {
	x.Helper()
	if !refusal.Is(err, code) {
		x.Errorf("%s: got %v, want the refusal %s", what, err, code)
	}
}
