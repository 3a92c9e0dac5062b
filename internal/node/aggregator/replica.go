package aggregator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// arrivalGrace is how long a receipted piece is left to arrive by itself, as
	// a third copy, before it is fetched.
	arrivalGrace = 500 * time.Millisecond
	// A step fetches only so many pieces, all at once, before it looks at the ledger again.
	fetchesPerStep = 4
	lackingPause   = time.Second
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
	node *Node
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
	*r = replica{node: r.node, shard: r.shard}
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
		state, changed := r.node.Ledger.State()
		record := state.Rounds[r.round]
		if record == nil {
			return
		}
		pause, err := r.step(ctx, state, record)
		if err != nil && ctx.Err() == nil {
			r.node.Log.Warn("shard is held up", "round", r.round, "shard", r.index, "error", err)
			clock.Sleep(ctx, lackingPause)
			continue
		}
		if record.IsPublished() && r.holds(record.Results[r.index]) {
			return
		}
		await(ctx, changed, r.arrived, pause)
	}
}

// step does what can be done now, and says how long it may be until the next.
func (r *replica) step(ctx context.Context, state *round.State, record *round.Round) (time.Duration, error) {
	const idle = time.Minute
	if record.IsPublished() {
		// Copying the result is far cheaper than fetching pieces to fold.
		err := r.adopt(ctx, record)
		if err == nil || record.Phase == round.Retired {
			return 0, err
		}
	}
	if r.folded != nil {
		return idle, r.store(r.folded)
	}
	r.foldReceipts(ctx, state.Receipts[r.round].All(), record)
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
	return idle, r.store(r.folded)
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
		held, arriving := r.has(d.Pieces[r.index])
		if held && r.foldLocal(ctx, d, record) {
			continue
		}
		if due := !time.Now().Before(d.fetchAt); due && arriving {
			d.fetchAt = time.Now().Add(arrivalGrace)
		} else if due && len(wanted) < fetchesPerStep {
			wanted = append(wanted, d)
			continue
		}
		unpaid = append(unpaid, d)
	}
	for _, d := range r.foldFromPeers(ctx, wanted, record) {
		d.fetchAt, d.lacking = time.Now().Add(lackingPause), true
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
			lacking = append(lacking, api.Lack{Round: r.round, Shard: r.index, Bank: d.Bank})
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lacking, r.behind = lacking, len(r.debts) > 0 || record.Phase != round.Open
}

// work runs f when one of the node's workers is free. f may use the buffer,
// and returns the one to keep.
func (n *Node) work(ctx context.Context, f func(buf []byte) []byte) {
	select {
	case buf := <-n.workers:
		n.workers <- f(buf)
	case <-ctx.Done():
	}
}

