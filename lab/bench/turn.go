package bench

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// forever is a wait that only a context ends.
const forever = math.MaxInt64 / 2

// A bank is what a synthetic bank keeps from one round to the next.
type bank struct {
	index  int
	name   round.Bank
	limit  uint64 // its cap
	weight uint64 // in this round
	kit    *kit.Kit
	// first is its update. second is another, for banks that encrypt twice.
	first, second *sealed
}

// A stopwatch counts from a round's opening.
type stopwatch struct{ opened time.Time }

// stopwatchFrom takes a time from another machine, and counts from it steadily.
func stopwatchFrom(opened time.Time) stopwatch {
	now := time.Now()
	return stopwatch{now.Add(opened.Sub(now))}
}

// elapsed is never 0, which records keep for "never".
func (c stopwatch) elapsed() time.Duration { return max(time.Since(c.opened), 1) }
func (c stopwatch) seconds() float64       { return c.elapsed().Seconds() }

func (c stopwatch) sleepUntil(ctx context.Context, at time.Duration) error {
	clock.Sleep(ctx, at-c.elapsed())
	return ctx.Err()
}

// A turn is one bank's play in one round.
type turn struct {
	*bank
	*stage
	part     workload.Part
	cluster  *remote.Cluster
	up, down link

	upBytes, downBytes, ackedBytes atomic.Int64
	firstByte, lastByte            atomic.Int64 // on the stopwatch

	mu     sync.Mutex
	record BankRecord
}

func newTurn(b *bank, s *stage, part workload.Part) *turn {
	t := &turn{
		bank: b, stage: s, part: part,
		up: link{bytesPerSecond: part.Up}, down: link{bytesPerSecond: part.Down},
		record: BankRecord{Bank: b.index, Refusals: map[refusal.Code]int{}},
	}
	t.cluster = remote.New(b.kit, t.wrap)
	if part.DeclareLink {
		t.cluster.UplinkMBS = part.Up / workload.MB
	}
	return t
}

// play returns when the bank has had all its answers and holds the result.
//
// A bank starts to wait for the result when its upload ends, or at the planned
// close if that comes first: fetching does not depend on submitting.
func (t *turn) play(ctx context.Context) {
	uploading, uploaded := context.WithCancel(ctx)
	var reader sync.WaitGroup
	reader.Go(func() {
		t.stopwatch.sleepUntil(uploading, t.deadline)
		t.read(ctx)
	})
	if t.part.Behaviour == workload.Flood {
		t.lingering.Go(t.flood)
	}
	if t.part.Behaviour == workload.Poll {
		t.lingering.Go(t.poll)
	}
	if t.stopwatch.sleepUntil(ctx, t.part.Start) == nil {
		t.upload(ctx)
	}
	t.uploading.Add(-1)
	uploaded()
	reader.Wait()
}

// upload holds back only ordinary banks: the others may keep a place for the whole round.
func (t *turn) upload(ctx context.Context) {
	if t.part.Behaviour == workload.Ordinary {
		if t.takePlace(ctx, t.transfers) != nil {
			return
		}
		defer t.transfers.Release(1)
	}
	t.behave(ctx)
}

func (t *turn) takePlace(ctx context.Context, places *semaphore.Weighted) error {
	if places.TryAcquire(1) {
		return nil
	}
	t.shortOfFiles.Store(true)
	t.cluster.CloseIdle()
	return places.Acquire(ctx, 1)
}

// finish returns the turn's record, once nothing of it runs any more.
func (t *turn) finish() BankRecord {
	t.cluster.CloseIdle()
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.record
	r.UpBytes, r.DownBytes, r.AckedBytes = t.upBytes.Load(), t.downBytes.Load(), t.ackedBytes.Load()
	r.FirstByteAt, r.LastByteAt = time.Duration(t.firstByte.Load()).Seconds(), time.Duration(t.lastByte.Load()).Seconds()
	return r
}

func (t *turn) note(change func(*BankRecord)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change(&t.record)
}

