package fold

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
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
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// theShard is the only one. Nodes a and b sum it, and c stands by.
var theShard = round.GroupShard{GroupID: round.GroupID{Round: 1}}

// cluster is three replicas with disks in memory, which share one view of a ledger. Nothing
// runs by itself: a test says which replica takes its steps when.
type cluster struct {
	t       *testing.T
	kits    *roundtest.Federation
	ledger  *ledger.Ledger
	nodes   map[round.NodeName]*testNode
	a, b, c *testNode
	// fetches counts the files that were sent, and requests those that were asked for.
	fetches, requests, probes atomic.Int64
}

type testNode struct {
	*replica
	cluster *cluster
	name    round.NodeName
	disk    *blobstest.Disk
	log     must.Log
	dead    atomic.Bool   // A probe may read it at any moment.
	silence time.Duration // how long a request for a file takes to fail while it is dead
	problem string        // what it tells a probe
}

func withCluster(t *testing.T, test func(t *testing.T, x *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		g := policy.Genesis{
			Nodes: []round.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}},
			Settings: policy.Settings{AlwaysCut: true, Quorum: 1, Deadline: time.Minute, Key: round.Key{Residue: residue.Literal{
				Degree: 16, Primes: []uint64{1099511480321}, BodyBits: 16, MaskBits: 24, Ciphertexts: 1, MaxWeight: 1000,
			}}},
		}
		for i := range 9 {
			g.Members = append(g.Members, policy.Member{Bank: bankName(i), Cap: 1})
		}
		x := &cluster{t: t, kits: roundtest.New(), nodes: map[round.NodeName]*testNode{}}
		x.ledger = ledger.New(ledgertest.NewMemory(), x.kits.Policy(g), "", slog.New(slog.DiscardHandler))
		go x.ledger.Run(t.Context())
		must.Do(x.ledger.Create(t.Context(), g))
		x.commit(func(s *rules.State) (*rules.Change, error) { return s.Next(rules.Clock{}) })
		x.a, x.b, x.c = x.addNode("a"), x.addNode("b"), x.addNode("c")
		test(t, x)
	})
}

func bankName(i int) round.Bank { return round.Bank(fmt.Sprint("bank-", i)) }

func (x *cluster) addNode(name round.NodeName) *testNode {
	x.nodes[name] = &testNode{cluster: x, name: name}
	x.nodes[name].wipe()
	return x.nodes[name]
}

func (x *cluster) state() *rules.State { return must.Get(x.ledger.Sync(x.t.Context())) }

func (x *cluster) commit(rule ledger.Rule) {
	x.state()
	must.Get(x.ledger.Update(x.t.Context(), rule))
}

func (x *cluster) checkpoint() {
	x.commit(func(s *rules.State) (*rules.Change, error) { return s.Checkpoint(theShard.GroupID), nil })
}

// upload gives the next bank a receipt for a piece whose residues all have one value, and stores that on two nodes.
func (x *cluster) upload(value uint64, replicas ...*testNode) {
	s := x.state()
	r, bank := s.Rounds[1], bankName(len(s.ReceiptsInView(1)))
	body, row := make([]byte, r.Params.UploadBytes()), slices.Repeat([]uint64{value}, r.Key.Residue.Degree)
	r.Params.PackUpload(body, [][]uint64{row, row})
	h := record.Header{Round: 1, Bank: bank, Weight: 1, Span: r.Span(0), Fingerprint: must.Get(r.Params.Check(0, body))}
	piece := append(h.Bytes(), body...)
	hash := round.HashOf(piece)
	for _, n := range replicas {
		must.Do(n.Files.Put(n.files().Piece(hash), piece))
	}
	claim := record.Claim{Weight: 1, Pieces: []record.PieceClaim{{Hash: hash}}}
	must.Do(claim.Sign(x.kits.Bank(bank), s.Genesis, 1, s.Terms))
	entry := record.Entry{Bank: bank, Weight: 1, Digest: claim.Digest(), Fingerprint: h.Fingerprint}
	x.commit(func(*rules.State) (*rules.Change, error) {
		return &rules.Change{
			Receipt: &record.Receipt{Round: 1, Entry: entry, Pieces: []round.Hash{hash}, Consent: claim.Consent},
		}, nil
	})
}

