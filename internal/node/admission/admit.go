package admission

import (
	"cmp"
	"context"
	"runtime"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// firstPulse spares a bank that is let in very soon the news that it waits.
	firstPulse = 100 * time.Millisecond
	// A bank near the front hears a pulse every quickPulse, and so leaves a stopped node soon. The many
	// behind it would gain little by that.
	quickPulse, slowPulse, nearFront = 500 * time.Millisecond, 5 * time.Second, 16
	// probeAfter is how long a bank waits before its link is measured.
	probeAfter = 250 * time.Millisecond
)

// Visit is a bank's call for a ticket.
type Visit struct {
	Bank  round.Bank
	Token string
	// GivesWay is as in api.Begin.
	GivesWay bool
	// Round describes the round as the node knows it now.
	Round func() Round
	// Progress, if set, follows the upload once the bank has been let in.
	Progress Progress
	// Pulse is told how the bank stands while it waits. An error sends the bank away.
	Pulse func(api.Pulse) error
	// Work is what the bank has called for, such as a read of the ledger. It runs once the bank is let in.
	Work func() error
}

// Admit waits until a bank may start its upload, does its work, and returns its ticket. That is empty unless
// this node takes some of the bank's pieces, since no other can tell when there is room for them.
// After a long wait it returns the refusal Overloaded, with a ticket that keeps the bank's place.
func (a *Controller) Admit(ctx context.Context, v Visit) (Ticket, error) {
	r := v.Round()
	ticket := a.ticket(v.Bank, r.Number, v.Token)
	hasWaited := a.mustWait(r, ticket) || v.GivesWay && a.mayWaitAgain(v.Bank, r)
	if hasWaited {
		if err := a.wait(ctx, v, r, ticket); err != nil {
			return Ticket{}, err
		}
	}
	err := a.TimeRead(v.Work)
	r = v.Round()
	if err != nil || !r.MayUpload || !r.IsReplica {
		a.door.giveUp(v.Bank)
	}
	if !r.IsOpen {
		a.door.dismiss(r.Number)
	}
	if ticket.Admitted {
		return ticket, err
	} else if err != nil || !r.IsReplica {
		return Ticket{}, err // The bank would take the ticket with which it waits for one that lets it in.
	}
	// The read may have shown that the round has just opened. Each piece is checked against a newer view anyway.
	ticket = a.ticket(v.Bank, r.Number, v.Token)
	if !hasWaited && a.mustWait(r, ticket) {
		if err := a.wait(ctx, v, r, ticket); err != nil {
			return Ticket{}, err
		}
	}
	return a.issue(v.Bank, r.Number, placeNow(), true)
}

// mustWait is false for a bank that will only be refused. One whose pieces go elsewhere costs this node only a read.
func (a *Controller) mustWait(r Round, ticket Ticket) bool {
	return r.MayUpload && !ticket.Admitted && (r.IsReplica || a.Supplies.ProcessorIsShort())
}

// mayWaitAgain bounds how often a bank that has been let in can take a place from the front of the line.
func (a *Controller) mayWaitAgain(bank round.Bank, r Round) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return r.MayUpload && r.IsReplica && a.upload(bank, r.Number).timesLetIn <= api.MostGivingsWay
}

func (a *Controller) wait(ctx context.Context, v Visit, r Round, ticket Ticket) error {
	place := a.placeFor(v.Bank, r.Number, ticket)
	if ticket.Admitted { // It has given way, and goes before those that have sent nothing.
		place = ticket.Place - 2*r.Deadline.Milliseconds()
	}
	visitor := a.door.join(v.Bank, r, place, v.Progress)
	if visitor == nil {
		return errBusy()
	}
	a.watchIngress(r, v.Round)
	// The first call is held for less long, so that the bank soon has a ticket.
	wantsProbe, hold := !ticket.Admitted && a.wantsProbe(v.Bank, r), api.MaxWait
	if ticket.Token == "" {
		hold = timing.QueueWait
		if wantsProbe {
			hold = probeAfter
		}
	}
	ctx, cancel := context.WithTimeout(ctx, hold)
	defer cancel()
	standing, err := a.pulseUntilAnswered(ctx, visitor, v)
	if a.door.stepOut(visitor) {
		a.spendPlace(v.Bank, r.Number)
		if standing.Next > 0 {
			_ = v.Pulse(api.Pulse{Next: timing.LedgerRequest}) // If the node is unfit, the work will say so.
		}
		return nil
	} else if err != nil {
		return err
	}
	if ticket.Token == "" {
		ticket, err = a.issue(v.Bank, r.Number, place, false)
		if err != nil {
			return err
		}
	}
	refused := refusal.New(refusal.Overloaded,
		"the cluster is busy, and this bank is number %d in the queue at %s; ask again to go on waiting",
		max(standing.Position, 1), a.Self)
	refused.Ticket, refused.RetryAfterS = ticket.Token, 0
	if wantsProbe {
		refused.ProbeBytes = r.ProbeBytes()
	}
	return refused
}

func (a *Controller) placeFor(bank round.Bank, n round.Number, ticket Ticket) Place {
	a.mu.Lock()
	defer a.mu.Unlock()
	return max(cmp.Or(ticket.Place, placeNow()), a.upload(bank, n).letInAt)
}

// spendPlace makes a ticket good for one turn at this door. A bank could otherwise have
// its work fail again and again, and go to the front of the line each time.
func (a *Controller) spendPlace(bank round.Bank, n round.Number) {
	a.mu.Lock()
	defer a.mu.Unlock()
	u := a.upload(bank, n)
	u.letInAt, u.timesLetIn = placeNow(), u.timesLetIn+1
}

