package campaign

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/history"
)

// recorder keeps the events, and writes each as it ends, so that a campaign
// which is killed still leaves its record.
type recorder struct {
	began time.Time

	mu     sync.Mutex
	out    *json.Encoder
	err    error
	events []history.Event
	seen   map[round.Hash]bool // the manifests whose contents are recorded
}

func newRecorder(out io.Writer) *recorder {
	return &recorder{began: time.Now(), out: json.NewEncoder(out), seen: map[round.Hash]bool{}}
}

func (r *recorder) now() time.Duration { return time.Since(r.began) }

// add records an event that ends now.
func (r *recorder) add(e history.Event) {
	e.End = r.now()
	r.mu.Lock()
	defer r.mu.Unlock()
	if e.Contents != nil {
		if r.seen[e.Hash] {
			e.Contents = nil
		}
		r.seen[e.Hash] = true
	}
	r.events = append(r.events, e)
	if r.err == nil {
		r.err = r.out.Encode(e)
	}
}

// call makes one call within a time limit, and records it. f fills in the answer.
func (r *recorder) call(ctx context.Context, limit time.Duration, e history.Event, f func(context.Context, *history.Event) error) history.Event {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	e.Start, e.Outcome = r.now(), history.OK
	if err := f(ctx, &e); err != nil {
		e.Outcome, e.Note = history.Unknown, err.Error()
		if refused, ok := errors.AsType[*refusal.Error](err); ok && !refusal.Is(err, refusal.Unavailable, refusal.Overloaded) {
			e.Outcome = refused.Code
		}
		if e.Outcome == refusal.NotPublished {
			e.Note = "" // most of a record, and always the same
		}
	}
	r.add(e)
	return e
}

// persist repeats a call until it has an answer that will not change.
func (r *recorder) persist(ctx context.Context, e history.Event, f func(context.Context, *history.Event) error) history.Event {
	for {
		answered := r.call(ctx, callLimit, e, f)
		if !answered.Outcome.Kind().Retry || answered.Outcome == history.OK || !clock.Sleep(ctx, retryPause) {
			return answered
		}
	}
}

func noteManifest(e *history.Event, m *round.Manifest, bytes []byte) {
	e.Round, e.Hash = m.Round, round.HashOf(bytes)
	e.Contents = &history.Contents{Key: m.Key.ID, TotalWeight: m.TotalWeight, Previous: m.Previous, PreviousManifest: m.PreviousManifest}
	for _, entry := range m.Banks {
		e.Contents.Banks = append(e.Contents.Banks, *updateOf(entry))
	}
	for _, shard := range m.Shards {
		e.Contents.Shards = append(e.Contents.Shards, shard.Aggregate)
	}
}

func updateOf(e round.Entry) *history.Update {
	return &history.Update{Bank: e.Bank, Weight: e.Weight, Fingerprint: e.Fingerprint}
}