func (t *turn) sending(n int, isPiece bool) {
	t.upBytes.Add(int64(n))
	if isPiece {
		t.tally.sent.Add(int64(n))
		if t.firstByte.Load() == 0 {
			t.firstByte.CompareAndSwap(0, int64(t.stopwatch.elapsed()))
		}
	}
}

// attempt records what came of ask, and which answers would be right.
func (t *turn) attempt(what string, ask func() error, want ...refusal.Code) error {
	a := Attempt{What: what, BegunAt: t.stopwatch.seconds(), Answer: accepted, Want: want}
	err := ask()
	a.EndedAt = t.stopwatch.seconds()
	if errors.Is(err, errCut) {
		return err
	}
	if err != nil {
		if a.Answer = refusal.From(err).Code; a.Answer == refusal.Unavailable {
			a.Answer = unanswered
		}
		if !slices.Contains(want, a.Answer) {
			a.Detail = err.Error()
		}
	}
	t.note(func(r *BankRecord) { r.Attempts = append(r.Attempts, a) })
	return err
}

func (t *turn) uploadOf(s *sealed) remote.Upload {
	return remote.Upload{
		Round: t.number, Key: s.key, Nonce: s.id, Weight: t.weight, Source: s,
		Progress: func(bytes int) {
			t.ackedBytes.Add(int64(bytes))
			t.tally.acked.Add(int64(bytes))
		},
	}
}

// send is the real client's upload. It keeps any receipt that comes of it.
func (t *turn) send(ctx context.Context, u remote.Upload) error {
	receipt, err := t.cluster.Send(ctx, u)
	if err == nil {
		t.keep(receipt, u.Source.(*sealed))
	}
	return err
}

func (t *turn) keep(receipt *api.Receipt, s *sealed) {
	held := Held{Entry: receipt.Entry, At: t.stopwatch.seconds(), Version: s.version, Sent: s.fingerprint(round.Span{Count: len(s.fingerprints)})}
	t.note(func(r *BankRecord) {
		if len(r.Receipts) == 0 {
			t.tally.receipts.Add(1)
		}
		if !slices.ContainsFunc(r.Receipts, func(h Held) bool { return h.Entry == held.Entry }) {
			r.Receipts = append(r.Receipts, held)
		}
	})
}

// submit is an honest upload, which only the close may turn away.
func (t *turn) submit(ctx context.Context, u remote.Upload) error {
	return t.attempt("upload", func() error { return t.send(ctx, u) }, accepted, refusal.RoundClosed)
}

// read is the real client's wait for the result, and its download.
func (t *turn) read(ctx context.Context) {
	p, err := t.await(ctx)
	if err == nil {
		at := t.stopwatch.seconds()
		hash := t.result.announce(p)
		params := t.key.Params()
		t.tally.shardBytes.Store(int64((params.Ciphertexts()/len(p.Manifest.Shards) + 1) * params.ShrunkBytes()))
		t.sawPublished(t.number)
		t.note(func(r *BankRecord) { r.ManifestAt, r.Manifest = at, hash })
		err = t.download(ctx, p)
	}
	t.note(func(r *BankRecord) {
		if err != nil {
			r.ReadProblem = err.Error()
		} else {
			r.DoneAt = t.stopwatch.seconds()
		}
	})
}

func (t *turn) await(ctx context.Context) (*remote.Publication, error) {
	if err := t.takePlace(ctx, t.waits); err != nil {
		return nil, err
	}
	defer t.waits.Release(1)
	return t.cluster.Await(ctx, t.number, forever)
}

func (t *turn) download(ctx context.Context, p *remote.Publication) error {
	if err := t.takePlace(ctx, t.transfers); err != nil {
		return err
	}
	defer t.transfers.Release(1)
	return t.cluster.Download(ctx, p, api.Aggregate, func(shard int, data []byte) error {
		if !t.result.matches(shard, data) {
			t.note(func(r *BankRecord) { r.Differs = true })
		}
		return nil
	})
}
