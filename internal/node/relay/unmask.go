package relay

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Nodes take turns at unmasking a round, so that usually only the first live one does.
var unmaskTurns = peers.Turns{Length: timing.RoundTrip, Most: 12}

// Run has the holders unmask each round that closes, until ctx ends. Every step may be
// repeated, by any node, so a crash at any point loses only time.
func (r *Relay) Run(ctx context.Context) {
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { r.watch(ctx) })
	var closed round.Number
	var turnAt time.Time
	for ctx.Err() == nil {
		state, changed := r.View.Head()
		theRound := state.Current()
		if theRound == nil || !theRound.LacksKeySums() {
			clock.Await(ctx, changed, nil, timing.Idle)
			continue
		}
		if closed != theRound.Number {
			closed, turnAt = theRound.Number, time.Now().Add(unmaskTurns.Wait(state.Nodes, r.View.Self.Name))
		}
		state, changed = r.View.State()
		if time.Now().Before(turnAt) {
			clock.Await(ctx, changed, nil, time.Until(turnAt))
		} else if !r.View.Joined() || state.Stage(theRound) != rules.AwaitingKeySums {
			clock.Await(ctx, changed, nil, timing.Retry)
		} else {
			if err := r.panelOf(theRound).collectKeySums(ctx, state, theRound); err != nil {
				r.Log.Debug("the key holders have not unmasked the round", "round", theRound.Number, "reason", err)
			}
			r.View.AwaitHead(ctx, state, timing.Retry)
		}
	}
}

// collectKeySums gets the holders' pledges for a closed round's banks, then their sums, and records those.
func (p panel) collectKeySums(ctx context.Context, state *rules.State, theRound *round.Round) error {
	// A pledge cannot be taken back, so none is asked for on a record that this node would not vouch for.
	if err := state.CheckRound(theRound); err != nil {
		return err
	}
	sums, err := p.unmask(ctx, state.Entries(theRound))
	if err != nil {
		return err
	}
	_, err = p.View.Update(ctx, func(s *rules.State) (*rules.Change, error) {
		return s.RecordKeySums(theRound.Number, sums)
	})
	return err
}

func (p panel) unmask(ctx context.Context, entries []record.Entry) ([]round.KeySum, error) {
	var request holders.Unmask
	for _, e := range entries {
		request.Banks = append(request.Banks, holders.Listed{Bank: e.Bank, Nonce: e.Nonce})
	}
	slices.SortFunc(request.Banks, func(a, b holders.Listed) int { return cmp.Compare(a.Bank, b.Bank) })
	pledged, err := p.askToUnmask(ctx, request)
	if err != nil {
		return nil, err
	}
	request.Pledges = map[int][]byte{}
	for seat, answer := range pledged.answers {
		request.Pledges[seat] = answer.Pledge
	}
	p.showLateHolders(ctx, request)
	released, err := p.askToUnmask(ctx, request)
	if err != nil {
		return nil, err
	}
	return p.soundSums(released, record.BankList(entries)), nil
}