func (a *Controller) pulseUntilAnswered(ctx context.Context, v *visitor, visit Visit) (p api.Pulse, err error) {
	for pause := firstPulse; err == nil; pause = clock.UntilTick(p.Next) {
		clock.Await(ctx, v.answered, nil, pause)
		if !visit.Round().IsOpen {
			a.door.dismiss(v.round)
		}
		p.Position, p.Wait = a.door.standing(v)
		if p.Position == 0 || ctx.Err() != nil {
			break
		}
		p.Next = slowPulse
		if p.Position <= nearFront {
			p.Next = quickPulse
		}
		err = visit.Pulse(p)
	}
	return p, err
}

// TimeRead runs a read of the ledger for a bank. Of all a node's work, those suffer first when its processor is short.
func (a *Controller) TimeRead(read func() error) error {
	end := a.reads.begin()
	err := read()
	end(err == nil)
	return err
}

// IsBusy reports whether banks have had to wait for a while now.
func (a *Controller) IsBusy() bool { return a.door.hasLastingLine() }

// Room is how many more banks are worth a handshake just now. If the processor is short, those
// are the ones that keep the line from running dry. Otherwise every bank should hear how it stands.
// A bank that is left without one has no ticket, and may lose its turn. So the line is longer where
// its handshakes are nothing beside the uploads.
func (a *Controller) Room() int {
	const shortLine, perProcessor, bytesForEach = 8, 64, 512 << 10
	most := perProcessor * runtime.GOMAXPROCS(0)
	if !a.Supplies.ProcessorIsShort() {
		return most
	}
	waiting, places := a.door.count()
	return min(shortLine+2*places+int(a.door.uploadBytes.Load()/bytesForEach)-waiting, most)
}

// HearOfLine is told the queue of another node, which may be nil.
func (a *Controller) HearOfLine(at round.NodeName, queue *api.Queue) {
	a.door.mu.Lock()
	defer a.door.mu.Unlock()
	a.door.lines.note(at, *cmp.Or(queue, &api.Queue{}))
}

// NoteCopy is for a copy of a bank's pieces that has arrived from another node. Call stored when it is on the disk.
func (a *Controller) NoteCopy(bank round.Bank, r Round, sizes ...int) (stored func(succeeded bool)) {
	end := a.copies.begin()
	return func(succeeded bool) {
		end(succeeded)
		a.noteStored(bank, r, sizes, false)
	}
}

func (a *Controller) noteStored(bank round.Bank, r Round, sizes []int, isAlone bool) {
	a.mu.Lock()
	u := a.upload(bank, r.Number)
	isFirst := !u.hasBegun && r.IsOpen
	u.hasBegun = true
	a.mu.Unlock()
	if isFirst {
		a.door.noteBegun()
	}
	a.door.noteStored(bank, r.UploadBytes, sizes, isAlone)
}

func (a *Controller) measure() load {
	roundTrip := a.Supplies.RoundTrip()
	pieces, reads := a.pieces.read(pieceQueue, roundTrip), a.reads.read(readQueue, roundTrip)
	l := load{strain: pieces.strain(), hasSlack: pieces.hasSlack(), startTime: 2*pieces.usual + 3*reads.usual}
	queued := float64(a.queuedBytes.Load()) / float64(forDistance(mostQueuedBytes, roundTrip))
	l.strain, l.hasSlack = max(l.strain, queued), l.hasSlack && queued < 0.25
	if s := a.Supplies; s.ProcessorIsFull() {
		// Another upload would only keep all the others' pieces in memory for longer (journal/half-a-byte.md).
		held := float64(a.bufferedBytes.Load()) / float64(s.bufferBytes/2)
		l.strain, l.hasSlack = max(l.strain, held), l.hasSlack && held < 0.5
	}
	l.link, l.isBusy, l.roundTrip = a.inflow.limit(), a.isBusy(), a.Supplies.RoundTrip()
	// Otherwise fewer reads would be no quicker, since all those that wait share one.
	if a.Supplies.ProcessorIsShort() {
		l.strain, l.hasSlack = max(l.strain, reads.strain()), l.hasSlack && reads.hasSlack()
	} else {
		l.isIdle = reads.age == 0 && a.isIdle()
	}
	return l
}

// isBusy counts a want of memory too. On a short processor, that is for pieces which the node itself is slow to read.
func (a *Controller) isBusy() bool {
	return a.Supplies.ProcessorIsBusy() || a.pools[BankPiece].wanted() && a.Supplies.ProcessorIsShort()
}

// isIdle is true until the first byte of a round's first piece arrives.
func (a *Controller) isIdle() bool {
	return a.pools[BankPiece].held()+a.pools[PeerPiece].held() == 0 && a.pieces.isIdle() && a.copies.isIdle()
}

// Queue describes the line for the node's status. It returns nil if no bank waits.
func (a *Controller) Queue() *api.Queue {
	waiting, places := a.door.count()
	if waiting == 0 {
		return nil
	}
	return &api.Queue{Waiting: waiting, Places: places, Short: a.shortage(), IsBusy: a.isBusy()}
}

// shortage names what makes pieces slow. A copy that has arrived waits only for this node's disk, and
// a bank's piece also for the link to a second node.
func (a *Controller) shortage() api.Resource {
	pieces, copies := a.pieces.read(pieceQueue, 0), a.copies.read(pieceQueue, 0)
	link := a.inflow.limit()
	switch {
	case link != nil && link.places == 0:
		return api.Ingress
	case a.pools[BankPiece].wanted():
		return api.Memory
	case a.Supplies.ProcessorIsShort():
		return api.Processor
	case max(pieces.usual, pieces.age) <= pieceQueue:
		return ""
	case 4*max(copies.usual, copies.age) > pieces.usual:
		return api.Disk
	}
	return api.Link
}
