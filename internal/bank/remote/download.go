package remote

import (
	"context"
	"sync"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// shardBuffers is shared by all clusters, for the sake of load generators.
var shardBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Download reads one part of every shard, and gives each to use once its hash
// matches the manifest. use is called concurrently and must not keep data.
func (c *Cluster) Download(
	ctx context.Context, p *Publication, part api.Part, use func(shard int, data []byte) error,
) error {
	defer c.rest(0)
	t, err := c.newDownload(ctx, p)
	if err != nil {
		return err
	}
	return t.readAll(ctx, p.Manifest, part, t.allShards(), use)
}

// DownloadTogether is Download for several parts. It gives use all of them for one shard, in the same order.
func (c *Cluster) DownloadTogether(
	ctx context.Context, p *Publication, parts []api.Part, use func(shard int, data [][]byte) error,
) error {
	defer c.rest(0)
	t, err := c.newDownload(ctx, p)
	if err != nil {
		return err
	}
	return t.run(ctx, t.allShards(), t.downloadWindow(), func(ctx context.Context, r shardRequest) (err error) {
		data := make([][]byte, len(parts))
		for i, part := range parts {
			data[i], err = t.read(ctx, p.Manifest, r, part, nil)
			if err != nil {
				return err
			}
		}
		return use(r.shard, data)
	})
}

// A Receiver takes the parts of an aggregate.
type Receiver interface {
	// FirstPart is the whole aggregate, or its low bits.
	FirstPart() api.Part
	// Take is given each shard once its hash matches the manifest. It is called concurrently,
	// must not keep data, and must not wait for anything that depends on the values.
	Take(part api.Part, shard int, data []byte) error
	// NeedsHighBits is called once the receiver has the low bits of every shard.
	NeedsHighBits() bool
}

// A Resumer is a Receiver that may have some shards from a download that was cut short.
type Resumer interface {
	// Resume returns the shards of which it lacks a part.
	Resume(part api.Part) []int
}

// Receive downloads as much of an aggregate as a receiver needs. It asks for the high bits of every
// shard or of none, and only after all the low bits, so that nodes learn nothing but that one bit.
func (c *Cluster) Receive(ctx context.Context, p *Publication, r Receiver) error {
	defer c.rest(0)
	t, err := c.newDownload(ctx, p)
	if err != nil {
		return err
	}
	read := func(part api.Part) error {
		t.keepsConnections = part == api.Low
		shards := t.allShards()
		if resumer, canResume := r.(Resumer); canResume {
			shards = resumer.Resume(part)
		}
		if len(shards) == 0 {
			return nil
		}
		if data := t.readShort(ctx, p, part); data != nil {
			return r.Take(part, 0, data)
		}
		take := func(shard int, data []byte) error { return r.Take(part, shard, data) }
		return t.readAll(ctx, p.Manifest, part, shards, take)
	}
	first := r.FirstPart()
	if err := read(first); err != nil || first != api.Low || !r.NeedsHighBits() {
		return err
	}
	t.pace.restart()
	return read(api.High)
}

func (c *Cluster) newDownload(ctx context.Context, p *Publication) (_ *transfer, err error) {
	fetchInfo := func(ctx context.Context) (*api.RoundInfo, error) {
		n := p.Manifest.Round
		call := func(ctx context.Context, node Node) (*api.RoundInfo, error) {
			info, err := node.Round(ctx, n)
			return info, doubt(err, refusal.NotPublished)
		}
		return c.roundInfo(ctx, n, answerWithin, call)
	}
	info := p.info
	if info == nil {
		info, err = fetchInfo(ctx)
		if err != nil {
			return nil, err
		}
	}
	if len(info.PieceReplicas) != len(p.Manifest.Shards) {
		return nil, refusal.New(refusal.VerificationFailed,
			"the placement and the manifest of round %d disagree; tell the operator", p.Manifest.Round)
	}
	t := c.newTransfer(info, fetchInfo)
	t.isDownload = true
	if c.Detail == record.Short {
		t.pace.lateness = lateDownload // an audit's requests differ in size, and nobody waits for it
	}
	return t, nil
}

func (t *transfer) readAll(
	ctx context.Context, m *record.Manifest, part api.Part, shards []int, use func(shard int, data []byte) error,
) error {
	params, err := residue.New(m.Key.Residue)
	if err != nil {
		return refusal.New(refusal.VerificationFailed, "%v; do not use this round", err)
	}
	d := &partReader{
		transfer: t, manifest: m, part: part, bytesEach: part.BytesEach(params, m.LowBits), use: use,
		arrived: make([][]byte, len(m.Shards)),
	}
	w := t.downloadWindow()
	t.longestRun = d.shardsInRun(len(shards), w)
	return t.run(ctx, shards, w, d.request)
}

// downloadWindow is how many shards a bank asks for at a time. A few banks need many requests to fill their links.
// In a crowd the nodes are the limit, so a second connection to a node would gain nothing and cost a handshake.
func (t *transfer) downloadWindow() window {
	const enoughToFillANode = 128
	info := t.info.Load()
	nodes := max(len(info.Nodes), round.Replicas)
	least := nodes
	// Half of the nodes have every shard between them. If those are many, a bank that is near needs no others.
	if nodes >= usualWindow && !t.isFar() {
		least = (nodes + 1) / 2
	}
	size := min(max(enoughToFillANode*nodes/max(info.Banks, 1), least), usualWindow)
	size = min(forDistance(size, t.nodes.roundTrip()), api.MaxDownloadsAtOnce)
	return window{size, size}
}

// read returns one file of a shard, from the first replica whose copy is right. If it has to leave
// a replica, it asks the next only for the bytes that have not arrived.
func (t *transfer) read(
	ctx context.Context, m *record.Manifest, r shardRequest, part api.Part, buf []byte,
) ([]byte, error) {
	want := part.HashIn(m.Shards[r.shard])
	damaged := 0
	data := buf
	err := t.onReplica(ctx, r, func(ctx context.Context, node Node) (err error) {
		// A wrong file counts against a replica only once that has sent all of it.
		for isJoined := true; isJoined; data = buf {
			isJoined = len(data) > 0
			data, err = node.Shard(ctx, m.Round, r.shard, part, data)
			if err != nil || round.HashOf(data) == want {
				// If the round is truly gone, that is said again when the placement is asked for.
				return doubt(err, refusal.Expired, refusal.NotPublished, refusal.Abandoned)
			}
		}
		damaged++
		if damaged < maxDamaged {
			return refusal.New(refusal.Unavailable, "a replica sent a damaged copy of shard %d", r.shard)
		}
		return refusal.New(refusal.VerificationFailed,
			"shard %d of round %d does not match the manifest's hash; tell the operator", r.shard, m.Round)
	})
	return data, err
}
