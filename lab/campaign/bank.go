package campaign

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/history"
)

// bank uploads through package remote and not package client, which would give
// the cluster back a receipted piece that it had lost, and so hide the loss.
type bank struct {
	round.Member
	kit     *kit.Kit
	cluster *remote.Cluster
	// stateDir is for package client, through which the bank fetches.
	stateDir string
}

// update is one encryption, in memory.
type update struct {
	history.Update
	id     round.Nonce
	params *residue.Params
	bytes  []byte
	// beforeCommit, if set, holds back the request for the receipt.
	beforeCommit func() error
}

// Ciphertexts implements remote.Source.
func (u *update) Ciphertexts(_ context.Context, span round.Span) ([]byte, residue.Fingerprint, error) {
	data := u.bytes[span.First*u.params.UploadBytes():][:span.Count*u.params.UploadBytes()]
	fingerprint, err := u.params.Check(span.First, data)
	return data, fingerprint, err
}

// plaintext returns the values that a seed stands for. They span the whole bound.
func plaintext(key *ckks.Key, seed uint64) []float32 {
	random, values := rand.New(rand.NewPCG(seed, 0)), make([]float32, key.Plan().Parameters)
	for i := range values {
		values[i] = float32((2*random.Float64() - 1) * 0.999 * key.Plan().Bound)
	}
	return values
}

// turn is one bank's part in one round, or the operator's.
type turn struct {
	*load
	*play
	bank   *bank
	random *rand.Rand
}

// play is what the banks of one round share.
type play struct {
	number   round.Number
	roundKey *ckks.Key
	began    time.Time
	receipts atomic.Int64
	// over ends when the round is seen published or abandoned.
	over context.Context
}

// The quorum's worth of banks that get a receipt in the end, and the others.
var (
	dependable = []func(*turn, context.Context){(*turn).behave, (*turn).behave, (*turn).repeat, (*turn).equivocate, (*turn).restart}
	wayward    = []func(*turn, context.Context){(*turn).behave, (*turn).equivocate, (*turn).raceClose, (*turn).raceClose, (*turn).beLate, (*turn).giveUp, (*turn).beEarly}
)

func (t *turn) behave(ctx context.Context) { t.submit(ctx, t.encrypt(t.number)) }

// repeat sends the same update again after its receipt, and then another.
func (t *turn) repeat(ctx context.Context) {
	u := t.encrypt(t.number)
	t.submit(ctx, u)
	t.submit(ctx, u)
	t.wait(t.deadline)
	t.behave(ctx)
}

func (t *turn) equivocate(ctx context.Context) {
	var both sync.WaitGroup
	for _, u := range []*update{t.encrypt(t.number), t.encrypt(t.number)} {
		both.Go(func() { t.submit(ctx, u) })
	}
	both.Wait()
}

// giveUp hangs up at some point of an upload, perhaps during its commit.
func (t *turn) giveUp(ctx context.Context) {
	limit := time.Duration(t.random.Float64() * 1.2 * float64(t.uploadTook.Load()))
	t.submitOnce(ctx, limit, t.number, t.encrypt(t.number))
}

func (t *turn) restart(ctx context.Context) {
	t.giveUp(ctx)
	t.behave(ctx)
}

// raceClose sends its pieces early, and its commit at about the moment when the
// round can close: the deadline has passed, and the quorum is all but reached.
func (t *turn) raceClose(ctx context.Context) {
	u := t.encrypt(t.number)
	u.beforeCommit = func() error {
		const spread = 30 * time.Millisecond
		clock.Sleep(t.over, time.Until(t.began.Add(t.deadline-spread)))
		for t.receipts.Load() < int64(t.terms.Quorum)-1 && clock.Sleep(t.over, time.Millisecond) {
		}
		t.wait(spread)
		return nil
	}
	t.submit(ctx, u)
}

func (t *turn) beLate(ctx context.Context) {
	<-t.over.Done()
	t.behave(ctx)
}

// beEarly submits to a round that no campaign reaches.
func (t *turn) beEarly(ctx context.Context) {
	const never = math.MaxUint32
	t.submitOnce(ctx, callLimit, never, t.encrypt(never))
}

// abandon gives the round up among its uploads, or races its publication.
func (t *turn) abandon(ctx context.Context) {
	if t.random.IntN(2) == 0 {
		t.wait(t.deadline)
	} else {
		clock.Sleep(t.over, time.Until(t.began.Add(t.deadline)))
		for t.receipts.Load() < int64(t.terms.Quorum) && clock.Sleep(t.over, time.Millisecond) {
		}
		t.wait(time.Duration(t.uploadTook.Load()))
	}
	t.persist(ctx, history.Event{Op: history.Abandon, Round: t.number}, func(ctx context.Context, _ *history.Event) error {
		return t.operator.Abandon(ctx, t.number, "a drill")
	})
}

func (t *turn) wait(atMost time.Duration) {
	clock.Sleep(t.over, time.Duration(t.random.Float64()*float64(atMost)))
}

// encrypt draws new values, and a weight from 1 to the bank's cap, evenly on a
// log scale.
func (t *turn) encrypt(n round.Number) *update {
	params, seed := t.key.Params(), t.random.Uint64()
	u := &update{params: params, bytes: make([]byte, params.Ciphertexts()*params.UploadBytes())}
	u.Bank, u.Weight = t.bank.Bank, uint64(math.Pow(float64(t.bank.Cap), t.random.Float64()))
	encryptor, index := t.roundKey.Round("", uint64(n)).NewEncryptor(string(u.Bank), u.Weight), 0
	u.id = encryptor.Nonce()
	var err error
	for share := range slices.Chunk(plaintext(t.key, seed), t.key.Plan().ValuesPerCiphertext) {
		if err == nil {
			err = encryptor.Encrypt(u.bytes[index*params.UploadBytes():][:params.UploadBytes()], index, share)
		}
		index++
	}
	if err == nil {
		u.Fingerprint, err = params.Check(0, u.bytes)
	}
	if err != nil {
		t.abort(err)
	}
	t.seeds.Store(u.Update, seed)
	return u
}

// submit retries until the answer is final.
func (t *turn) submit(ctx context.Context, u *update) {
	for {
		outcome := t.submitOnce(ctx, callLimit, t.number, u)
		if (outcome != history.Unknown && outcome != refusal.RoundNotOpen) || !clock.Sleep(ctx, retryPause) {
			return
		}
	}
}

func (t *turn) submitOnce(ctx context.Context, limit time.Duration, n round.Number, u *update) history.Outcome {
	began := time.Now()
	return t.call(ctx, limit, history.Event{Op: history.Submit, Round: n, Sent: &u.Update}, func(ctx context.Context, e *history.Event) error {
		receipt, err := t.bank.cluster.Send(ctx, remote.Upload{Round: n, Key: t.roundKey.ID(), Nonce: u.id, Weight: u.Weight, Source: u, BeforeCommit: u.beforeCommit})
		if err == nil {
			t.uploadTook.Store(int64(min(time.Since(began), t.deadline/3)))
			t.receipts.Add(1)
			select {
			case t.receipted <- began:
			default:
			}
		} else if first, ok := remote.ReceiptIn(err); ok && first.Round == n && first.Verify(t.bank.kit.Credentials) == nil {
			receipt = first
		} else {
			return err
		}
		e.Receipt = updateOf(receipt.Entry)
		return err
	}).Outcome
}
