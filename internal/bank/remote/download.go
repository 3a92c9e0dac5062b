package remote

import (
	"context"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// shardBuffers is shared by all clusters, for the sake of load generators.
var shardBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Download reads one part of every shard, and gives each to use once its hash
// matches the manifest. use is called concurrently and must not keep data.
func (c *Cluster) Download(ctx context.Context, p *Publication, part api.Part, use func(shard int, data []byte) error) error {
	params, err := residue.New(p.Manifest.Key.Residue)
	if err != nil {
		return refusal.New(refusal.VerificationFailed, "%v; do not use this round", err)
	}
	ciphertextBytes := params.ShrunkBytes()
	if part == api.Sum {
		ciphertextBytes = params.SumBytes()
	}
	return c.onShards(ctx, p, func(ctx context.Context, t *transfer, r shardRequest) error {
		buf := shardBuffers.Get().(*[]byte)
		defer shardBuffers.Put(buf)
		*buf = slices.Grow((*buf)[:0], p.Manifest.Span(r.shard).Count*ciphertextBytes)
		data, err := t.read(ctx, p.Manifest, r, part, *buf)
		if err != nil {
			return err
		}
		*buf = data
		return use(r.shard, data)
	})
}

func (c *Cluster) onShards(ctx context.Context, p *Publication, do func(context.Context, *transfer, shardRequest) error) (err error) {
	defer c.CloseIdle()
	fetchInfo := func(ctx context.Context) (*api.RoundInfo, error) { return c.Round(ctx, p.Manifest.Round) }
	info := p.info
	if info == nil {
		if info, err = fetchInfo(ctx); err != nil {
			return err
		}
	}
	if len(info.Placement) != len(p.Manifest.Shards) {
		return refusal.New(refusal.VerificationFailed, "the placement and the manifest of round %d disagree; tell the operator", p.Manifest.Round)
	}
	t := c.newTransfer(info, fetchInfo)
	if c.Detail == round.Short {
		t.pace.lateness = lateDownload // an audit's requests differ in size, and nobody waits for it
	}
	return t.run(ctx, t.allShards(), c.downloadWindow(), func(ctx context.Context, r shardRequest) error { return do(ctx, t, r) })
}

func (c *Cluster) downloadWindow() window {
	size := min(forDistance(usualWindow, c.nodes.roundTrip()), api.MaxDownloadsAtOnce)
	return window{size, size}
}

// read returns one file of a shard, from the first replica whose copy is right.
func (t *transfer) read(ctx context.Context, m *round.Manifest, r shardRequest, part api.Part, buf []byte) (data []byte, err error) {
	want := m.Shards[r.shard].Aggregate
	if part == api.Sum {
		want = m.Shards[r.shard].Sum
	}
	if part == api.Aggregate && t.cache != nil && !t.cacheFailed.Load() {
		if data, err := t.cache(ctx, want, buf); err == nil && round.HashOf(data) == want {
			return data, nil
		}
		// The cache is not trusted, and a bad one must not cost its timeout for every shard.
		t.cacheFailed.Store(true)
	}
	damaged := 0
	err = t.onReplica(ctx, r, func(ctx context.Context, node Node) error {
		if data, err = node.Shard(ctx, m.Round, r.shard, part, buf); err != nil || round.HashOf(data) == want {
			return err
		}
		if damaged++; damaged < maxDamaged {
			return refusal.New(refusal.Unavailable, "a replica sent a damaged copy of shard %d", r.shard)
		}
		return refusal.New(refusal.VerificationFailed, "shard %d of round %d does not match the manifest's hash; tell the operator", r.shard, m.Round)
	})
	return data, err
}

// Audit checks, without any key, that a round's sum is the weighted sum of its
// receipts, and that the banks' aggregate is that sum shrunk. It needs an
// operator's kit.
func (c *Cluster) Audit(ctx context.Context, p *Publication) error {
	if p.Manifest.Detail != round.Full {
		return refusal.New(refusal.Forbidden, "an audit reads the exact sums, which no bank may see; use an operator's kit")
	}
	params, err := residue.New(p.Manifest.Key.Residue)
	if err == nil {
		err = p.Manifest.CheckFingerprints(params)
	}
	if err != nil {
		return refusal.New(refusal.VerificationFailed, "%v; do not use this round", err)
	}
	return c.onShards(ctx, p, func(ctx context.Context, t *transfer, r shardRequest) error {
		sum, err := t.read(ctx, p.Manifest, r, api.Sum, nil)
		if err != nil {
			return err
		}
		aggregate, err := t.read(ctx, p.Manifest, r, api.Aggregate, nil)
		if err != nil {
			return err
		}
		return p.Manifest.AuditShard(params, r.shard, sum, aggregate)
	})
}