func (x *cluster) File(_ context.Context, from round.Node, n round.Number, shard int, hash round.Hash) ([]byte, error) {
	x.requests.Add(1)
	if x.nodes[from.Name].dead.Load() {
		time.Sleep(x.nodes[from.Name].silence)
		return nil, errors.New("no answer")
	}
	data, err := x.nodes[from.Name].Files.File(n, shard, hash)
	if err == nil {
		x.fetches.Add(1)
	}
	return data, err
}

func (x *cluster) ArchivedManifest(context.Context, round.Node, round.Number) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

func (x *cluster) Consents(context.Context, round.Node, round.Number) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

func (x *cluster) FinalSums(context.Context, round.Node, round.Number, int) (map[int]round.Hash, error) {
	return nil, errors.ErrUnsupported
}

func (x *cluster) HeldResults(context.Context, round.Node, round.Number, *int) ([]round.Hash, error) {
	return nil, errors.ErrUnsupported
}

func (x *cluster) Health(_ context.Context, of round.Node) (*api.Health, error) {
	x.probes.Add(1)
	if x.nodes[of.Name].dead.Load() {
		return nil, errors.New("no answer")
	}
	return &api.Health{Problem: x.nodes[of.Name].problem}, nil
}

func (n *testNode) wipe() {
	n.disk = blobstest.New()
	n.restart()
}

func (n *testNode) restart() {
	x, log := n.cluster, n.log.Logger()
	v := view.New(round.Node{Name: n.name}, x.ledger, log)
	files := blobs.New(blobs.Config{Self: n.name, View: v, Disk: n.disk, Peers: x, Log: log})
	n.replica = &replica{Service: New(Config{View: v, Files: files, Peers: x, Workers: 1, Log: log}), id: theShard}
}

// work has each node in turn take steps until it would wait, and then report its sum.
func (x *cluster) work(nodes ...*testNode) {
	for _, n := range nodes {
		for pause := time.Duration(0); pause <= 0; {
			s := x.state()
			pause = must.Get(n.step(x.t.Context(), s, s.Rounds[1]))
		}
		if sum := n.sum(); sum.Receipts > 0 {
			x.commit(n.report(sum))
		}
	}
}

// try takes one step, which may fail.
func (n *testNode) try() (pause time.Duration, err error) {
	s := n.cluster.state()
	return n.step(n.cluster.t.Context(), s, s.Rounds[1])
}

func (x *cluster) close() {
	x.commit(func(s *rules.State) (*rules.Change, error) {
		return s.Next(rules.Clock{SinceOpening: time.Hour, Overdue: rulestest.Overdue(x.kits, s)})
	})
}

// forge changes the round's record, as any node can.
func (x *cluster) forge(change func(*round.Round)) {
	x.commit(func(s *rules.State) (*rules.Change, error) {
		r, head := *s.Rounds[1], s.Head
		change(&r)
		return &rules.Change{Head: &head, Rounds: []*round.Round{&r}}, nil
	})
}

func (n *testNode) report(sum record.PartialSum) ledger.Rule {
	return func(s *rules.State) (*rules.Change, error) {
		return s.ReportPartials(theShard.GroupID, n.name, []record.PartialSum{sum}, n.cluster.kits.Node(n.name), time.Now())
	}
}

func (n *testNode) sum() record.PartialSum { return n.Files.Partial(theShard) }

func (n *testNode) hasOnDisk(sum record.PartialSum) bool {
	_, err := n.Files.Load(n.files().Partial(sum.Hash), nil)
	return err == nil
}

// expectSums wants some nodes to have the same sum of so many receipts on their disks.
func (x *cluster) expectSums(receipts int, nodes ...*testNode) {
	x.t.Helper()
	for _, n := range nodes {
		if sum := n.sum(); sum.Receipts != receipts || sum != nodes[0].sum() || receipts > 0 && !n.hasOnDisk(sum) {
			x.t.Fatalf("%s has a sum of %d receipts, and should have %s's of %d", n.name, sum.Receipts, nodes[0].name, receipts)
		}
	}
}
