package actor

// Besides sending an update and reading the result, package client makes the calls in this file. A load test that
// left them out would report less work and shorter waits than real banks have. TestBanksMakeTheCallsOfRealOnes
// compares the two. The one difference is that these banks give nothing back that the cluster has lost.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/lab/history"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// While a real bank waits, it asks this often whether the key holders need their shares.
const sharesEvery = 30 * time.Second

// An outbox has the rounds whose ciphertext a real bank would still have on its disk.
type outbox struct {
	mu     sync.Mutex
	rounds []round.Number
}

func (o *outbox) add(n round.Number) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.rounds = append(o.rounds, n)
}

func (o *outbox) drop(n round.Number) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.rounds = slices.DeleteFunc(o.rounds, func(kept round.Number) bool { return kept == n })
}

func (o *outbox) list() []round.Number {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Clone(o.rounds)
}

// BehaveInFull is Behave with every call that a real bank makes before its upload and after its receipt.
func (t *Turn) BehaveInFull(ctx context.Context) {
	if t.Part.Behaviour == workload.Absent {
		return
	}
	t.prepare(ctx)
	t.note(func(traffic *Traffic) { traffic.Prepared = t.Now() })
	t.outbox.add(t.Number)
	t.isFull.Store(true)
	t.Behave(ctx)
}

// prepare asks for the round's key and, with key holders, for the manifest that the shares are signed with.
// These banks know both already, so only the calls' cost matters, and not their answers.
func (t *Turn) prepare(ctx context.Context) {
	_, _ = t.Cluster.BaseKeyOf(ctx, t.Number, t.Kit.Edition(), func(*mail.Bundle) {})
	if t.Key.Holders() == nil {
		return
	}
	info, err := t.Cluster.Begin(ctx, t.Number, api.Begin{Key: t.Key.ID(), Weight: t.First.Weight})
	if err == nil && info.Previous != 0 {
		soon, cancel := context.WithTimeout(ctx, timing.LedgerRequest)
		defer cancel()
		_, _ = t.Cluster.Manifest(soon, info.Previous, record.Bare, 0)
	}
}

// settle has a second node confirm the turn's first receipt, and then tidies the rounds before.
// Only then does a real submit return. It reports whether the entry was struck out, so that the bank must enter again.
func (t *Turn) settle(ctx context.Context) (isStruck bool) {
	receipt := t.signed.Load()
	if receipt == nil || !t.isFull.CompareAndSwap(true, false) {
		return false
	}
	confirming, stop := context.WithCancel(ctx)
	defer stop()
	outcome := t.Persist(confirming, history.Event{Op: history.Confirm, Round: t.Number, Bank: t.Name},
		func(ctx context.Context, e *history.Event) error {
			_, err := t.Cluster.ConfirmAndMend(ctx, receipt, t.resend)
			if isStruck = errors.Is(err, remote.ErrStruck); isStruck {
				e.What = history.Struck
				stop()
			}
			return err
		})
	if isStruck {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.receipt = nil
		t.signed.Store(nil)
		t.isFull.Store(true)
		t.Receipts.Add(-1)
	}
	if outcome == history.OK {
		t.note(func(traffic *Traffic) { traffic.Confirmed = t.Now() })
		t.tidy(ctx, t.Number-1)
		t.note(func(traffic *Traffic) { traffic.Submitted = t.Now() })
	}
	return isStruck
}

// tidy asks about each round in the outbox up to the given one, and drops those that are over.
func (t *Turn) tidy(ctx context.Context, upTo round.Number) {
	var asking sync.WaitGroup
	for _, n := range t.outbox.list() {
		asking.Go(func() {
			if n <= upTo && t.Cluster.NeedOfEarlier(ctx, n).IsOver {
				t.outbox.drop(n)
			}
		})
	}
	asking.Wait()
}

// tidyAfter is what a real fetch does last.
func (t *Turn) tidyAfter(ctx context.Context, p *remote.Publication) {
	if _, isIn := p.Manifest.Entry(t.Name); !isIn {
		t.outbox.drop(t.Number)
	}
	if p.HasRetired() {
		t.tidy(ctx, t.Number)
	} else {
		t.tidy(ctx, t.Number-1)
	}
}

// askMeanwhile asks what the cluster needs of the round's update after each pause, until stop returns.
func (t *Turn) askMeanwhile(ctx context.Context, pause, limit time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	asking.Go(func() {
		for clock.Sleep(ctx, pause) {
			t.Cluster.NeedOfUpdate(ctx, t.Number, limit)
		}
	})
	return func() { cancel(); asking.Wait() }
}
