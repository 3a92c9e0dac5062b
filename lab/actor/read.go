package actor

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/receive"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/lab/history"
)

// A Result is the first copy of a round's manifest and shards that any of a
// process's banks got. The other banks' copies are only compared with it.
type Result struct {
	once     sync.Once
	hash     round.Hash
	Manifest *record.Manifest
	shards   []keptShard
	// Memory is the folder in which the process's banks share their last average.
	Memory string
	// receiver restores and decrypts once for all of them, since identical downloads give identical results.
	receiver *receive.Receiver
	received model.Slice[float32]
	restored sync.Once
	missed   bool
	// FirstBytes is the size of what the banks download first, and ShardBytes is at least the size
	// of any one shard of that. Both are 0 until the round has published.
	FirstBytes, ShardBytes atomic.Int64
}

// keptShard has the first copy of each part of a shard.
type keptShard struct{ whole, low, high keptPart }

type keptPart struct {
	once  sync.Once
	bytes []byte
}

func (s *keptShard) part(part api.Part) *keptPart {
	switch part {
	case api.Low:
		return &s.low
	case api.High:
		return &s.high
	}
	return &s.whole
}

// Await is the real client's wait for the round's manifest. It returns nil if
// the bank gets none.
func (t *Turn) Await(ctx context.Context) (p *remote.Publication) {
	if t.Key.Holders() != nil && t.First != nil {
		defer t.askMeanwhile(ctx, sharesEvery, timing.QueueWait)()
	}
	t.Call(ctx, 0, history.Event{Op: history.Manifest, Round: t.Number, Bank: t.Name},
		func(ctx context.Context, e *history.Event) (err error) {
			p, err = t.Cluster.AwaitAndMend(ctx, t.Number, Forever, t.firstPart(), t.resend)
			if err == nil {
				e.Hash = t.Result.takeManifest(p, t.Key)
			}
			return err
		})
	return p
}

// firstPart is as a real bank guesses it. A result that came with the manifest would leave no download for a fault to meet.
func (t *Turn) firstPart() api.Part {
	switch {
	case t.HoldBack.isWanted():
		return ""
	case t.fetched+1 == t.Number && receive.MayGuess(t.Result.Memory, t.Number):
		return api.Low
	}
	return api.Aggregate
}

// KeepMending offers the pieces that a published round has lost, until ctx ends.
// A real bank does that while its download is held up, and at its next call.
// This one does so only while isAllowed says so.
func (t *Turn) KeepMending(ctx context.Context, isAllowed func() bool) {
	defer t.Cluster.CloseIdle()
	for clock.Sleep(ctx, remote.LookAtDownloadEvery) {
		if !isAllowed() {
			continue
		}
		if need := t.Cluster.NeedOfUpdate(ctx, t.Number, timing.LedgerRequest); need.IsLacking() {
			t.resend(ctx, need)
		}
	}
}

// resend sends some lost pieces of the update that has the bank's receipt.
func (t *Turn) resend(ctx context.Context, need remote.Need) {
	for _, u := range []*Update{t.First, t.Second} {
		if receipt := t.Receipt(); u != nil && receipt != nil && *receipt == u.Update {
			upload := t.Upload(u)
			upload.Progress = nil                 // these bytes were acked once already
			_ = t.Cluster.Mend(ctx, upload, need) // the replicas will ask again
		}
	}
}

