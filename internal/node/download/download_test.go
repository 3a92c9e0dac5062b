package download

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/store"
	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

var (
	kits    = roundtest.New()
	genesis = policy.Genesis{
		Nodes:   []round.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}},
		Members: []policy.Member{{Bank: "bank", Cap: 1}},
		Settings: policy.Settings{AlwaysCut: true, Quorum: 1, Deadline: time.Minute, Key: round.Key{Residue: residue.Literal{
			Degree: 16, Primes: []uint64{1099511480321}, BodyBits: 16, MaskBits: 24, Ciphertexts: 1, MaxWeight: 1000,
		}}},
	}
	theShard       = blobs.Shard{Round: 1}
	sum, aggregate = []byte("the sum"), []byte("the aggregate")
	result         = round.Result{Sum: round.HashOf(sum), Aggregate: round.HashOf(aggregate)}
)

// fixture is node "a" with round 1 open, and that round's result already on its disk.
type fixture struct {
	*Service
	t     *testing.T
	peers *archivists
}

// archivists are the other nodes, which keep the manifest once the round has retired.
type archivists struct {
	blobs.Peers
	manifest []byte
}

func (a *archivists) ArchivedManifest(context.Context, round.Node, round.Number) ([]byte, error) {
	return a.manifest, nil
}

func withNode(t *testing.T, test func(t *testing.T, x fixture)) {
	synctest.Test(t, func(t *testing.T) {
		log := slog.New(slog.DiscardHandler)
		l := ledger.New(ledgertest.NewMemory(), kits.Policy(genesis), "", log)
		go l.Run(t.Context())
		must.Do(l.Create(t.Context(), genesis))
		v := view.New(round.Node{Name: "a", AckKey: make(ed25519.PublicKey, ed25519.PublicKeySize)}, l, log)
		must.Do(v.Join(t.Context(), func(*rules.State) {}))
		peers := &archivists{}
		files := blobs.New(blobs.Config{
			Self: "a", View: v, Disk: must.Get(store.Open(t.TempDir(), 0)), Peers: peers, Log: log,
		})
		must.Do(files.Put(theShard.Result(result.Sum), sum))
		must.Do(files.Put(theShard.Result(result.Aggregate), aggregate))
		x := fixture{&Service{View: v, Blobs: files, Witness: credulous{}}, t, peers}
		x.commit(func(s *rules.State) (*rules.Change, error) { return s.Next(rules.Clock{}) })
		test(t, x)
	})
}

func (x fixture) commit(rule ledger.Rule) {
	must.Get(x.View.Update(x.t.Context(), rule))
	must.Get(x.View.Fresh(x.t.Context()))
}

// publish archives a manifest that two nodes have vouched for, and writes a record of the round that names
// the given result.
func (x fixture) publish(recorded round.Result) {
	m := roundtest.Vouch(&record.Manifest{
		Federation: genesis.Hash(), Round: 1, Key: genesis.Settings.Key, Quorum: 1, TotalWeight: 1,
		Banks: []record.Entry{{Bank: "bank", Weight: 1}}, Shards: []round.Result{result},
	}, kits.Node("a"), kits.Node("b"))
	x.peers.manifest = m.Bytes()
	x.commit(func(s *rules.State) (*rules.Change, error) {
		head, r := s.Head, *s.Rounds[1]
		r.Phase, r.Manifest, r.Results = round.Retired, m.Hash(), []round.Result{recorded}
		head.Latest, head.LatestManifest = 1, r.Manifest
		return &rules.Change{Head: &head, Rounds: []*round.Round{&r}}, nil
	})
}

func wantRefusal(t *testing.T, what string, err error, code refusal.Code) {
	t.Helper()
	if !refusal.Is(err, code) {
		t.Errorf("%s gave %v, not %s", what, err, code)
	}
}

func TestNothingLeavesBeforePublication(t *testing.T) {
	withNode(t, func(t *testing.T, x fixture) {
		_, err := x.Shard(t.Context(), 1, 0, api.Aggregate)
		wantRefusal(t, "a shard of an open round", err, refusal.NotPublished)
		_, err = x.Manifest(t.Context(), 1, time.Second)
		wantRefusal(t, "its manifest", err, refusal.NotPublished)

		x.publish(result)
		for part, want := range map[api.Part][]byte{api.Aggregate: aggregate, api.Sum: sum} {
			if got, err := x.Shard(t.Context(), 1, 0, part); !bytes.Equal(got, want) {
				t.Errorf("got %q and %v, not %q", got, err, want)
			}
		}
		_, err = x.Shard(t.Context(), 1, 1, api.Aggregate)
		wantRefusal(t, "a shard beyond the last", err, refusal.BadRequest)
	})
}

func TestAWaitingReaderIsAnsweredAtPublication(t *testing.T) {
	withNode(t, func(t *testing.T, x fixture) {
		began := time.Now()
		time.AfterFunc(time.Second, func() { x.publish(result) })
		m, err := x.Manifest(t.Context(), 1, api.MaxWait)
		// The clock is simulated, so the wait is exact.
		if waited := time.Since(began); err != nil || m.Round != 1 || waited != time.Second {
			t.Errorf("after %s the reader got %v", waited, err)
		}
		synctest.Wait()
	})
}

func TestAForgedRecordCannotNameAnotherFile(t *testing.T) {
	withNode(t, func(t *testing.T, x fixture) {
		x.publish(round.Result{Sum: result.Sum, Aggregate: result.Sum})
		_, err := x.Shard(t.Context(), 1, 0, api.Aggregate)
		wantRefusal(t, "a shard that the manifest does not list", err, refusal.Unavailable)
	})
}

// credulous takes the ledger's word.
type credulous struct{}

func (credulous) SawPublished() round.Number                                         { return 0 }
func (credulous) MayCallPublished(round.Number) error                                { return nil }
func (credulous) MayCallAbandoned(context.Context, *rules.State, round.Number) error { return nil }