// LateSums returns the sums that a published round's manifest lacks, since that may have too few true ones.
// Holders keep the shares of such a round, so one that was away can still catch up. Its sum goes into the ledger.
func (r *Relay) LateSums(ctx context.Context, m *record.Manifest) ([]round.KeySum, error) {
	state, _ := r.View.State()
	theRound := state.Rounds[m.Round]
	if theRound == nil || theRound.Key.Holders == nil || m.Key.Holders == nil {
		return nil, refusal.New(refusal.BadRequest, "round %d has no key holders to ask", m.Round)
	}
	asking := r.catchUps.DoChan(fmt.Sprint("late sums ", m.Round), func() (any, error) { // All banks ask at once.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timing.QueueWait)
		defer cancel()
		_, _ = r.panelOf(theRound).unmask(ctx, m.Banks) // Each holder keeps its sum, also if that came too late.
		sums := r.SumsAgain(context.WithoutCancel(ctx), theRound, m.Banks)
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), timing.ProbeTimeout)
		defer cancel()
		_, err := r.View.Update(ctx, func(s *rules.State) (*rules.Change, error) { return s.RecordLateSums(m, sums) })
		if err != nil {
			r.Log.Warn("cannot record the late sums of a round", "round", m.Round, "error", err)
		}
		return rules.LateSumsOf(m, slices.Concat(theRound.LateSums, sums)), nil
	})
	select {
	case answer := <-asking:
		return answer.Val.([]round.KeySum), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// SumsAgain returns, by seat, the sound sums that the holders have kept of a round with these banks.
func (r *Relay) SumsAgain(ctx context.Context, theRound *round.Round, entries []record.Entry) (sums []round.KeySum) {
	ctx, cancel := context.WithTimeout(ctx, timing.ProbeTimeout/2) // a bank waits for this
	defer cancel()
	p, list := r.panelOf(theRound), record.BankList(entries)
	o := p.askAll(ctx, p.present(), len(p.Seats), false, func(int) holders.Call { return holders.Call{SumAgain: true} })
	return p.soundSums(o, list)
}

// LodgeSums gives the holders all the sums that a round's manifest will have, in case the nodes lose that.
// It waits for a threshold of them, but not for long: they have done all that the round needs.
func (r *Relay) LodgeSums(ctx context.Context, theRound *round.Round) {
	ctx, cancel := context.WithTimeout(ctx, timing.ProbeTimeout)
	defer cancel()
	p := r.panelOf(theRound)
	state, _ := r.View.State()
	o := p.askAll(ctx, p.present(), p.Threshold, false, func(int) holders.Call {
		return holders.Call{Lodge: theRound.KeySums, RetainRounds: state.RetentionOf(theRound.Number)}
	})
	if len(o.answers) <= p.Corrupt() {
		r.Log.Warn("too few key holders have said that they keep the round's key sums", "round", theRound.Number)
	}
}

// LodgedSums yields each set of a round's sums that some holder has been given, unchecked, as it arrives.
func (r *Relay) LodgedSums(ctx context.Context, theRound *round.Round) iter.Seq[[]round.KeySum] {
	return func(yield func([]round.KeySum) bool) {
		ctx, cancel := context.WithTimeout(ctx, timing.ProbeTimeout)
		defer cancel()
		p := r.panelOf(theRound)
		type question struct{ seat, set int }
		var questions []question
		for _, seat := range p.present() {
			for set := range holders.LodgedSets {
				questions = append(questions, question{seat, set + 1})
			}
		}
		ask := func(ctx context.Context, q question) (holders.Answer, error) {
			return p.ask(ctx, q.seat, holders.Call{Lodged: q.set})
		}
		for answer := range peers.All(ctx, questions, ask) {
			if len(answer.Value.Sums) > 0 && !yield(answer.Value.Sums) {
				return
			}
		}
	}
}

func (p panel) soundSums(o outcome, list round.Hash) (sums []round.KeySum) {
	for _, seat := range o.seats() {
		if sum := o.answers[seat].Sum; sum != nil && sum.Seat == seat && p.IsSoundSum(p.scope.Round, list, *sum) {
			sums = append(sums, *sum)
		}
	}
	return sums
}

// showLateHolders shows the pledges to the holders that made none in time, and does not wait for them.
// Otherwise one that is always a little slow would never learn that it may delete earlier rounds.
func (p panel) showLateHolders(ctx context.Context, request holders.Unmask) {
	for _, seat := range p.present() {
		if request.Pledges[seat] == nil {
			p.catchUps.DoChan(fmt.Sprint("late ", p.scope, seat), func() (any, error) {
				return p.ask(ctx, seat, holders.Call{Unmask: &request})
			})
		}
	}
}

// askToUnmask waits for more than a threshold, since each further answer makes up for one that is a lie.
// It asks again only those who have pledged, so a holder that has stopped is waited for just once.
func (p panel) askToUnmask(ctx context.Context, request holders.Unmask) (outcome, error) {
	seats := p.present()
	if request.Pledges != nil {
		seats = slices.DeleteFunc(seats, func(seat int) bool { return request.Pledges[seat] == nil })
	}
	call := func(int) holders.Call { return holders.Call{Unmask: &request} }
	o := p.askAll(ctx, seats, p.Threshold, true, call)
	// A holder that has only just come back is still behind. Its sum may make up for a false one.
	isBehind := func(seat int) bool {
		return refusal.Is(o.failures[seat], refusal.NotHeld) && !p.trouble(seat).isForGood
	}
	if request.Pledges == nil && len(o.answers) >= p.Threshold && slices.ContainsFunc(seats, isBehind) {
		briefly, cancel := context.WithTimeout(ctx, timing.ProbeTimeout)
		defer cancel()
		for _, seat := range seats {
			if isBehind(seat) {
				_, _ = p.bringShares(briefly, seat, p.sources(o), request.Banks) // The round can do without it.
			}
		}
		o = p.askAll(ctx, seats, p.Threshold, true, call)
	}
	for _, seat := range seats {
		var why string
		if err := o.failures[seat]; err != nil && len(o.answers) < p.Threshold {
			why = refusal.From(err).Message
		}
		p.noteTrouble(seat, trouble{why: why})
		if why != "" && refusal.Is(o.failures[seat], refusal.NotHeld) {
			p.catchUp(seat, p.sources(o), request.Banks)
		}
	}
	return o, p.shortfall(o)
}
