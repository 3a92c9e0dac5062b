package remote

import (
	"context"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// pollFor is how long one node is asked to hold a request for a manifest. It is
// also how long a paused node can delay the news of a publication, beyond the
// time to find that it has stopped.
const pollFor = 6 * timing.RoundTrip

// Publication is a published round whose manifest has been verified.
type Publication struct {
	Manifest *round.Manifest
	Encoded  []byte
	info     *api.RoundInfo
}

// Await returns round n once it is published, or the refusal NotPublished if
// that takes longer than wait. Round 0 is the latest published.
func (c *Cluster) Await(ctx context.Context, n round.Number, wait time.Duration) (*Publication, error) {
	p := &Publication{}
	for until := c.env.Now().Add(wait); ; {
		err := c.poll(ctx, p, n, min(max(until.Sub(c.env.Now()), 0), pollFor))
		if err == nil {
			return p, nil
		}
		if !refusal.Is(err, refusal.NotPublished) || !c.env.Now().Before(until) {
			return nil, err
		}
	}
}

// poll fills in p if round n is published within wait.
func (c *Cluster) poll(ctx context.Context, p *Publication, n round.Number, wait time.Duration) (err error) {
	if n == 0 {
		if p.info, err = c.Round(ctx, 0); err != nil {
			if refusal.Is(err, refusal.NotPublished) {
				c.env.Sleep(ctx, min(wait, timing.Retry))
			}
			return err
		}
		n = p.info.Round
	} else if p.info == nil {
		// Learning the placement now saves a round trip after the publication. If the
		// round has none, the request for its manifest will say why.
		if p.info, err = c.Round(ctx, n); refusal.Is(err, refusal.Unavailable) {
			return err
		}
	}
	return c.fetchManifest(ctx, p, n, c.Detail, wait)
}

// shardBuffers is shared by all clusters, for the sake of load generators.
var shardBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Download reads one part of every shard, and gives each to use once its hash
// matches the manifest. use is called concurrently and must not keep data.
func (c *Cluster) Download(ctx context.Context, p *Publication, part api.Part, use func(shard int, data []byte) error) error {
	return c.onShards(ctx, p, func(ctx context.Context, t *transfer, r shardRequest) error {
		buf := shardBuffers.Get().(*[]byte)
		defer shardBuffers.Put(buf)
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
	return t.run(ctx, t.allShards(), window{usualWindow, usualWindow}, func(ctx context.Context, r shardRequest) error { return do(ctx, t, r) })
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
	err = t.onReplica(ctx, r, func(node Node) error {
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
