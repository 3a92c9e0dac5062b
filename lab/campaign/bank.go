package campaign

import (
	"context"
	"math"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/actor"
	"github.com/sealedsum/sealedsum/lab/history"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// play is one round of a campaign.
type play struct {
	*load
	*actor.Round
	previous round.Hash // of the manifest before this round, if the key has holders
	began    time.Time
}

// turn is one bank's part in a round, or with no bank the operator's.
type turn struct {
	*play
	bank   *actor.Turn
	random *rand.Rand
	made   []*actor.Update
}

type part func(*turn, context.Context)

// The quorum's worth of banks that get a receipt in the end, and the others. They
// share some behaviours with the workloads, and add those that depend on luck.
var (
	behave, equivocate = as(workload.Ordinary), as(workload.Equivocate)

	dependable = []part{
		behave, behave, (*turn).repeat, equivocate, (*turn).restart,
		as(workload.Resume, workload.Corrupt, workload.LoseReceipt),
	}
	wayward = []part{
		behave, equivocate, (*turn).raceClose, (*turn).raceClose, (*turn).beLate, (*turn).giveUp, (*turn).beEarly,
	}
)

// as returns the part that draws one of some behaviours.
func as(behaviours ...workload.Behaviour) part {
	return func(t *turn, ctx context.Context) {
		t.bank.Part = workload.Part{Behaviour: behaviours[t.random.IntN(len(behaviours))], Fraction: t.random.Float64()}
		t.bank.First = t.encrypt(t.Number)
		if t.bank.Part.Behaviour == workload.Equivocate {
			t.bank.Second = t.encrypt(t.Number)
		}
		if ctx.Err() == nil {
			t.bank.Behave(ctx)
		}
	}
}

// repeat sends the same update again after its receipt, and then another.
func (t *turn) repeat(ctx context.Context) {
	u := t.bank.Upload(t.encrypt(t.Number))
	t.bank.Submit(ctx, u)
	t.bank.Submit(ctx, u)
	t.wait(t.deadline)
	behave(t, ctx)
}

// giveUp hangs up at some point of an upload, perhaps during its commit.
func (t *turn) giveUp(ctx context.Context) {
	limit := 1 + time.Duration(t.random.Float64()*1.2*float64(t.uploadTook.Load()))
	t.bank.SubmitOnce(ctx, limit, t.bank.Upload(t.encrypt(t.Number)))
}

func (t *turn) restart(ctx context.Context) {
	t.giveUp(ctx)
	behave(t, ctx)
}

// raceClose sends its pieces early, and its commit at about the moment when the
// round can close: the deadline has passed, and the quorum is all but reached.
func (t *turn) raceClose(ctx context.Context) {
	u := t.bank.Upload(t.encrypt(t.Number))
	u.BeforeCommit = func() error {
		const spread = 30 * time.Millisecond
		t.waitUntil(t.deadline-spread, t.terms.Quorum-1)
		t.wait(spread)
		return nil
	}
	t.bank.Submit(ctx, u)
}

func (t *turn) beLate(ctx context.Context) {
	<-t.Over.Done()
	behave(t, ctx)
}

// beEarly submits to a round that no campaign reaches.
func (t *turn) beEarly(ctx context.Context) {
	never := round.Number(math.MaxUint32)
	if t.Calamities {
		never = 2 * highestFirstRound
	}
	u := t.bank.Upload(t.encrypt(never))
	u.Round = never
	t.bank.SubmitOnce(ctx, callLimit, u)
}

// drill is the reason in the campaign's own orders to abandon a round.
const drill = "a drill"

// abandon gives the round up among its uploads, or races its publication.
func (t *turn) abandon(ctx context.Context) {
	if t.random.IntN(2) == 0 {
		t.wait(t.deadline)
	} else {
		t.waitUntil(t.deadline, t.terms.Quorum)
		t.wait(time.Duration(t.uploadTook.Load()))
	}
	t.unlessQuiet(func() { t.orderAbandon(ctx) })
}

func (t *turn) orderAbandon(ctx context.Context) {
	t.Persist(ctx, history.Event{Op: history.Abandon, Round: t.Number}, func(ctx context.Context, _ *history.Event) error {
		return operate.Abandon(ctx, t.Operator, t.Number, drill)
	})
}

func (t *turn) wait(atMost time.Duration) {
	clock.Sleep(t.Over, time.Duration(t.random.Float64()*float64(atMost)))
}

// waitUntil returns once the round is so old and has so many receipts, or is over.
func (t *turn) waitUntil(age time.Duration, receipts int) {
	clock.Sleep(t.Over, time.Until(t.began.Add(age)))
	for t.Receipts.Load() < int64(receipts) && clock.Sleep(t.Over, time.Millisecond) {
	}
}

// encrypt draws new values, and a weight from 1 to the bank's cap, evenly on a log
// scale. The ciphertext is in a file until the turn ends, and afterwards only the
// seed of its values is kept. On a failure it ends the campaign and the turn.
func (t *turn) encrypt(n round.Number, changes ...func(*actor.Update)) *actor.Update {
	u, err := actor.NewUpdate(t.key.Params(), t.scratch)
	if err == nil {
		t.made = append(t.made, u)
		u.Key, u.Kit, u.Round, u.Values = t.Key, t.bank.Kit, n, workload.SpanningUpdate(t.random.Uint64(), t.key.Plan().Bound)
		u.Bank, u.Weight = t.bank.Name, uint64(math.Pow(float64(t.bank.Cap), t.random.Float64()))
		u.Previous = t.previous
		// A cheat keeps the values above, whose norm the screen's limit was set for.
		if t.training != nil && len(changes) == 0 {
			u.Values = t.training.Update(t.ordinal()+1, t.random.Int(), 0)
		}
		for _, change := range changes {
			change(u)
		}
		_, err = actor.Encrypt(context.Background(), u)
	}
	if err != nil {
		t.abort(err)
		runtime.Goexit()
	}
	// The manifest that a bank downloads has no fingerprints.
	t.plaintexts.Store(history.Update{Bank: u.Bank, Weight: u.Weight, Nonce: u.Nonce}, u.Values)
	return u
}

func (t *turn) freeUpdates() {
	for _, u := range t.made {
		u.Free()
	}
}
