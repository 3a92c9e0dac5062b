package client

// This file is the way of a round's values, from the download to the caller.

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/receive"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/bank/scratch"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Close frees what [Aggregate.Source] reads from. It is needed only with [Options.Streamed].
func (a *Aggregate) Close() error {
	if a != nil && a.settle != nil {
		a.settle(false)
	}
	if a == nil || a.vector == nil {
		return nil
	}
	return a.vector.Close()
}

// download returns the result of a round that the bank has accepted, once every shard of it has passed.
func (b *Bank) download(ctx context.Context, p *remote.Publication, key *ckks.Key) (_ *Aggregate, err error) {
	m, plan := p.Manifest, key.Plan()
	if plan.Differences {
		return b.fetchBase(ctx, p, key)
	}
	var vector model.Vector[float32]
	a := &Aggregate{Manifest: manifestOf(m, p.Encoded)}
	if err := cmp.Or(checkOneStart(a.Manifest), checkOneMeaning(m)); err != nil && !plan.Summed && !b.takesBlend {
		return nil, err
	}
	switch {
	case plan.Summed:
		if err := m.CheckOneQuestion(); err != nil {
			return nil, mixedQuestions{err, a.Manifest}
		}
		a.Totals = model.NewVector[int64](plan.Parameters)
		a.Manifest.Missing, err = b.cluster.Missing(ctx, p)
	case b.isStreamed:
		vector, err = scratch.New(string(b.state), plan.Parameters)
	default:
		a.Values = model.NewVector[float32](plan.Parameters)
		vector = model.Slice[float32](a.Values)
	}
	if err != nil {
		return nil, err
	}
	a.vector = vector
	a.Bytes, err = b.receive(ctx, p, key, receive.Places{Sink: vector, Totals: a.Totals, Settle: &a.settle})
	if err == nil && !plan.Summed {
		a.Source = vector
		err = b.layoutIn(m.Round).RemoveImpossibleNoise(vector, plan.ErrorBound, plan.HalfError)
	}
	if err != nil {
		_ = a.Close()
		return nil, err
	}
	return a, nil
}

// receive decrypts a round into some places, and returns the size of the download.
// If it fails, nobody may see what is in them.
func (b *Bank) receive(ctx context.Context, p *remote.Publication, key *ckks.Key, to receive.Places) (int64, error) {
	m := p.Manifest
	to.Shelf, to.LateSums = receive.ShelfFolder(string(b.state)), b.cluster.LateSums(ctx, m.Round)
	if !*b.choices.get().WholeDownloads {
		to.LastAverage = b.lastAverage
	}
	receiver := newCountingReceiver(receive.New(key, m, to), key, m, b.progress)
	stopMending := b.mendMeanwhile(ctx, m.Round)
	err := b.cluster.Receive(ctx, p, receiver)
	stopMending()
	undecryptable := receiver.Finish(err == nil)
	if err != nil {
		return 0, b.complain(ctx, m.Round, record.Forged, err)
	}
	if undecryptable != nil {
		return receiver.bytes(), b.complain(ctx, m.Round, record.Undecryptable, undecryptable)
	}
	return receiver.bytes(), nil
}

// firstPartOf guesses what the download of round n will begin with.
func (b *Bank) firstPartOf(n round.Number) api.Part {
	if *b.choices.get().WholeDownloads || !receive.MayGuess(b.lastAverage, n) {
		return api.Aggregate
	}
	return api.Low
}

// countingReceiver reports the progress of a download, which grows if the low bits are not enough.
type countingReceiver struct {
	*receive.Receiver
	counter *progressCounter
	params  *residue.Params
	// hasManyMasks is set once a shard has come with a mask for each ciphertext, or with none.
	hasManyMasks *atomic.Bool
}

func newCountingReceiver(
	r *receive.Receiver, key *ckks.Key, m *record.Manifest, report func(done, total int64),
) countingReceiver {
	params := key.Params()
	first := int64(params.Ciphertexts()) * int64(r.FirstPart().BytesEach(params, m.LowBits))
	return countingReceiver{r, &progressCounter{total: first, report: report}, params, new(atomic.Bool)}
}

// bytes is the size of a download that has ended.
func (r countingReceiver) bytes() int64 {
	if r.hasManyMasks.Load() {
		return r.counter.total
	}
	return min(r.counter.total, r.params.WholeDownloadBytes())
}

func (r countingReceiver) Resume(part api.Part) []int {
	lacking, keptBytes := r.TakeKept(part)
	if keptBytes > 0 {
		r.counter.add(keptBytes)
	}
	return lacking
}

func (r countingReceiver) Take(part api.Part, shard int, data []byte) error {
	defer r.counter.add(len(data))
	if mask, _ := r.params.CutMask(data); mask == nil {
		r.hasManyMasks.Store(true)
	}
	return r.Receiver.Take(part, shard, data)
}

func (r countingReceiver) NeedsHighBits() bool {
	needsMore := r.Receiver.NeedsHighBits()
	if needsMore {
		r.counter.total = r.params.WholeAggregateBytes() // no shard is under way
	}
	return needsMore
}
