package actor

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/history"
)

// A Result is the first copy of a round's manifest and shards that any of a
// process's banks got. The other banks' copies are only compared with it.
type Result struct {
	once     sync.Once
	hash     round.Hash
	Manifest *round.Manifest
	shards   []keptShard
	// ShardBytes is at least the size of any one shard, once that is known.
	ShardBytes atomic.Int64
}

type keptShard struct {
	once  sync.Once
	bytes []byte
}

// Await is the real client's wait for the round's manifest. It returns nil if
// the bank gets none.
func (t *Turn) Await(ctx context.Context) (p *remote.Publication) {
	t.Call(ctx, 0, history.Event{Op: history.Manifest, Round: t.Number, Bank: t.Name}, func(ctx context.Context, e *history.Event) (err error) {
		if p, err = t.Cluster.AwaitAndMend(ctx, t.Number, Forever, t.resend); err == nil {
			e.Hash = t.Result.takeManifest(p, t.Key.Params())
		}
		return err
	})
	return p
}

// resend sends some lost pieces of the update that has the bank's receipt.
func (t *Turn) resend(ctx context.Context, shards []int) {
	for _, u := range []*Update{t.First, t.Second} {
		if receipt := t.Receipt(); u != nil && receipt != nil && *receipt == u.Update {
			upload := t.Upload(u)
			upload.Progress = nil                        // these bytes were acked once already
			_ = t.Cluster.Resend(ctx, upload, shards...) // the replicas will ask again
		}
	}
}

func (r *Result) takeManifest(p *remote.Publication, params *residue.Params) round.Hash {
	r.once.Do(func() {
		r.hash, r.Manifest = p.Manifest.Hash(), p.Manifest
		r.shards = make([]keptShard, len(p.Manifest.Shards))
		r.ShardBytes.Store(int64((params.Ciphertexts()/len(r.shards) + 1) * params.ShrunkBytes()))
	})
	if p.Manifest.Hash() != r.hash {
		return p.Manifest.Hash()
	}
	// Thousands of banks need not each hold a list of thousands of banks.
	p.Manifest, p.Encoded = r.Manifest, nil
	return r.hash
}

// Download is the real client's download of the aggregate.
func (t *Turn) Download(ctx context.Context, p *remote.Publication) {
	t.Call(ctx, 0, history.Event{Op: history.Download, Round: t.Number, Bank: t.Name}, func(ctx context.Context, _ *history.Event) error {
		return t.Cluster.Download(ctx, p, api.Aggregate, t.Result.takeShard)
	})
}

func (r *Result) takeShard(shard int, data []byte) error {
	if shard < len(r.shards) {
		kept := &r.shards[shard]
		if kept.once.Do(func() { kept.bytes = bytes.Clone(data) }); bytes.Equal(kept.bytes, data) {
			return nil
		}
	}
	return refusal.New(refusal.VerificationFailed, "shard %d is not what another bank read", shard)
}

// Aggregate returns the bytes that the banks read, or nil if they lack any shard.
// It records each shard's hash, for the checks to compare with the manifest's.
func (r *Round) Aggregate() (aggregate []byte) {
	for i := range r.Result.shards {
		data := r.Result.shards[i].bytes
		if data == nil {
			return nil
		}
		r.Add(history.Event{Op: history.Shard, Start: r.Now(), Outcome: history.OK, Round: r.Number, Shard: i, Hash: round.HashOf(data)})
		aggregate = append(aggregate, data...)
	}
	return aggregate
}

// Poll reads the latest round from one node after another until the round is
// over, and from each node the manifest of every round that it names.
func (t *Turn) Poll() {
	nodes, served := t.Kit.Federation.Nodes, map[string]round.Number{}
	ticker := time.NewTicker(time.Duration(float64(time.Second) / t.Part.Times))
	defer ticker.Stop()
	for i := rand.IntN(len(nodes)); t.Over.Err() == nil; i++ {
		node := nodes[i%len(nodes)].Name
		latest, _ := t.AskLatest(t.Over, t.Recorder, 0, node)
		if latest != 0 && latest != served[node] && t.AskManifest(t.Over, t.Recorder, 0, node, latest) == history.OK {
			served[node] = latest
		}
		select {
		case <-ticker.C:
		case <-t.Over.Done():
		}
	}
}

// AskLatest asks one node for the latest round, with no failover to hide a wrong answer.
func (b *Bank) AskLatest(ctx context.Context, r *Recorder, limit time.Duration, node string) (latest round.Number, outcome history.Outcome) {
	outcome = r.Call(ctx, limit, history.Event{Op: history.Latest, Nodes: []string{node}}, func(ctx context.Context, e *history.Event) error {
		info, err := b.Cluster.Conn(round.NodeName(node)).Round(ctx, 0)
		if err == nil {
			e.Round, latest = info.Round, info.Round
		}
		return err
	})
	return latest, outcome
}

// AskManifest asks one node for a manifest, and verifies it.
func (b *Bank) AskManifest(ctx context.Context, r *Recorder, limit time.Duration, node string, n round.Number) history.Outcome {
	return r.Call(ctx, limit, history.Event{Op: history.Manifest, Round: n, Nodes: []string{node}}, func(ctx context.Context, e *history.Event) error {
		encoded, err := b.Cluster.Conn(round.NodeName(node)).Manifest(ctx, n, round.Short, 0)
		if err != nil {
			return err
		}
		m, err := round.ParseManifest(encoded)
		if err == nil {
			e.Hash = m.Hash()
			_, err = m.CheckVouchers(b.Kit.Credentials, nil, m.OpenedAt)
		}
		if err != nil || m.Round != n {
			return refusal.New(refusal.VerificationFailed, "%s sent a bad manifest of round %d: %v", node, n, err)
		}
		return nil
	})
}
