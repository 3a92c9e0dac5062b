package fold

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// arrivalGrace is how long a receipted piece is left to arrive by itself, as
	// a third copy, before it is fetched.
	arrivalGrace = 500 * time.Millisecond
	// A step fetches only so many pieces, all at once, before it looks at the ledger again.
	fetchesPerStep = 4
	maxLacksShown  = 4
	// Once a round is this near its close, pieces that have waited longer than
	// staleGuess for a receipt are subtracted. They are most likely a straggler's,
	// and every bank would wait for that work if it were left until the close.
	// An overloaded cluster's uploads take nearly as long, and do get receipts.
	tidyAhead  = 10 * time.Second
	staleGuess = 12 * time.Second
	tidyEvery  = 750 * time.Millisecond
)

// replica brings one shard in line with the ledger. One goroutine runs it.
type replica struct {
	*Service
	*shard

	cursor   int // receipts seen so far; each is confirmed in the tally or is a debt
	debts    []debt
	tidiedAt time.Time
	// folded is the finished sum, once the round is closed and nothing is owed.
	folded *outcome
}

// restart throws away all that was folded.
func (r *replica) restart() {
	r.tally.clear(false)
	*r = replica{Service: r.Service, shard: r.shard}
}

// debt is a receipt whose piece is not folded yet.
type debt struct {
	*round.Receipt
	fetchAt time.Time
	lacking bool // the last fetch failed
}

// outcome is a result and its two files.
type outcome struct {
	round.Result
	aggregate, sum []byte
}

func (r *replica) run(ctx context.Context) {
	for ctx.Err() == nil {
		state, changed := r.View.State()
		record := state.Rounds[r.Round]
		if record == nil || record.Phase == round.Retired {
			return
		}
		if r.hasResult(record) {
			r.tally.clear(true)
			r.setBacklog(false, nil)
			r.View.AwaitHead(ctx, state, timing.Idle)
			continue
		}
		pause, err := r.step(ctx, state, record)
		if err != nil && ctx.Err() == nil {
			r.Log.Warn("shard is held up", "round", r.Round, "shard", r.Index, "error", err)
			clock.Sleep(ctx, timing.SlowRetry)
			continue
		}
		clock.Await(ctx, changed, r.arrived, pause)
	}
}

// hasResult reports whether this node has stored a result that the ledger does not contradict.
func (r *replica) hasResult(record *round.Round) bool {
	result, ok := r.Files.Result(r.Shard)
	return ok && (!record.IsPublished() || result == record.Results[r.Index])
}

// step does what can be done now, and says how long it may be until the next.
func (r *replica) step(ctx context.Context, state *round.State, record *round.Round) (time.Duration, error) {
	if record.IsPublished() {
		// Copying the result is far cheaper than fetching pieces to fold.
		want := record.Results[r.Index]
		if r.folded != nil && r.folded.Result == want {
			return 0, r.store()
		}
		if r.Files.CopyResult(ctx, r.Shard, want) == nil {
			return 0, nil
		}
		if r.folded != nil {
			r.restart()
		}
	}
	if r.folded != nil {
		return 0, r.store()
	}
	r.foldReceipts(ctx, state.Receipts[r.Round].All(), record)
	tidyIn, err := r.tidy(ctx, state, record)
	if err != nil {
		r.restart()
		return 0, err
	}
	if len(r.debts) > 0 {
		return min(time.Until(r.debts[0].fetchAt), tidyIn), nil
	}
	if record.Phase == round.Open {
		return tidyIn, nil
	}
	if err := r.finish(ctx, state, record); errors.Is(err, errGuessesLeft) {
		return 0, nil // a piece came in just now
	} else if err != nil {
		r.restart()
		return 0, err
	}
	return 0, r.store()
}

// foldReceipts folds the pieces that are here, and fetches a few that are not.
func (r *replica) foldReceipts(ctx context.Context, receipts []*round.Receipt, record *round.Round) {
	for ; r.cursor < len(receipts); r.cursor++ {
		if d := (debt{Receipt: receipts[r.cursor], fetchAt: time.Now().Add(arrivalGrace)}); !r.foldLocal(ctx, d, record) {
			r.debts = append(r.debts, d)
		}
	}
	var wanted, unpaid []debt
	for _, d := range r.debts {
		f := r.Piece(d.Pieces[r.Index])
		if r.Files.Holds(f) && r.foldLocal(ctx, d, record) {
			continue
		}
		if due := !time.Now().Before(d.fetchAt); due && r.Files.IsWriting(f) {
			d.fetchAt = time.Now().Add(arrivalGrace)
		} else if due && len(wanted) < fetchesPerStep {
			wanted = append(wanted, d)
			continue
		}
		unpaid = append(unpaid, d)
	}
	for _, d := range r.foldFromPeers(ctx, wanted, record) {
		d.fetchAt, d.lacking = time.Now().Add(timing.SlowRetry), true
		unpaid = append(unpaid, d)
	}
	// Those that have waited longest go first, so a lost piece holds up no other.
	slices.SortStableFunc(unpaid, func(a, b debt) int { return a.fetchAt.Compare(b.fetchAt) })
	r.debts = unpaid
	r.showDebts(record)
}

