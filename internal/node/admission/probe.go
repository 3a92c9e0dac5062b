package admission

import (
	"context"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A straggler is a bank whose upload needs more than a quarter of the deadline. It
// cannot make up for time in a queue, and it costs the others little, so it skips the
// line and its pieces go first. A node finds out by timing some padding that it asks
// a waiting bank to send.
const (
	stragglerFraction = 4
	// probeTime is how long a probe takes on the fastest link that counts as a straggler's.
	probeTime     = 100 * time.Millisecond
	maxProbeBytes = 4 << 20
	// probesAtOnce is small, because probes that share the node's link all look slow.
	probesAtOnce = 4
	// A bank must be slow twice. The first probe may only show TCP's slow start, or a busy moment.
	probesNeeded = 2
	// Each door lets a few stragglers by, and one more for so many banks that it has
	// measured. This bounds the harm of banks that dawdle on purpose, and of a node so
	// busy that every link looks slow.
	fewStragglers, banksPerStraggler = 2, 10
)

// census counts the banks that were measured in one round.
type census struct {
	round             round.Number
	banks, stragglers int
}

// ProbeBytes is the size of the round's probes.
func (r Round) ProbeBytes() int {
	bytes := float64(r.UpdateBytes) * stragglerFraction * probeTime.Seconds() / r.Deadline.Seconds()
	return max(min(int(bytes), maxProbeBytes), 1)
}

// wantsProbe reports whether a bank that has to wait should have its link measured. Where the processor
// is short, every link would look slow, and the probes would take the time of uploads.
func (a *Controller) wantsProbe(bank round.Bank, r Round) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return r.IsReplica && a.upload(bank, r.Number).probes == 0 && !a.Supplies.ProcessorIsShort()
}

// Probe measures a waiting bank's link. When it is that bank's turn, it calls
// receive, which reads ProbeBytes from the bank and returns how long they took to
// arrive. Probe returns an admitted ticket for a straggler, and otherwise reports
// whether the bank should send another probe.
func (a *Controller) Probe(
	ctx context.Context, bank round.Bank, r Round, receive func() (time.Duration, error),
) (ticket Ticket, again bool, err error) {
	// In a rush, the first pieces have yet to arrive.
	for began := time.Now(); a.mayBeTheClustersLink() && time.Since(began) < timing.QueueWait/2 && ctx.Err() == nil; {
		clock.Sleep(ctx, doorPoll)
	}
	if a.mayBeTheClustersLink() && a.inflow.isInUse() {
		return Ticket{}, false, nil
	}
	endTurn, err := a.probes.take(ctx, 1, placeNow())
	if err != nil {
		return Ticket{}, false, err
	}
	defer endTurn()
	probe, isCurrent := a.countProbe(bank, r.Number)
	if !isCurrent || probe > probesNeeded {
		return Ticket{}, false, nil
	}
	// A probe that has proved slow need not keep the next one waiting.
	defer time.AfterFunc(2*probeTime, endTurn).Stop()
	took, err := receive()
	needs := float64(took) * float64(r.UpdateBytes) / float64(r.ProbeBytes())
	switch {
	case err != nil || needs <= float64(r.Deadline/stragglerFraction):
		return Ticket{}, false, err
	case probe < probesNeeded:
		return Ticket{}, true, nil
	case !a.countStraggler(r.Number):
		return Ticket{}, false, nil
	}
	a.Log.Info("a bank on a slow link starts first",
		"bank", bank, "round", r.Number, "needs", time.Duration(needs).Round(time.Second))
	a.door.noteLetIn()
	ticket, err = a.issue(bank, r.Number, placeNow()-r.Deadline.Milliseconds(), true)
	return ticket, false, err
}

// mayBeTheClustersLink is true unless a piece has just arrived quickly, or something else keeps the door shut.
// A slow probe then says nothing about its bank, and takes from the uploads.
func (a *Controller) mayBeTheClustersLink() bool {
	mayBeFull, isFull := a.inflow.mayBeFull()
	return isFull || mayBeFull && a.measure().strain <= 1
}

// countProbe returns how many probes the bank has begun in the round, this one included. The
// census only moves forward, or a probe for an old round would wipe out the count of stragglers.
func (a *Controller) countProbe(bank round.Bank, n round.Number) (probes int, isCurrent bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if n < a.measured.round {
		return 0, false
	}
	if n > a.measured.round {
		a.measured = census{round: n}
	}
	u := a.upload(bank, n)
	u.probes++
	if u.probes == 1 {
		a.measured.banks++
	}
	return u.probes, true
}

// countStraggler reports whether the door may let one more straggler by.
func (a *Controller) countStraggler(n round.Number) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if n != a.measured.round || a.measured.stragglers >= fewStragglers+a.measured.banks/banksPerStraggler {
		return false
	}
	a.measured.stragglers++
	return true
}
