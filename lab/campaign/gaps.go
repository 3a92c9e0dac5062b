package campaign

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/actor"
	"github.com/sealedsum/sealedsum/lab/history"
)

// What a restore and an override have in common: the rounds stand still, some are given up, and numbers are skipped.

// highestFirstRound is the most that a restore or an override accepts.
const highestFirstRound = 1 << 40

// numbering knows which round numbers the banks pass over. A round's place is the number that it would have otherwise.
type numbering struct {
	mu   sync.Mutex
	gaps []gap // in order
}

// A gap is some numbers in a row.
type gap struct{ from, length round.Number }

// skip has first follow last.
func (m *numbering) skip(last, first round.Number) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.gaps = append(m.gaps, gap{last + 1, first - last - 1})
}

func (m *numbering) place(n round.Number) round.Number {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, g := range slices.Backward(m.gaps) {
		if n >= g.from {
			n -= g.length
		}
	}
	return n
}

func (m *numbering) at(place round.Number) round.Number {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, g := range m.gaps {
		if place >= g.from {
			place += g.length
		}
	}
	return place
}

func (m *numbering) next(n round.Number) round.Number { return m.at(m.place(n) + 1) }

// ordinal says how many rounds were played before this one.
func (p *play) ordinal() int { return int(p.numbering.place(p.Number) - p.terms.First) }

// unlessQuiet has the operator give an order or make a backup, unless a fault keeps those off.
func (l *load) unlessQuiet(work func()) {
	if l.ordering.TryRLock() {
		defer l.ordering.RUnlock()
		work()
	}
}

// quieten waits for the orders and backups under way, and keeps off others until speak is called.
// So a fault that loses writes loses no order, and the record needs no excuse for one.
func (n *nemesis) quieten(ctx context.Context) (speak func(), ok bool) {
	quiet, speak := context.WithCancel(ctx)
	isQuiet := make(chan struct{})
	go func() {
		n.ordering.Lock()
		defer n.ordering.Unlock()
		close(isQuiet)
		<-quiet.Done()
	}()
	return speak, n.await(ctx, "the operator's orders to be carried out", func() bool { return isClosed(isQuiet) })
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// await records a stall unless something soon holds.
func (n *nemesis) await(ctx context.Context, what string, holds func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, n.Patience)
	defer cancel()
	for began := n.Now(); !holds(); {
		if !clock.Sleep(ctx, actor.RetryPause) {
			return n.stalled(began, what)
		}
	}
	return true
}

// A hold takes the next round of every model through the steps of a holdUp.
type hold struct {
	*nemesis
	sendsAgain bool
	rounds     map[*load]*heldRound
}

type heldRound struct {
	*holdUp
	play      *play
	published round.Number // the round that moveOn let through, if any
}

func (n *nemesis) newHold(sendsAgain bool) *hold {
	return &hold{nemesis: n, sendsAgain: sendsAgain}
}

// begin returns once each model has a round in which no bank has played yet.
func (h *hold) begin(ctx context.Context) bool {
	before := h.rounds
	h.rounds = map[*load]*heldRound{}
	for _, l := range h.models() {
		r := &heldRound{holdUp: &holdUp{
			taken: make(chan *play, 1), started: make(chan struct{}), released: make(chan struct{}),
		}}
		if h.sendsAgain {
			r.again = make(chan struct{})
		}
		h.rounds[l] = r
		l.holdUp.Store(r.holdUp)
		if last := before[l]; last != nil {
			r.published = last.play.Number
			last.release()
		}
	}
	return h.awaitAll(ctx, "the next round", func(r *heldRound) bool {
		if len(r.taken) > 0 {
			r.play = <-r.taken
		}
		return r.play != nil
	})
}

func (h *hold) awaitAll(ctx context.Context, what string, holds func(*heldRound) bool) bool {
	return h.await(ctx, what, func() bool {
		return !slices.ContainsFunc(h.models(), func(l *load) bool { return !holds(h.rounds[l]) })
	})
}

// fill returns once the rounds have all but one of a quorum's receipts.
func (h *hold) fill(ctx context.Context) bool {
	return h.awaitAll(ctx, "all but one of a quorum's receipts", func(r *heldRound) bool {
		open(r.started)
		return r.play.Receipts.Load() >= int64(h.terms.Quorum-1)
	})
}

// moveOn lets the rounds publish, and fills the next ones. It may be called once.
func (h *hold) moveOn(ctx context.Context) bool { return h.begin(ctx) && h.fill(ctx) }

// askAgain has each bank that has a receipt send another update.
func (h *hold) askAgain(ctx context.Context) bool {
	for _, r := range h.rounds {
		open(r.again)
	}
	return h.awaitAll(ctx, "answers to the banks that had receipts", func(r *heldRound) bool {
		return r.answered.Load() >= int64(h.terms.Quorum-1)
	})
}

func (h *hold) release() {
	for _, r := range h.rounds {
		r.release()
	}
}

func (r *heldRound) release() {
	open(r.started)
	open(r.again)
	open(r.released)
}

// open lets through whoever waits at a gate, which may be nil or open already.
func open(gate chan struct{}) {
	if gate != nil && !isClosed(gate) {
		close(gate)
	}
}

// giveUpRounds chooses the first round of a restore or an override. The banks try one number after
// the held round, and then go on with that one. recordLoss is for when the operator has resumed.
func (n *nemesis) giveUpRounds(held *hold) (first round.Number, recordLoss func()) {
	for _, r := range held.rounds {
		first = max(first, r.play.Number+2)
	}
	if n.Calamities {
		first += (highestFirstRound - first) >> (2 + 10*n.calamityDraws.IntN(4))
	}
	losses := map[*load][]history.Event{}
	for l, r := range held.rounds {
		lost := r.play.Number
		l.restoredAt.Store(uint64(first))
		l.numbering.skip(lost+1, first)
		// Readers ask about the number before the first, and check rotated looks at the one before that.
		numbers := []round.Number{lost, lost + 1, first - 2, first - 1}
		slices.Sort(numbers)
		for _, number := range slices.Compact(numbers) {
			order := history.Event{Op: history.Abandon, Start: l.Now(), Outcome: history.OK, Round: number}
			order.What = history.Skipped
			losses[l] = append(losses[l], order)
		}
		if r.published != 0 {
			losses[l] = append(losses[l], history.Event{Op: history.Forfeit, Start: l.Now(), Round: r.published})
		}
	}
	return first, func() {
		for l, events := range losses {
			for _, e := range events {
				l.Add(e)
			}
		}
	}
}

// resume takes the last steps of a restore or an override, as the guides give them.
func (n *nemesis) resume(ctx context.Context, first round.Number) error {
	ctx, cancel := context.WithTimeout(ctx, n.Patience)
	defer cancel()
	resume := []string{"round", "resume", "--first-round", fmt.Sprint(first)}
	commands := [][]string{resume}
	if _, err := os.Stat(n.lettersFile()); err == nil {
		commands = [][]string{{"publish", n.lettersFile()}, resume}
	}
	if n.second != nil {
		commands = append(commands, append(slices.Clone(resume), "--model", secondModel))
	}
	for _, args := range commands {
		err := n.command(ctx, new(any), args...)
		for refusal.Is(err, refusal.Unavailable) && clock.Sleep(ctx, actor.RetryPause) {
			err = n.command(ctx, new(any), args...)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
