package relay

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// visitEvery is how often a node probes each holder, and tries again to catch up one that has returned.
const visitEvery = 5 * time.Second

// watch looks after each seat by itself, so that a holder which hangs keeps no other waiting.
func (r *Relay) watch(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	for seats := 0; ctx.Err() == nil; {
		state, changed := r.View.Head()
		if theRound := state.Rounds[state.Newest]; theRound != nil && theRound.Key.Holders != nil {
			for ; seats < min(len(theRound.Key.Holders.Seats), round.MaxHolders); seats++ {
				seat := seats
				running.Go(func() { r.watchSeat(ctx, seat) })
			}
		}
		clock.Await(ctx, changed, nil, timing.Idle)
	}
}

// watchSeat probes a holder, and catches it up whenever it returns. Nobody can tell whether its disk is old.
func (r *Relay) watchSeat(ctx context.Context, seat int) {
	var seen, caughtUp int // returns
	for due := (time.Time{}); clock.Sleep(ctx, timing.ProbeEvery); {
		state, _ := r.View.State()
		theRound := state.Rounds[state.Newest]
		if theRound == nil || theRound.Key.Holders == nil || seat >= len(theRound.Key.Holders.Seats) {
			continue
		}
		p := r.panelOf(theRound)
		returns := p.mailbox(p.Seats[seat].Name).countReturns()
		if returns == seen && time.Now().Before(due) {
			continue
		}
		seen, due = returns, time.Now().Add(visitEvery)
		if p.probe(ctx, seat) && returns != caughtUp && p.welcome(ctx, state, theRound, seat) == nil {
			caughtUp = returns
		}
	}
}

// probe reports whether a holder could take an upload. If it is here and could not, the status says why.
func (p panel) probe(ctx context.Context, seat int) bool {
	briefly, cancel := context.WithTimeout(ctx, timing.DiskHung)
	defer cancel()
	_, err := p.ask(briefly, seat, holders.Call{Probe: p.Seats[seat].SignKey})
	var why string
	if err != nil && p.mailbox(p.Seats[seat].Name).isPresent() {
		why = fmt.Sprintf("%.300s", refusal.From(err).Message)
		if briefly.Err() != nil {
			why = "it does not answer, and its disk may hang"
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	// A holder that says Stale goes by the last shares that it was given, and only another can change its word.
	p.unwell[seat], p.isUnfit[seat] = why, why != "" && !refusal.Is(err, refusal.Stale)
	return err == nil
}

// Outage returns a refusal while too few of a round's holders are here and could take a share.
func (r *Relay) Outage(theRound *round.Round) error {
	p, o := r.panelOf(theRound), outcome{answers: map[int]holders.Answer{}}
	present := p.present()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, seat := range present {
		if seat < round.MaxHolders && !r.isUnfit[seat] {
			o.answers[seat] = holders.Answer{}
		}
	}
	return p.shortfall(o)
}

// welcome brings a holder that has returned what the others know of its pledges, its shares of the uploads
// that have a receipt, and the copies that it keeps for the others.
func (p panel) welcome(ctx context.Context, state *rules.State, theRound *round.Round, seat int) error {
	ctx, cancel := context.WithTimeout(ctx, timing.Transfer)
	defer cancel()
	present, o := p.present(), outcome{answers: map[int]holders.Answer{}}
	ask := func(ctx context.Context, source int) (holders.Answer, error) {
		return p.askSource(ctx, source, holders.Call{Witness: p.Seats[seat].SignKey})
	}
	for answer := range peers.All(ctx, present, ask) {
		if answer.Err != nil {
			continue
		}
		o.answers[present[answer.Index]] = answer.Value
		if pledged := answer.Value.Pledged; pledged != nil {
			if _, err := p.ask(ctx, seat, holders.Call{Recall: pledged}); err != nil {
				return err
			}
		}
	}
	if theRound == state.Current() && theRound.KeySums == nil {
		var uploads []holders.Listed
		for _, receipt := range state.ReceiptsInView(theRound.Number) {
			uploads = append(uploads, holders.Listed{Bank: receipt.Bank, Nonce: receipt.Nonce})
		}
		brought, err := p.bringShares(ctx, seat, o.seats(), uploads)
		all := make([]int, len(p.Seats))
		for i := range all {
			all[i] = i
		}
		for _, owner := range p.keptBy(seat, all) {
			p.deliverCopies(ctx, seat, owner, o.seats(), brought)
		}
		if err != nil {
			return err
		}
	}
	return p.shortfall(o)
}
