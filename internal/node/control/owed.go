package control

import (
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Time that the cluster takes from a bank does not count against it (journal/time-that-is-owed.md). This file keeps
// one node's account of that time, and putoff.go acts on all the accounts. Every time here is an age of the round.

const (
	// shortestDelay is the least wait that counts. A sound cluster causes shorter ones all the time.
	shortestDelay = timing.DiskSync
	// shortestGap is the least time out of touch with the ledger that counts. An idle node's polls come closer than that.
	shortestGap = 3 * time.Second
	// goneAfter is how long a bank may be silent and still be waited for. It outlasts the longest pause between attempts.
	goneAfter = 10 * time.Second
	// backOff is how long a bank that has been turned away usually takes to call again.
	backOff = 5 * time.Second
	// failover is the longest that a bank waits for a node that has failed. It then uses the other replicas.
	failover = timing.ProbeTimeout
	// owedFactor allows for the waits at other nodes, which this one does not see.
	owedFactor = 2
	// mostUploadsTold bounds an account.
	mostUploadsTold = 1024
	// Every probe asks for the account, and it takes time in proportion to the banks. So it is told again for
	// retoldPerHundred for each hundred of them, up to shortestDelay.
	retoldPerHundred = 25 * time.Millisecond
)

// debts is what the cluster has taken from the banks of the newest round, as far as this node has seen. It is pure.
type debts struct {
	mu    sync.Mutex
	round round.Number
	banks map[round.Bank]*debt
	// faults is the time that a bank which was uploading has lost, though it waited at no node that can tell.
	faults lostTime
	deaf   deafness
	// told is the last account, of the time toldAt.
	told   *api.Account
	toldAt time.Duration
}

type debt struct {
	askedAt, beganAt, heardAt time.Duration
	calls, waits              int // under way
	waitingSince              time.Duration
	waited                    lostTime
	// eachPiece is how long its last piece took to arrive.
	eachPiece time.Duration
	// faultsBefore is the part of debts.faults that was over before the bank asked.
	faultsBefore time.Duration
	shards       []byte // as in api.UploadAccount
}

// lostTime adds up spells that may overlap.
type lostTime struct {
	total, until time.Duration
	// earlier is the part of total that came before the last unbroken spell.
	earlier time.Duration
}

func (l lostTime) with(from, to time.Duration) lostTime {
	if from > l.until {
		l.earlier = l.total
	}
	return lostTime{l.total + max(to-max(from, l.until), 0), max(l.until, to), l.earlier}
}

// deafness is the last spell in which a bank could call and not be heard, with the time that it needs to call again.
type deafness struct{ from, until time.Duration }

func (d deafness) with(from, until time.Duration) deafness {
	if d.until > 0 && from <= d.until {
		return deafness{d.from, max(d.until, until)}
	}
	return deafness{from, until}
}

// update changes the account of round n, unless a later one has begun.
func (d *debts) update(n round.Number, change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if n > d.round || d.banks == nil {
		d.round, d.banks, d.faults, d.deaf, d.told = n, map[round.Bank]*debt{}, lostTime{}, deafness{}, nil
	}
	if n == d.round {
		change()
	}
}

// hear notes a sign of life from a bank, and changes its debt.
func (d *debts) hear(n round.Number, bank round.Bank, now time.Duration, change func(*debt)) {
	d.update(n, func() {
		isLetIn := false
		if d.banks[bank] == nil {
			d.banks[bank] = &debt{askedAt: now, faultsBefore: d.faults.total}
			if now < max(d.faults.until+failover, d.deaf.until) { // The last fault may be why it was not heard sooner.
				d.banks[bank].faultsBefore = d.faults.earlier
			}
			if now < d.deaf.until {
				d.banks[bank].askedAt, isLetIn = d.deaf.from, true
			}
		}
		d.banks[bank].heardAt = now
		change(d.banks[bank])
		if b := d.banks[bank]; isLetIn && b.shards == nil { // One that sends pieces was let in elsewhere, perhaps long ago.
			b.waited = b.waited.with(b.askedAt, now)
		}
	})
}

// waitedBy is how long a bank has waited at this node.
func (b *debt) waitedBy(now time.Duration) lostTime {
	if b.waits > 0 && now-b.waitingSince >= shortestDelay {
		return b.waited.with(b.waitingSince, now)
	}
	return b.waited
}

// account tells what round n owes the banks that it still awaits.
func (d *debts) account(n round.Number, deadline, now time.Duration, isAwaited func(round.Bank) bool) *api.Account {
	var a api.Account
	d.update(n, func() {
		lasts := min(time.Duration(len(d.banks)/100)*retoldPerHundred, shortestDelay)
		if d.told == nil || (now-d.toldAt).Abs() >= lasts {
			d.told, d.toldAt = d.addUp(deadline, now, isAwaited), now
		}
		a = *d.told
	})
	return &a
}

func (d *debts) addUp(deadline, now time.Duration, isAwaited func(round.Bank) bool) *api.Account {
	a := &api.Account{SawDelay: d.faults.total > 0 || d.deaf.until > 0}
	if d.deaf.from < deadline {
		a.Owed = max(d.deaf.until-deadline, 0)
	}
	var awaited []round.Bank
	for bank, b := range d.banks {
		if a.SawDelay = a.SawDelay || b.waitedBy(now).total > 0; isAwaited(bank) {
			awaited = append(awaited, bank)
		}
	}
	slices.Sort(awaited)
	var queued []api.UploadAccount
	for _, bank := range awaited {
		b := d.banks[bank]
		u := api.UploadAccount{
			Bank: bank, BeganAt: b.beganAt, Shards: slices.Clone(b.shards),
			IsAtWork: b.calls+b.waits > 0 || now-b.heardAt < goneAfter,
		}
		if b.askedAt < deadline {
			u.Waited, u.Faults = b.waitedBy(now).total, d.faults.total-b.faultsBefore
		}
		switch {
		case b.shards == nil && u.IsAtWork || b.calls == 0 && b.waits > 0: // It has no pace.
			a.Owed = max(a.Owed, owedFactor*max(u.Waited, u.Faults))
			queued = append(queued, u)
		case b.shards != nil || u.Waited+u.Faults > 0:
			a.Uploads = append(a.Uploads, u)
		}
	}
	if a.Owed < deadline { // They may have stood in another node's queue before.
		a.Uploads = append(queued[:min(len(queued), mostUploadsTold/4)], a.Uploads...)
	}
	a.Uploads = a.Uploads[:min(len(a.Uploads), mostUploadsTold)]
	return a
}

// Hear notes that a bank is at work on its upload to round n, until end is called.
func (c *Controller) Hear(n round.Number, bank round.Bank) (end func()) {
	return c.during(n, bank, func(b *debt, _ time.Duration) { b.calls++ }, func(b *debt, _ time.Duration) { b.calls-- })
}

// HearRun is Hear for some pieces of one bank, whose headers have been checked.
func (c *Controller) HearRun(n round.Number, run []record.Acked) (end func()) {
	return c.during(n, run[0].Bank, func(b *debt, now time.Duration) {
		if b.shards == nil {
			b.beganAt = now
		}
		for _, h := range run {
			b.shards = append(b.shards, make([]byte, max(h.Shard/8+1-len(b.shards), 0))...)
			b.shards[h.Shard/8] |= 1 << (h.Shard % 8)
		}
		b.calls++
	}, func(b *debt, _ time.Duration) { b.calls-- })
}

// KeepWaiting notes that a bank's upload to round n waits for the cluster, until end is called.
func (c *Controller) KeepWaiting(n round.Number, bank round.Bank) (end func()) {
	return c.during(n, bank, func(b *debt, now time.Duration) {
		if b.waits == 0 {
			b.waitingSince = now
			if b.calls > 0 { // Its link carries the next piece meanwhile.
				b.waitingSince += b.eachPiece
			}
		}
		b.waits++
	}, func(b *debt, now time.Duration) {
		b.waited = b.waitedBy(now)
		b.waits--
	})
}

// NoteArrival records how long a bank's link has taken over one request with pieces of round n.
func (c *Controller) NoteArrival(n round.Number, bank round.Bank, took time.Duration) {
	c.during(n, bank, func(b *debt, _ time.Duration) { b.eachPiece = took }, nil)
}

func (c *Controller) during(n round.Number, bank round.Bank, begin, end func(*debt, time.Duration)) func() {
	note := func(change func(*debt, time.Duration)) bool {
		newest, now := c.NewestSeen()
		if n == newest {
			c.debts.hear(n, bank, now, func(b *debt) { change(b, now) })
		}
		return n == newest
	}
	if !note(begin) {
		return func() {}
	}
	return func() { note(end) }
}

// noteFault records that uploads have been held up for the last while, and stay so for some time more.
func (c *Controller) noteFault(lasted, lingers time.Duration) {
	n, now := c.NewestSeen()
	c.debts.update(n, func() { c.debts.faults = c.debts.faults.with(now-lasted, now+lingers) })
}

// NoteCrowd records that the node is leaving banks without a handshake just now, so that it cannot tell who waits.
// That costs nothing to a bank whose upload is under way.
func (c *Controller) NoteCrowd() {
	n, now := c.NewestSeen()
	c.debts.update(n, func() { c.debts.deaf = c.debts.deaf.with(now-readEvery, now+backOff) })
}

// noteGap records a time out of touch with the ledger, which ended when the timer was last touched.
func (c *Controller) noteGap(before reading) {
	after, _, _ := c.timer.snapshot()
	lasted := after.At.Sub(before.At)
	if after.Round != before.Round || lasted < shortestGap {
		return
	}
	d := &c.debts
	d.update(after.Round, func() {
		// A long outage has added nothing to the age, but has cut the banks' calls all the same.
		d.faults = d.faults.with(before.Age, after.Age+backOff)
		d.deaf = d.deaf.with(before.Age, after.Age+min(lasted, goneAfter))
		for _, b := range d.banks {
			if b.heardAt <= before.Age+timing.MaxStaleness {
				b.heardAt += after.Age - before.Age
			}
		}
	})
}

// watchFaults notes what has held uploads up since an earlier state: absent key holders, and replicas that have failed.
// A node that stays away costs a bank no more than one that is replaced at once, since two replicas take a piece.
func (c *Controller) watchFaults(before, now *rules.State) {
	r := now.Current()
	if r.Key.Holders != nil && c.HolderOutage != nil && c.HolderOutage(r) != nil {
		c.noteFault(readEvery, backOff)
	}
	for _, node := range now.Nodes {
		was, _ := before.Node(node.Name)
		hasFailed := mayBecomeQuiet(was) && (node.Down || node.Quiet || node.Incarnation != was.Incarnation)
		if hasFailed && (r.Involves(node.Name) || slices.Contains(r.Former, node.Name)) {
			c.noteFault(0, failover)
		}
	}
}

// Account tells what this node has seen the cluster take from banks. It is nil until the open round nears its deadline.
func (c *Controller) Account() *api.Account {
	state, _ := c.View.State()
	n, now := c.NewestSeen()
	deadline := openDeadline(state)
	if n != state.Newest || deadline == 0 || now < deadline-timing.MaxStaleness { // This clock may be the slower.
		return nil
	}
	a := c.debts.account(n, deadline, now, func(bank round.Bank) bool {
		return !state.IsReceiptInView(n, bank) && state.Members[bank].CapIn(n) > 0
	})
	a.Since = max(now-time.Since(c.startedAt), 0)
	return a
}