func (r *Result) takeManifest(p *remote.Publication, key *ckks.Key) round.Hash {
	r.once.Do(func() {
		r.hash, r.Manifest = p.Manifest.Hash(), p.Manifest
		r.shards = make([]keptShard, len(p.Manifest.Shards))
		first := api.Aggregate
		if r.Memory != "" && p.Manifest.LowBits > 0 {
			r.received = model.NewVector[float32](key.Plan().Parameters)
			r.receiver = receive.New(key, p.Manifest, receive.Places{Sink: r.received, LastAverage: r.Memory})
			r.receiver.Whole = func(shard int, data []byte) {
				_ = r.takeShard(api.Aggregate, shard, data) // Aggregate records the hash of whichever came first
			}
			first = r.receiver.FirstPart()
		}
		each := int64(first.BytesEach(key.Params(), p.Manifest.LowBits))
		r.ShardBytes.Store(int64(key.Params().Ciphertexts()/len(r.shards)+1) * each)
		r.FirstBytes.Store(int64(key.Params().Ciphertexts()) * each)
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
	t.Call(ctx, 0, history.Event{Op: history.Download, Round: t.Number, Bank: t.Name},
		func(ctx context.Context, _ *history.Event) error {
			stop := t.Cluster.WhileDownloadIsHeldUp(ctx, func(ctx context.Context) {
				t.Cluster.NeedOfUpdate(ctx, t.Number, timing.LedgerRequest)
			})
			err := t.Cluster.Receive(ctx, p, reader{t, t.fetched == p.Manifest.Previous})
			stop()
			if err == nil {
				t.fetched = t.Number
				t.tidyAfter(ctx, p)
			}
			return err
		})
}

// A reader is one bank's side of a Result. The real receiver decides what it downloads, and restores the
// low bits while the clock runs, since only that shows whether the bank needs the high bits too.
type reader struct {
	*Turn
	hasLastAverage bool
}

func (r reader) FirstPart() api.Part {
	if r.Result.receiver == nil || !r.hasLastAverage {
		return api.Aggregate
	}
	return r.Result.receiver.FirstPart()
}

func (r reader) Take(part api.Part, shard int, data []byte) error {
	needed := len(data)
	if mask, bodies := r.Key.Params().CutMask(data); mask != nil {
		if needed = len(bodies) * len(bodies[0]); shard == 0 {
			needed += len(mask)
		}
	}
	r.note(func(traffic *Traffic) { traffic.AggregateBytes += int64(needed) })
	return r.Result.takeShard(part, shard, data)
}

func (r reader) NeedsHighBits() bool {
	result := &r.Result
	result.restored.Do(func() { result.missed = result.receiver.NeedsHighBits() })
	return result.missed
}

// takeShard refuses a copy that differs from the first.
func (r *Result) takeShard(part api.Part, shard int, data []byte) (err error) {
	if shard < len(r.shards) {
		first := r.shards[shard].part(part)
		first.once.Do(func() {
			first.bytes = bytes.Clone(data)
			if part == api.Low {
				err = r.receiver.Take(part, shard, data)
			}
		})
		if bytes.Equal(first.bytes, data) {
			return err
		}
	}
	return refusal.New(refusal.VerificationFailed, "shard %d is not what another bank read", shard)
}

// Finish does what was left until the clock had stopped, and keeps the average for the next round.
// It returns the values that the banks' receiver got, or nil if the round has no low bits.
func (r *Result) Finish() ([]float32, error) {
	if r.receiver == nil {
		return nil, nil
	}
	part, isComplete := r.receiver.FirstPart(), true
	if part == api.Low && r.missed {
		part = api.High
	}
	var failures error
	for shard := range r.shards {
		data := r.shards[shard].part(part).bytes
		if data == nil {
			isComplete = false
		} else if part != api.Low {
			failures = errors.Join(failures, r.receiver.Take(part, shard, data))
		}
	}
	if err := errors.Join(failures, r.receiver.Finish(isComplete)); err != nil || !isComplete {
		return nil, err
	}
	return r.received, nil
}

// Aggregate returns the bytes that the banks read, or nil if they lack any shard.
// It records each shard's hash, for the checks to compare with the manifest's.
func (r *Round) Aggregate() (aggregate []byte) {
	for i := range r.Result.shards {
		data := r.Result.shards[i].whole.bytes
		if data == nil {
			return nil
		}
		r.Add(history.Event{
			Op: history.Shard, Start: r.Now(), Outcome: history.OK, Round: r.Number, Shard: i, Hash: round.HashOf(data),
		})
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
func (b *Bank) AskLatest(
	ctx context.Context, r *Recorder, limit time.Duration, node string,
) (latest round.Number, outcome history.Outcome) {
	outcome = r.Call(ctx, limit,
		history.Event{Op: history.Latest, Nodes: []string{node}}, func(ctx context.Context, e *history.Event) error {
			info, err := b.Cluster.Conn(round.NodeName(node)).Round(ctx, 0)
			if err == nil {
				e.Round, latest = info.Round, info.Round
			}
			return err
		})
	return latest, outcome
}

// AskManifest asks one node for a manifest, and verifies it.
func (b *Bank) AskManifest(
	ctx context.Context, r *Recorder, limit time.Duration, node string, n round.Number,
) history.Outcome {
	return r.Call(ctx, limit, history.Event{Op: history.Manifest, Round: n, Nodes: []string{node}},
		func(ctx context.Context, e *history.Event) error {
			encoded, err := b.Cluster.Conn(round.NodeName(node)).Manifest(ctx, n, record.Short, 0)
			if err != nil {
				return err
			}
			m, err := record.ParseManifest(encoded)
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

// ManifestHash returns the hash of a published round's manifest, or zero for round 0.
func ManifestHash(ctx context.Context, c *remote.Cluster, n round.Number) (round.Hash, error) {
	if n == 0 {
		return round.Hash{}, nil
	}
	m, err := c.Manifest(ctx, n, record.Bare, 0)
	if err != nil {
		return round.Hash{}, err
	}
	return m.Hash(), nil
}
