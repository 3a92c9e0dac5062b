package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// errCut ends an upload that the bank itself broke off, and so expects no answer to.
var errCut = errors.New("the bank broke off its upload")

// behave does the uploading that the bank's part calls for.
func (t *turn) behave(ctx context.Context) {
	switch t.part.Behaviour {
	case workload.Absent:
	case workload.Abandon:
		t.sendFraction(ctx, nil)
	case workload.Stall:
		t.stall()
	case workload.Resume:
		t.resume(ctx)
	case workload.Restart:
		t.restart(ctx)
	case workload.Duplicate:
		t.duplicate(ctx)
	case workload.Equivocate:
		t.equivocate(ctx)
	case workload.Corrupt:
		t.corrupt(ctx)
	case workload.LoseReceipt:
		t.loseReceipt(ctx)
	case workload.Replay:
		t.replay(ctx)
	case workload.WrongKey:
		t.wrongKey(ctx)
	case workload.Impersonate:
		t.impersonate(ctx)
		t.submit(ctx, t.uploadOf(t.first))
	case workload.Malformed:
		t.malformed(ctx)
		t.submit(ctx, t.uploadOf(t.first))
	default:
		t.submit(ctx, t.uploadOf(t.first))
	}
}

// sendFraction uploads until the part's fraction has gone out, and reports
// whether it got that far. With stalled set, the connections then stay open, and
// stalled is called.
func (t *turn) sendFraction(ctx context.Context, stalled func()) bool {
	m := &mishap{}
	if stalled != nil {
		m.hold = ctx
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	m.cut = func() {
		cancel(errCut)
		if stalled != nil {
			stalled()
		}
	}
	m.allowance.Store(int64(t.part.Fraction * float64(len(t.first.bytes))))
	u := t.uploadOf(t.first)
	// Headers count against the allowance, so even a fraction of 1 is cut before its commit.
	return errors.Is(t.attempt("partial upload", func() error {
		err := t.send(m.in(ctx), u)
		if errors.Is(context.Cause(ctx), errCut) {
			return errCut
		}
		return err
	}, refusal.RoundClosed), errCut)
}

// stall returns once the bank has gone silent. Its connections stay open until
// the nodes close them or the round is over.
func (t *turn) stall() {
	sending, silent := context.WithCancel(t.lasting)
	t.lingering.Go(func() {
		defer silent()
		t.sendFraction(t.lasting, silent)
	})
	<-sending.Done()
}

func (t *turn) resume(ctx context.Context) {
	if t.sendFraction(ctx, nil) && clock.Sleep(ctx, t.part.Delay) {
		u := t.uploadOf(t.first)
		u.Resume = true
		t.submit(ctx, u)
	}
}

func (t *turn) restart(ctx context.Context) {
	if t.sendFraction(ctx, nil) && clock.Sleep(ctx, t.part.Delay) {
		t.submit(ctx, t.uploadOf(t.second))
	}
}

// sendAgain repeats an upload that has its receipt. The client takes a Duplicate
// of its own upload for a success, so the refusal is looked for on the wire.
func (t *turn) sendAgain(ctx context.Context) error {
	m := &mishap{}
	err := t.send(m.in(ctx), t.uploadOf(t.first))
	if receipt, ok := remote.ReceiptIn(err); ok {
		if err := receipt.Verify(t.kit.Credentials); err != nil {
			return err
		}
		t.keep(receipt, t.first)
	} else if refusal.Is(err, refusal.Duplicate) {
		return refusal.New(refusal.VerificationFailed, "the duplicate came without the first receipt")
	}
	if err == nil && m.sawDuplicate {
		return round.Duplicate(t.number, t.name)
	}
	return err
}

func (t *turn) duplicate(ctx context.Context) {
	if t.submit(ctx, t.uploadOf(t.first)) != nil {
		return
	}
	for range int(t.part.Times) {
		t.attempt("duplicate upload", func() error { return t.sendAgain(ctx) }, refusal.Duplicate)
	}
}

func (t *turn) equivocate(ctx context.Context) {
	var both sync.WaitGroup
	for _, s := range []*sealed{t.first, t.second} {
		both.Go(func() {
			t.attempt("one of two uploads", func() error { return t.send(ctx, t.uploadOf(s)) },
				accepted, refusal.Duplicate, refusal.RoundClosed)
		})
	}
	both.Wait()
}

func (t *turn) corrupt(ctx context.Context) {
	m := &mishap{}
	m.damage.Store(true)
	begunAt := t.stopwatch.seconds()
	t.submit(m.in(ctx), t.uploadOf(t.first))
	if m.toDamaged != "" {
		t.noteAnswer("damaged piece", begunAt, m.toDamaged, refusal.BadUpdate, refusal.RoundClosed)
	}
}

func (t *turn) loseReceipt(ctx context.Context) {
	m := &mishap{}
	m.loseReceipt.Store(true)
	begunAt := t.stopwatch.seconds()
	if t.submit(m.in(ctx), t.uploadOf(t.first)) != nil {
		return
	}
	answer := accepted
	if m.sawDuplicate {
		answer = refusal.Duplicate
	}
	t.noteAnswer("repeated commit", begunAt, answer, refusal.Duplicate)
}

// noteAnswer records an answer that the client dealt with by itself.
func (t *turn) noteAnswer(what string, begunAt float64, answer refusal.Code, want ...refusal.Code) {
	a := Attempt{What: what, BegunAt: begunAt, EndedAt: t.stopwatch.seconds(), Answer: answer, Want: want}
	t.note(func(r *BankRecord) { r.Attempts = append(r.Attempts, a) })
}

// poll reads the latest round from one node after another until the round is
// over. No answer may be older than one that any bank here had before it asked.
func (t *turn) poll() {
	if t.part.Times == 0 {
		return
	}
	ctx, nodes := t.lasting, t.kit.Federation.Nodes
	ticker := time.NewTicker(time.Duration(float64(time.Second) / t.part.Times))
	defer ticker.Stop()
	served := map[round.NodeName]round.Number{}
	for i := rand.IntN(len(nodes)); ctx.Err() == nil; i++ {
		node := round.NodeName(nodes[i%len(nodes)].Name)
		if latest, ok := t.pollNode(ctx, node); ok && latest != served[node] && t.pollManifest(ctx, node, latest) {
			served[node] = latest
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

func (t *turn) pollNode(ctx context.Context, node round.NodeName) (latest round.Number, ok bool) {
	known := round.Number(t.published.Load())
	info, err := t.cluster.Conn(node).Round(ctx, 0)
	if err == nil {
		latest = info.Round
	} else if !refusal.Is(err, refusal.NotPublished) {
		return 0, false
	}
	if latest < known {
		t.note(func(r *BankRecord) {
			r.Backwards = fmt.Sprintf("%s said that the latest round is %d, after round %d had been read", node, latest, known)
		})
	}
	t.sawPublished(latest)
	return latest, err == nil
}

func (t *turn) pollManifest(ctx context.Context, node round.NodeName, n round.Number) bool {
	signed, err := t.cluster.Conn(node).Manifest(ctx, n, 0)
	if refusal.Is(err, refusal.NotPublished) {
		t.note(func(r *BankRecord) {
			r.Backwards = fmt.Sprintf("%s named round %d as the latest, then said that it is not published", node, n)
		})
	}
	if err != nil {
		return false
	}
	seen := Sighting{n, round.HashOf(signed.Bytes)}
	t.note(func(r *BankRecord) {
		if !slices.Contains(r.Polled, seen) {
			r.Polled = append(r.Polled, seen)
		}
	})
	return true
}
