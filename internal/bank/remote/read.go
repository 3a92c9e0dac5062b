package remote

import (
	"context"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// pollFor is how long one node is asked to hold a request for a manifest. It is
// also how long a paused node can delay the news of a publication, beyond the
// time to find that it has stopped.
const pollFor = 1500 * time.Millisecond

// Publication is a published round whose manifest has been verified.
type Publication struct {
	Manifest *round.Manifest
	Signed   *api.SignedManifest
	info     *api.RoundInfo
}

// Await returns round n once it is published, or the refusal NotPublished if
// that takes longer than wait. Round 0 is the latest published.
func (c *Cluster) Await(ctx context.Context, n round.Number, wait time.Duration) (*Publication, error) {
	until := time.Now().Add(wait)
	p := &Publication{}
	for {
		err := c.poll(ctx, p, n, min(max(time.Until(until), 0), pollFor))
		if err == nil {
			return p, nil
		}
		if !refusal.Is(err, refusal.NotPublished) || !time.Now().Before(until) {
			return nil, err
		}
	}
}

func (c *Cluster) poll(ctx context.Context, p *Publication, n round.Number, wait time.Duration) (err error) {
	// Learn the placement while waiting, to save a round trip afterwards.
	if p.info == nil {
		p.info, err = c.Round(ctx, n)
		switch {
		case n == 0 && err == nil:
			n = p.info.Round
		case n == 0 && refusal.Is(err, refusal.NotPublished) && wait > 0:
			clock.Sleep(ctx, min(wait, refusal.From(err).RetryAfter()))
			return err
		case n == 0 || refusal.Is(err, refusal.Unavailable):
			return err
		}
	}
	return c.Any(ctx, func(conn *api.Conn) error {
		if p.Signed, err = conn.Manifest(ctx, n, wait); err == nil {
			p.Manifest, err = p.Signed.Verify(c.credentials, n)
		}
		return err
	})
}

// shardBuffers is shared by all clusters, for the sake of load generators.
var shardBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Download reads one part of every shard, and gives each to use once its hash
// matches the manifest. use is called concurrently and must not keep data.
func (c *Cluster) Download(ctx context.Context, p *Publication, part api.Part, use func(shard int, data []byte) error) error {
	return c.onShards(ctx, p, func(ctx context.Context, t *tour, at stop) error {
		buf := shardBuffers.Get().(*[]byte)
		defer shardBuffers.Put(buf)
		data, err := t.read(ctx, p.Manifest, at, part, *buf)
		if err != nil {
			return err
		}
		*buf = data
		return use(at.shard, data)
	})
}

func (c *Cluster) onShards(ctx context.Context, p *Publication, visit func(context.Context, *tour, stop) error) (err error) {
	defer c.Rest()
	t := &tour{Cluster: c, refresh: func(ctx context.Context) (*api.RoundInfo, error) { return c.Round(ctx, p.Manifest.Round) }}
	info := p.info
	if info == nil {
		if info, err = t.refresh(ctx); err != nil {
			return err
		}
	}
	if len(info.Placement) != len(p.Manifest.Shards) {
		return refusal.New(refusal.VerificationFailed, "the placement and the manifest of round %d disagree; tell the operator", p.Manifest.Round)
	}
	t.info.Store(info)
	return t.run(ctx, allShards(len(info.Placement)), window{usualWindow, usualWindow}, func(ctx context.Context, at stop) error { return visit(ctx, t, at) })
}

// read returns one file of a shard, from the first replica whose copy is right.
func (t *tour) read(ctx context.Context, m *round.Manifest, at stop, part api.Part, buf []byte) (data []byte, err error) {
	want := m.Shards[at.shard].Aggregate
	if part == api.Sum {
		want = m.Shards[at.shard].Sum
	}
	damaged := 0
	err = t.onReplica(ctx, at, func(conn *api.Conn) error {
		if data, err = conn.Shard(ctx, m.Round, at.shard, part, buf); err != nil || round.HashOf(data) == want {
			return err
		}
		if damaged++; damaged < maxDamaged {
			return refusal.New(refusal.Unavailable, "%s sent a damaged shard", conn.URL())
		}
		return refusal.New(refusal.VerificationFailed, "shard %d of round %d does not match the manifest's hash; tell the operator", at.shard, m.Round)
	})
	return data, err
}

// Audit checks, without any key, that a round's sum is the weighted sum of its
// receipts, and that the banks' aggregate is that sum shrunk. It needs an
// operator's kit.
func (c *Cluster) Audit(ctx context.Context, p *Publication) error {
	params, err := residue.New(p.Manifest.Key.Residue)
	if err == nil {
		err = p.Manifest.CheckFingerprints(params)
	}
	if err != nil {
		return refusal.New(refusal.VerificationFailed, "%v; do not use this round", err)
	}
	return c.onShards(ctx, p, func(ctx context.Context, t *tour, at stop) error {
		sum, err := t.read(ctx, p.Manifest, at, api.Sum, nil)
		if err != nil {
			return err
		}
		aggregate, err := t.read(ctx, p.Manifest, at, api.Aggregate, nil)
		if err != nil {
			return err
		}
		return p.Manifest.AuditShard(params, at.shard, sum, aggregate)
	})
}