func (r *replica) showDebts(record *round.Round) {
	var lacking []api.Lack
	for _, d := range r.debts {
		if d.lacking && len(lacking) < maxLacksShown {
			lacking = append(lacking, api.Lack{Round: r.Round, Shard: r.Index, Bank: d.Bank})
		}
	}
	r.setBacklog(len(r.debts) > 0 || record.Phase != round.Open, lacking)
}

// foldLocal confirms a piece that was folded on arrival, or folds it from disk.
func (r *replica) foldLocal(ctx context.Context, d debt, record *round.Round) (folded bool) {
	if r.tally.confirm(d.Pieces[r.Index]) {
		return true
	}
	if r.Files.IsWriting(r.Piece(d.Pieces[r.Index])) {
		return false
	}
	r.work(ctx, func(buf []byte) []byte {
		piece, err := r.Files.Load(r.Piece(d.Pieces[r.Index]), buf)
		if err != nil {
			return buf
		}
		r.fold(d, record, piece)
		folded = true
		return piece
	})
	return folded
}

// foldFromPeers fetches pieces side by side, and returns those that it could not get.
func (r *replica) foldFromPeers(ctx context.Context, debts []debt, record *round.Round) (failed []debt) {
	folded := make([]bool, len(debts))
	var wg sync.WaitGroup
	for i, d := range debts {
		select {
		case r.refills <- struct{}{}:
			wg.Go(func() {
				defer func() { <-r.refills }()
				folded[i] = r.foldFromPeer(ctx, d, record)
			})
		case <-ctx.Done():
		}
	}
	wg.Wait()
	for i, d := range debts {
		if !folded[i] {
			failed = append(failed, d)
		}
	}
	return failed
}

func (r *replica) foldFromPeer(ctx context.Context, d debt, record *round.Round) (folded bool) {
	f := r.Piece(d.Pieces[r.Index])
	piece, err := r.Files.Fetch(ctx, f)
	if err != nil || r.Files.Put(f, piece) != nil {
		return false
	}
	r.work(ctx, func(buf []byte) []byte {
		r.fold(d, record, piece)
		folded = true
		return buf
	})
	return folded
}

// fold adds a piece whose hash is in a receipt. Two replicas checked those
// very bytes before they acked them.
func (r *replica) fold(d debt, record *round.Round, piece []byte) {
	r.tally.add(record.Params, d.Pieces[r.Index], piece)
	r.tally.confirm(d.Pieces[r.Index])
}

// tidy subtracts the guesses that are wrong or look it, and says when to look again.
func (r *replica) tidy(ctx context.Context, state *round.State, record *round.Round) (time.Duration, error) {
	// With thousands of banks, looking at every receipt would cost more than folding it.
	if left := tidyEvery - time.Since(r.tidiedAt); record.Phase == round.Open && left > 0 {
		return left, nil
	}
	r.tidiedAt = time.Now()
	receipts := state.Receipts[r.Round]
	tidyIn := record.Deadline - tidyAhead - r.RoundAge(state)
	closing := tidyIn <= 0 && receipts.Len() >= record.Quorum
	for _, g := range r.tally.guesses(func(g guess) bool {
		if receipt := receipts.Of(g.bank); receipt != nil {
			return receipt.Pieces[r.Index] != g.hash
		}
		return record.Phase != round.Open || closing && time.Since(g.at) > staleGuess
	}) {
		if err := r.subtract(ctx, g.hash); err != nil {
			return 0, fmt.Errorf("cannot subtract a piece, so folding again without it: %w", err)
		}
	}
	return max(tidyIn, tidyEvery), nil
}

func (r *replica) subtract(ctx context.Context, hash round.Hash) (err error) {
	r.work(ctx, func(buf []byte) []byte {
		var piece []byte
		if piece, err = r.Files.Load(r.Piece(hash), buf); err != nil {
			return buf
		}
		r.tally.subtract(hash, piece)
		return piece
	})
	return err
}

// finish turns the sum of a closed round into its result.
func (r *replica) finish(ctx context.Context, state *round.State, record *round.Round) error {
	receipts := state.Receipts[r.Round].All()
	sum, expected, err := r.tally.seal(record.Params, r.Index, receipts)
	if err != nil {
		return err
	}
	var totalWeight uint64
	for _, receipt := range receipts {
		totalWeight += receipt.Weight
	}
	o := &outcome{}
	r.work(ctx, func(buf []byte) []byte {
		var errs [2]error
		o.sum = sum.Bytes()
		o.Fingerprint, errs[0] = record.Params.SumFingerprint(record.Span(r.Index).First, o.sum)
		o.aggregate, errs[1] = record.Params.Shrink(o.sum, totalWeight)
		o.Sum, o.Aggregate, err = round.HashOf(o.sum), round.HashOf(o.aggregate), errors.Join(errs[:]...)
		return buf
	})
	if err == nil && (o.Fingerprint != expected || record.IsPublished() && o.Result != record.Results[r.Index]) {
		err = errors.New("the sum is not that of the receipted pieces; folding it again")
	}
	if err == nil {
		r.folded = o
	}
	return err
}

// store makes the folded result durable. Only then can it be reported.
func (r *replica) store() error {
	err := r.Files.PutResult(r.Shard, r.folded.Result, r.folded.aggregate, r.folded.sum)
	if err == nil {
		r.folded.aggregate, r.folded.sum = nil, nil
	}
	return err
}
