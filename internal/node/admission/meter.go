package admission

import (
	"context"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A bank has a separate budget at each node for each kind of work. So a bank whose
// software repeats one call in a loop can still get its update in.
type work int

const (
	calls work = iota
	newPieces
	repeatedPieces
	downloads
	pings
	kindsOfWork
)

var workNames = [kindsOfWork]string{"calls", "pieces", "repeated pieces", "downloads", "pings"}

const (
	// callBytes is the cost of any call, in the same unit as the bytes of a piece.
	callBytes = 64 << 10
	// jsonCost is how much more a byte of JSON costs, since a claim is mostly signatures to check.
	jsonCost = 32
	// A bank is named once so many of its calls were slowed, with no long pause between them.
	slowedBeforeNamed = 20
	slowedMemory      = timing.Idle
)

// budget is a token bucket: so many bytes at once, and then so many a second.
type budget struct{ burst, perSecond float64 }

// budgetOf leaves room for a bank that starts its upload three times, has all of it
// acked again, and downloads four rounds, and that calls only this node for all of it.
func budgetOf(w work, r Round) budget {
	const mb = 1e6
	up, down := float64(r.UploadBytes), float64(r.DownloadBytes)
	return [kindsOfWork]budget{
		calls:          {256*callBytes + up, 20 * callBytes},
		newPieces:      {32*mb + 3*up, max(up/30, 1*mb)},
		repeatedPieces: {16*mb + up, max(up/120, 0.5*mb)},
		downloads:      {64*mb + 4*down, max(down/10, 2*mb)},
		// A client pings a node at most every timing.Retry, and every 5 s for each call that has long been silent.
		pings: {256 * callBytes, 20 * callBytes},
	}[w]
}

// meter is one bank's spending at this node.
type meter struct {
	// paidAt is when each budget will have made up for all that was spent from it.
	paidAt [kindsOfWork]time.Time
	// newest is the highest round for which each budget has been used.
	newest   [kindsOfWork]round.Number
	slowed   int
	slowedAt time.Time
}

// ChargeCall makes a bank wait until it can afford a call with a JSON body of the
// given size, or returns the refusal Overloaded. r is the newest round.
func (a *Controller) ChargeCall(ctx context.Context, bank round.Bank, r Round, jsonBytes int) error {
	_, err := a.charge(ctx, bank, calls, r, callBytes+jsonCost*jsonBytes)
	return err
}

// ChargePing is ChargeCall for a ping. Pings have a budget of their own, or a bank that
// is being slowed down for its calls would take the node for dead.
func (a *Controller) ChargePing(ctx context.Context, bank round.Bank) error {
	_, err := a.charge(ctx, bank, pings, Round{}, callBytes)
	return err
}

// chargeFor charges a bank for the bytes that a lease will move.
func (a *Controller) chargeFor(ctx context.Context, r Request) (refund func(), err error) {
	bank := round.Bank(r.Caller.Name)
	switch {
	case r.Caller.Kind != Bank || r.Use == Message:
		return func() {}, nil
	case r.Use == Download:
		return a.charge(ctx, bank, downloads, r.Round, r.Bytes+r.Shared)
	}
	// The pieces of a run have nearly the same size. Each is new or repeated by itself, or
	// a bank could pass the same pieces off as new by sending them in other runs.
	pieceBytes, fresh := r.Bytes/max(len(r.Pieces), 1), a.notePieces(bank, r.Round.Number, r.Pieces, true)
	refundNew, refundRepeated := func() {}, func() {}
	refund = func() {
		refundNew()
		refundRepeated()
		a.notePieces(bank, r.Round.Number, fresh, false)
	}
	pay := func(w work, pieces int, refund *func()) error {
		if pieces == 0 {
			return nil
		}
		giveBack, err := a.charge(ctx, bank, w, r.Round, pieces*pieceBytes)
		if err == nil {
			*refund = giveBack
		}
		return err
	}
	if err = pay(repeatedPieces, len(r.Pieces)-len(fresh), &refundRepeated); err == nil {
		err = pay(newPieces, len(fresh), &refundNew)
	}
	if err != nil {
		refund()
		return nil, err
	}
	return refund, nil
}

// notePieces records whether the bank has paid for some pieces, and returns those for which it had not before.
func (a *Controller) notePieces(bank round.Bank, n round.Number, hashes []round.Hash, paid bool) (unpaid []round.Hash) {
	a.mu.Lock()
	defer a.mu.Unlock()
	pieces := a.upload(bank, n).pieces
	for _, hash := range hashes {
		if !pieces[hash] {
			unpaid = append(unpaid, hash)
		}
		if paid {
			pieces[hash] = true
		} else {
			delete(pieces, hash)
		}
	}
	return unpaid
}

// charge serves a bank's calls in order, at the speed of its budget.
func (a *Controller) charge(
	ctx context.Context, bank round.Bank, w work, r Round, bytes int,
) (refund func(), err error) {
	b := budgetOf(w, r)
	cost, burst := seconds(float64(bytes)/b.perSecond), seconds(b.burst/b.perSecond)
	a.mu.Lock()
	m := &a.account(bankCaller(bank)).meter
	// A budget is for one round, so that an honest bank is not slowed when rounds are quick.
	if r.Number > m.newest[w] {
		m.newest[w], m.paidAt[w] = r.Number, time.Time{}
	}
	debt := max(time.Until(m.paidAt[w]), 0)
	wait := debt - burst
	if wait <= timing.QueueWait {
		m.paidAt[w] = time.Now().Add(debt + cost)
	}
	named := wait > 0 && m.noteSlowed()
	a.mu.Unlock()

	if named {
		a.Log.Warn("throttling a bank that asks for far more than a round needs", "bank", bank, "too_many", workNames[w])
	}
	if wait > timing.QueueWait {
		// The refusal is slow too. Otherwise a bank that ignores it would simply ask faster.
		clock.Sleep(ctx, timing.SlowRetry)
	} else if wait <= 0 || clock.Sleep(ctx, wait) {
		return func() {
			a.mu.Lock()
			defer a.mu.Unlock()
			m.paidAt[w] = m.paidAt[w].Add(-cost)
		}, nil
	}
	return nil, refusal.New(refusal.Overloaded,
		"%s has asked this node for far more %s than a round needs; slow down", bank, workNames[w])
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// noteSlowed reports whether this is the call for which the bank is named.
func (m *meter) noteSlowed() bool {
	if time.Since(m.slowedAt) > slowedMemory {
		m.slowed = 0
	}
	m.slowed, m.slowedAt = m.slowed+1, time.Now()
	return m.slowed == slowedBeforeNamed
}

// Throttled names the banks that have lately kept exceeding a budget at this node.
func (a *Controller) Throttled() (banks []round.Bank) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for caller, account := range a.accounts {
		if m := &account.meter; m.slowed >= slowedBeforeNamed && time.Since(m.slowedAt) <= slowedMemory {
			banks = append(banks, round.Bank(caller.Name))
		}
	}
	slices.Sort(banks)
	return banks
}
