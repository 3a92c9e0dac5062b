package remote

import (
	"context"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// To answer a request costs a node as much as to send a small shard. So a bank in a crowd asks for a few at a time.
// Like an upload's, such a run is tried once, and after any failure the shards are asked for one by one.

// downloadRunBytes keeps requests short, since it is by their times that a stopped node is noticed.
const downloadRunBytes = 1 << 20

// runReader is a [Node] that can send runs.
type runReader interface {
	Shards(ctx context.Context, n round.Number, shards []int, part api.Part, buf []byte) ([]byte, error)
}

// partReader downloads one part of an aggregate.
type partReader struct {
	*transfer
	manifest  *record.Manifest
	part      api.Part
	bytesEach int
	use       func(shard int, data []byte) error
	// arrived has what came of each shard in a run that failed.
	arrived [][]byte
}

func (d *partReader) bytesOf(shards ...int) (bytes int) {
	for _, shard := range shards {
		bytes += d.manifest.Span(shard).Count * d.bytesEach
	}
	return bytes
}

// shardsInRun leaves each connection two requests, so that a quick node can take over from a slow one.
func (d *partReader) shardsInRun(shards int, w window) int {
	if d.part == api.Sum {
		return 1
	}
	largest := max(d.bytesOf(len(d.manifest.Shards)-1), 1)
	return min((downloadRunBytes+largest/2)/largest, shards/(2*w.size), record.MaxRunPieces)
}

func (d *partReader) request(ctx context.Context, r shardRequest) (err error) {
	buf := shardBuffers.Get().(*[]byte)
	defer shardBuffers.Put(buf)
	if r.run != nil {
		*buf = slices.Grow((*buf)[:0], d.bytesOf(r.run...))
		return d.requestRun(ctx, r, *buf)
	}
	*buf = slices.Grow((*buf)[:0], d.bytesOf(r.shard))
	data := append(*buf, d.arrived[r.shard]...)
	if len(data) < d.bytesOf(r.shard) {
		data, err = d.read(ctx, d.manifest, r, d.part, data)
	}
	if err != nil {
		return err
	}
	return d.use(r.shard, data)
}

func (d *partReader) requestRun(ctx context.Context, r shardRequest, buf []byte) error {
	tried := false
	// The hashes say what has come. Whatever else has happened, the requests for single shards meet it again.
	_ = d.onReplica(ctx, r, func(ctx context.Context, node Node) (err error) {
		reader, canRead := node.(runReader)
		if tried || !canRead {
			return refusal.New(refusal.BadRequest, "a run is not asked for twice")
		}
		tried = true
		buf, err = reader.Shards(ctx, d.manifest.Round, r.run, d.part, buf)
		return err
	})
	files, isWhole := make([][]byte, len(r.run)), true
	for i, shard := range r.run {
		n := min(d.bytesOf(shard), len(buf))
		files[i], buf = buf[:n], buf[n:]
		if n < d.bytesOf(shard) {
			isWhole = false
		} else if round.HashOf(files[i]) != d.part.HashIn(d.manifest.Shards[shard]) {
			files[i], isWhole = nil, false
		}
	}
	for i, shard := range r.run {
		if !isWhole {
			d.arrived[shard] = slices.Clone(files[i])
		} else if err := d.use(shard, files[i]); err != nil {
			return err
		}
	}
	if !isWhole {
		return errSendSingly
	}
	return nil
}