// foldLocal confirms a piece that was folded on arrival, or folds it from disk.
func (r *replica) foldLocal(ctx context.Context, d debt, record *round.Round) (folded bool) {
	if r.tally.confirm(d.Pieces[r.index]) {
		return true
	}
	r.node.work(ctx, func(buf []byte) []byte {
		piece, err := r.node.load(r.piece(d.Pieces[r.index]), buf)
		if err != nil {
			r.node.distrust(r.shardID, d.Pieces[r.index])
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
		case r.node.refills <- struct{}{}:
			wg.Go(func() {
				defer func() { <-r.node.refills }()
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
	f := r.piece(d.Pieces[r.index])
	piece, err := r.node.fetch(ctx, f)
	if err != nil || r.node.put(f.name(), piece) != nil {
		return false
	}
	r.node.work(ctx, func(buf []byte) []byte {
		r.fold(d, record, piece)
		folded = true
		return buf
	})
	return folded
}

// fold adds a piece whose hash is in a receipt. Two replicas checked those
// very bytes before they acked them.
func (r *replica) fold(d debt, record *round.Round, piece []byte) {
	h, _ := round.ParseHeader(piece)
	r.tally.add(record.Params, d.Pieces[r.index], piece)
	r.tally.confirm(d.Pieces[r.index])
	r.mu.Lock()
	defer r.mu.Unlock()
	r.held[d.Pieces[r.index]] = h.Fingerprint
}

// tidy subtracts the guesses that are wrong or look it, and says when to look again.
func (r *replica) tidy(ctx context.Context, state *round.State, record *round.Round) (time.Duration, error) {
	// With thousands of banks, looking at every receipt would cost more than folding it.
	if left := tidyEvery - time.Since(r.tidiedAt); record.Phase == round.Open && left > 0 {
		return left, nil
	}
	r.tidiedAt = time.Now()
	receipts := state.Receipts[r.round]
	tidyIn := record.Deadline - tidyAhead - r.node.Clock(state).SinceOpening
	closing := tidyIn <= 0 && receipts.Len() >= record.Quorum
	for _, g := range r.tally.guesses(func(g guess) bool {
		if receipt := receipts.Of(g.bank); receipt != nil {
			return receipt.Pieces[r.index] != g.hash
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
	r.node.work(ctx, func(buf []byte) []byte {
		var piece []byte
		if piece, err = r.node.load(r.piece(hash), buf); err != nil {
			return buf
		}
		r.tally.subtract(hash, piece)
		return piece
	})
	return err
}

// finish turns the sum of a closed round into its result.
func (r *replica) finish(ctx context.Context, state *round.State, record *round.Round) error {
	receipts := state.Receipts[r.round].All()
	sum, expected, err := r.tally.seal(record.Params, r.index, receipts)
	if err != nil {
		return err
	}
	var totalWeight uint64
	for _, receipt := range receipts {
		totalWeight += receipt.Weight
	}
	o := &outcome{}
	r.node.work(ctx, func(buf []byte) []byte {
		var errs [2]error
		o.sum = sum.Bytes()
		o.Fingerprint, errs[0] = record.Params.SumFingerprint(record.Span(r.index).First, o.sum)
		o.aggregate, errs[1] = record.Params.Shrink(o.sum, totalWeight)
		o.Sum, o.Aggregate, err = round.HashOf(o.sum), round.HashOf(o.aggregate), errors.Join(errs[:]...)
		return buf
	})
	if err == nil && (o.Fingerprint != expected || record.IsPublished() && o.Result != record.Results[r.index]) {
		err = errors.New("the sum is not that of the receipted pieces; folding it again")
	}
	if err == nil {
		r.folded = o
	}
	return err
}

// adopt makes the published result this replica's own, wherever it comes from.
func (r *replica) adopt(ctx context.Context, record *round.Round) error {
	want := record.Results[r.index]
	if r.holds(want) {
		return nil
	}
	if r.folded != nil && (r.folded.Result != want || r.folded.sum == nil) {
		r.restart()
	}
	files := r.resultFiles(want)
	if record.Phase == round.Retired && r.areIntact(ctx, files) {
		r.setResult(want, nil)
		return nil
	}
	var data [2][]byte
	for i, f := range files {
		var err error
		if data[i], err = r.node.load(f, nil); err != nil {
			data[i], err = r.node.fetch(ctx, f)
		}
		if err != nil {
			return fmt.Errorf("copying the published result: %w", err)
		}
	}
	return r.store(&outcome{want, data[0], data[1]})
}

// areIntact reads files that an earlier process wrote. Their names are not
// enough: a draining node is let go on this one's word that it has them.
func (r *replica) areIntact(ctx context.Context, files []file) bool {
	intact := 0
	for _, f := range files {
		r.node.work(ctx, func(buf []byte) []byte {
			data, err := r.node.load(f, buf)
			if err != nil || r.node.isDoubted(f.name()) {
				return buf
			}
			intact++
			return data
		})
	}
	return intact == len(files)
}

// store makes a result durable, and only then lets it be reported.
func (r *replica) store(o *outcome) error {
	if r.holds(o.Result) {
		return nil
	}
	var g errgroup.Group
	for i, f := range r.resultFiles(o.Result) {
		g.Go(func() error { return r.node.put(f.name(), [][]byte{o.aggregate, o.sum}[i]) })
	}
	if err := g.Wait(); err != nil {
		return err
	}
	if state, _ := r.node.Ledger.State(); r.round < state.Latest {
		o.aggregate = nil
	}
	r.setResult(o.Result, o.aggregate)
	o.aggregate, o.sum = nil, nil
	return nil
}

func (r *replica) setResult(result round.Result, aggregate []byte) {
	r.tally.clear(true)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result, r.cached, r.behind, r.lacking = &result, aggregate, false, nil
	r.node.reportDue.raise()
}

func (s *shard) holds(result round.Result) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.result != nil && *s.result == result
}
